//go:build linux && overload

package main

import (
	"encoding/json"
	"math"
	"os/exec"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// It takes the whole machine, as the reference load does.
func TestSkewedKeysCalmAfterARackIsLost(t *testing.T) {
	if knownbug.Expected(t, "Near its peak, a cluster with skewed keys may not calm after a store's fault", "it never calmed") {
		return
	}
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "bench", "--scenario", "skewed", "--only", "lost-rack", "--generators", "4", "--json", "--data", t.TempDir())
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &stderr)
	}
	var report result.Report
	if err := json.Unmarshal(out, &report); err != nil {
		t.Fatal(err)
	}
	for _, w := range report.Windows {
		if w.CalmAfter != nil && math.IsInf(float64(*w.CalmAfter), 1) {
			t.Errorf("it never calmed in the window %q, with %.0f of %.0f commits a second", w.Name, w.CommittedRate, w.OfferedRate)
		}
	}
}
