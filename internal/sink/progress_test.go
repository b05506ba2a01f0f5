package sink

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// Every destination keeps its progress as this JSON.
func FuzzStoredProgressIsRefusedOrResumedFromExactly(f *testing.F) {
	const settings = `"settings":"partitions=1 prefix=\"\" start=\"\" end=\"\" ","since":{"test":"100"}`
	f.Add([]byte(`{"version":2,"owner":"x",` + settings + `,"start":"100","checkpoint":"130"}`))
	f.Add([]byte(`{"version":2,` + settings + `,"checkpoint":"100","loading":true,"loads":[{"tables":["test"]}],"loaded_through":"cm93LzQ="}`))
	f.Add([]byte(`{"version":3}`))
	f.Fuzz(func(t *testing.T, stored []byte) {
		var before Progress
		if json.Unmarshal(stored, &before) != nil || before.Version == 0 {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			m := &memory{fails: never, progress: before}
			err := new(scriptedFeed).run(ctx, m, testConfig())
			if ctx.Err() != nil || m.progress.Checkpoint < before.Checkpoint {
				t.Fatalf("from %+v it came to %+v, and ended with %v", before, m.progress, err)
			}
			if err != nil {
				return
			}
			// Before the changes that it had missed come only the rows of a load, and its dead letters.
			all, missed, others := wholeScript(), 2*int(last-min(before.Checkpoint, last)), len(before.Letters)
			if _, begun := before.Since["test"]; before.Loading || !begun {
				others += (1 + len(before.Loads)) * (len(all) - 2*int(last-first))
			}
			if extra := len(m.log) - missed; extra < 0 || extra > others || !slices.Equal(m.log[extra:], all[len(all)-missed:]) {
				t.Fatalf("from %+v it stored %v", before, m.log)
			}
		})
	})
}
