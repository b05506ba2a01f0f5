package serve_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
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

func TestAnAuditStaysWhileNoOtherCaptureNodeIsAhead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	waits := func(c *serve.Config) { c.History = unreachedStores{w} }
	first, second := w.start(unsharded, waits), w.start(unsharded, waits)
	stuck := uint64(w.tick())
	first.cutAt.Store(stuck)
	second.cutAt.Store(stuck)
	until := w.commit(put("invoice/1", "100"))
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if _, err := w.dial(client.Config{GiveUpAfter: time.Nanosecond}, first, second).Audit(ctx, 0, until, client.Keys{}); errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "cut off") {
		t.Errorf("the range is stuck for both nodes, and the audit gave %v", err)
	}
}
