//go:build integration

package integration

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestStrangerLearnsNoLettersKey(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "private")
	t.write(424242, invoiceOf("12.505"))
	t.sync(0, "", "--dead-letter")
	_, err := t.conn.Exec(t.Context(), `CREATE ROLE stranger; SET ROLE stranger`)
	must(t, err)
	_, err = t.conn.Exec(t.Context(), `SELECT private_is_closed('infinity', 'private_invoices', true)`)
	if err == nil || !strings.Contains(err.Error(), "outstanding") || strings.Contains(err.Error(), "424242") {
		t.Errorf("a role without rights is told: %v", err)
	}
}

func TestTablesCheckNeedsNoMoreThanTheSinksCertificate(t *testing.T) {
	t.Parallel()
	l, file := startLabOf(t, cluster.Config{Captures: 1, TLS: true}), filepath.Join(t.TempDir(), "tables.yaml")
	own, err := l.Issue(certs.Identity{Role: certs.Consumer, Name: "billing", Prefixes: []string{"invoice/"}})
	must(t, err, os.WriteFile(file, []byte(`tables: {invoices: {prefix: invoice/, columns: {amount: bigint}}}`), 0o600))
	l.rangefeed(t, "kv", "put", "invoice/1", `{"amount":5}`, "--control", l.ControlAddrs()[0], "--certs", l.AdminCerts).expectExit(t, 0, "")
	l.rangefeed(t, "tables", "check", file, "--capture", l.CaptureAddrs()[0], "--certs", own).expectExit(t, 0, "invoices")
}
