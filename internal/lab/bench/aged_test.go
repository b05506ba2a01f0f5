package bench

import (
	"io"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestAgedStoresPlayEveryPhaseAndAreChecked(t *testing.T) {
	t.Parallel()
	sc, cfg := briefly(t, "aged")
	cfg.HeldBytes, cfg.Ranges = 2e6, 6
	r, err := Run(t.Context(), sc, cfg, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	s := &summary{Report: r}
	if s.fact(factReads+" checked") == 0 || s.fact(factChecked+" of keys that existed") == 0 || !strings.Contains(r.Summary, "History clean") {
		t.Error(r)
	}
	if s.fact(factBackup+" MB") == 0 || s.fact(factRestore+" rows checked") < float64(agedRows(cfg).Count()) {
		t.Errorf("the old rows were not backed up and restored:\n%s", r.Summary)
	}
	if strings.Contains(r.Summary, factMemory) == strings.Contains(r.Summary, "MEMORY WAS NOT LIMITED") {
		t.Errorf("it does not say whether memory was limited:\n%s", r.Summary)
	}
}

func TestAReadMustSeeTheLastUpdateBelowIt(t *testing.T) {
	key := workload.OldRows{Ranges: 1, PerRange: 1}.Key(0, 0)
	values := [][]byte{workload.OldValue(key), []byte("ten"), []byte("twenty"), nil}
	for ts, right := range map[timestamp.TS]int{9: 0, 10: 1, 19: 1, 25: 2} {
		for i, value := range values {
			log := rowLog{reads: []rowRead{{sighting: sighting{ts, xxhash.Sum64(value)}, key: key}}}
			log.committed(20, []lean.Write{{Key: key, Value: values[2]}})
			log.committed(10, []lean.Write{{Key: key, Value: values[1]}})
			if err := log.check(timestamp.Max); (err == nil) != (i == right) {
				t.Errorf("value %d at %d: %v", i, ts, err)
			}
		}
	}
}
