//go:build integration

package integration

import (
	"path/filepath"
	"testing"
)

func TestASinkLeavesANameAloneThatHasOnlyBeenAcknowledged(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	run := func(args ...string) *process {
		return l.rangefeed(t, append(args, "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String())...)
	}
	must(t, l.feed.Ack(t.Context(), "invoices", l.now(t)))
	must(t, l.commit(t.Context(), map[string]string{"invoice/1": "before the reader's first run"}))
	run("sink", "parquet", "--table", "invoices", "--to", filepath.Join(t.TempDir(), "lake")).expectExit(t, 1, "another --name")
	run("tail", "--consumer", "invoices").expectExit(t, 0, "before the reader's first run")
}
