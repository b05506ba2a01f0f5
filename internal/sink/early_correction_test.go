package sink

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
)

// In key order, a refused version and its correction arrive together, and a commit's checkpoint falls between them.
func TestCorrectionAboveTheCheckpointSettlesItsLetter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		correction := change.Change{TS: first + 30, Key: []byte("x"), Value: []byte("good")}
		f, d, cfg := &scriptedFeed{}, keyOrdered{&memory{fails: never, refuses: "x@101"}}, testConfig()
		cfg.DeadLetters = true
		read := func(ctx context.Context, o client.Options) (reader, error) {
			r, err := f.read(ctx, o)
			switch s, _ := r.(*script); {
			case err != nil:
			case len(o.Keys.End) > 0 && *o.From >= correction.TS:
				s.batches[0].Rows = client.Block(nil).Append(correction)
			case !o.Snapshot && *o.From == first:
				s.batches = slices.Insert(s.batches, 0, client.Batch{Changes: block(first+1, "x").Append(correction)})
			}
			return r, err
		}
		if err := run(t.Context(), f, read, d, cfg); err != nil || !slices.Contains(d.log, "x@130") {
			t.Fatalf("the sink has stored %v, and ended with %v", d.log, err)
		}
		if len(d.progress.Letters) > 0 {
			t.Errorf("the correction is stored, and the letters are still %v", d.progress.Letters)
		}
	})
}
