package serve_test

import (
	"context"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// unreachedStores never answer an audit.
type unreachedStores struct{ *world }

func (unreachedStores) Sum(ctx context.Context, _ backfill.Keys, _, _ timestamp.TS) (change.Sum, error) {
	<-ctx.Done()
	return change.Sum{}, ctx.Err()
}

func TestAnAuditLeavesACaptureNodeThatIsCutOffFromTheStores(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "An audit stays with a node that is cut off from a store, so the PostgreSQL sink closes no period") {
		return
	}
	w := newWorld(t)
	cut, sound := w.start(unsharded, func(c *serve.Config) { c.History = unreachedStores{w} }), w.start(unsharded)
	w.cutOff(cut.addr)
	until := w.commit(put("invoice/1", "100"))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if sum, err := w.dial(client.Config{}, cut, sound).Audit(ctx, 0, until, client.Keys{}); err != nil || sum.Count != 1 {
		t.Errorf("the audit gave %v and the error %v, though the second node would have answered", sum, err)
	}
}
