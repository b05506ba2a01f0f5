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
			all := wholeScript()
			if missed := 2 * int(last-min(before.Checkpoint, last)); err == nil && !before.Loading && before.Since["test"] != 0 && len(before.Letters) == 0 && !slices.Equal(m.log, all[len(all)-missed:]) {
				t.Fatalf("from %+v it stored %v", before, m.log)
			}
		})
	})
}
