//go:build integration

package writers

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestPythonsWriterSurvivesSignalsAndForks(t *testing.T) {
	underBothProtocols(t, cluster.Config{Captures: 1}, func(t *testing.T, l lab, _ kv.Protocol) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
		defer cancel()
		cmd := exec.CommandContext(ctx, outside.Fetched("python", "bin", "python"), "-B",
			outside.Root("integration", "python", "interruptions.py"), strings.Join(l.ControlAddrs(), ","))
		cmd.Env, cmd.WaitDelay = append(os.Environ(), "PYTHONPATH="+outside.Root("python")), time.Second
		if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "done\n") {
			t.Errorf("%v:\n%s", err, out)
		}
	})
}

func TestJavasWriterIsToldTheTruthAfterInterrupts(t *testing.T) {
	underBothProtocols(t, cluster.Config{Captures: 1}, func(t *testing.T, l lab, _ kv.Protocol) {
		do := l.drive(outside.Java("tikv", "Calls", "sessionless", strings.Join(l.ControlAddrs(), ",")), 60)
		do.commits(t, "write", "a=1,z=1", "")
		from := l.now()
		var told, fed []string
		for i := range 40 {
			answer, err := do("interrupted", strings.Repeat(fmt.Sprintf("z%d=1,", i), i%2)+fmt.Sprintf("a%d=1", i), "")
			if must(t, err); !strings.HasPrefix(answer, "aborted") {
				told = append(told, fmt.Sprint(answer, " with keys: ", 1+i%2))
			}
		}
		for _, txn := range l.transactions(from, l.now()) {
			fed = append(fed, fmt.Sprint(txn.TS.String(), " with keys: ", len(txn.Changes)))
		}
		if !slices.Equal(told, fed) {
			t.Errorf("the writer was told of %q, and the feed has %q", told, fed)
		}
	})
}
