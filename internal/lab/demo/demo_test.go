package demo

import (
	"os"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestTheDemoClosesItsPeriodAndLeavesNothingBehind(t *testing.T) {
	binary, dir := clustertest.Binary(t), t.TempDir()
	t.Setenv("TMPDIR", dir)
	var out strings.Builder
	if err := Run(t.Context(), binary, &out, false); err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, want := range []string{"  change ", "  checkpoint ", "kill -9 the store", "Splitting", "The totals are equal"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}
