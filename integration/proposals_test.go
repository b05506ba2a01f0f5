//go:build integration

package integration

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// propose saves a proposal as a shell's ">" would, and so without the warnings of a slow cluster.
func (l *lab) propose(t testing.TB, file string, flags ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, clustertest.Binary(t), append([]string{"tables", "propose", "--capture", l.CaptureAddrs()[0]}, flags...)...)
	cmd.Stderr = t.Output()
	proposal, err := cmd.Output()
	must(t, err, os.WriteFile(file, proposal, 0o600))
	return string(proposal)
}

func TestProposalOfTooManyTablesIsAFailure(t *testing.T) {
	t.Parallel()
	l, writes := startLab(t), map[string]string{}
	for i := range 33 {
		writes[fmt.Sprint("kind", i, "/1")], writes[fmt.Sprint("kind", i, "/1/2")] = "{}", "{}"
	}
	must(t, l.commit(t.Context(), writes))
	l.rangefeed(t, "tables", "propose", "--capture", l.CaptureAddrs()[0]).expectExit(t, 1, "the file has 66 tables")
}

func TestEveryDestinationLoadsAProposalForAwkwardNames(t *testing.T) {
	t.Parallel()
	l, file := startLab(t), filepath.Join(t.TempDir(), "tables.yaml")
	writes := map[string]string{}
	for _, key := range []string{"a/1", "put/1", "pg/1/class", "box/1", "box/1/owner", "box_checkpoints/1", "box_changes/1", "box_as_of/1", "box_pkey/1", "box_changes_ts_idx/1"} {
		writes[key] = `{"xmin":1,"xmax":2,"cmin":3,"cmax":4,"ctid":5,"tableoid":6,"ts":7,"beforeId":8}`
	}
	wide := map[string]map[string]string{}
	for i := range 10 {
		wide[fmt.Sprint("o", i)] = map[string]string{}
		for j := range 50 {
			wide[fmt.Sprint("o", i)][fmt.Sprint("f", j)] = rand.Text()[:23]
		}
	}
	value, err := json.Marshal(wide)
	writes["wide/1"] = string(value)
	must(t, err, l.commit(t.Context(), writes))
	run := func(t *testing.T, args ...string) *process {
		return l.rangefeed(t, append(args, "--capture", l.CaptureAddrs()[0])...)
	}
	if proposal := l.propose(t, file); !strings.Contains(proposal, "the_xmin: bigint not null from value.xmin") {
		t.Fatalf("the proposal does not rename xmin:\n%s", proposal)
	}

	byHand := filepath.Join(t.TempDir(), "by-hand.yaml")
	must(t, os.WriteFile(byHand, []byte("tables: {boxes: {prefix: box/, columns: {xmin: bigint}}}"), 0o600))
	run(t, "tables", "check", byHand).expectExit(t, 0, "sink postgres may refuse this file")
	database := outside.StartPostgres(t).URL
	run(t, "sink", "postgres", "--url", database, "--name", "byhand", "--tables", byHand).expectExit(t, 2, `"the_xmin: bigint from value.xmin"`)

	for kind, flags := range map[string]func(*testing.T) []string{
		"postgres":   func(*testing.T) []string { return []string{"--url", database, "--history"} },
		"kafka":      func(t *testing.T) []string { return []string{"--brokers", outside.StartKafka(t).Addr, "--debezium"} },
		"opensearch": func(t *testing.T) []string { return []string{"--url", outside.StartOpenSearch(t).URL} },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			line := append([]string{"sink", kind, "--name", kind, "--tables", file}, flags(t)...)
			for range 2 { // An update has the previous row too.
				run(t, append(line, "--until", l.now(t).String())...).expectExit(t, 0, "")
				eventually(t, "the row is written again", func() error { return l.commit(t.Context(), map[string]string{"wide/1": string(value)}) })
			}
		})
	}
}
