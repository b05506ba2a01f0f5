package serve_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestStalledReadersOfTheLargestValuesAreDroppedOnceTheyHoldTooMuch(t *testing.T) {
	const readers, room = 8, 2
	w := newWorld(t)
	for range 8 {
		w.commit(put("k", strings.Repeat("v", change.MaxValueBytes)))
	}
	w.limits.ClientBytes = room * change.MaxValueBytes
	f := w.start(unsharded)
	for range readers {
		if resp := f.do("GET", "/v1/feed?from=0", ""); resp.StatusCode != http.StatusOK {
			t.Fatalf("got %d", resp.StatusCode)
		}
	}
	// The deadline comes well before the readers give up by themselves.
	for deadline := time.Now().Add(30 * time.Second); len(f.server.Readers(readers)) > room; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d readers are left", len(f.server.Readers(readers)))
		}
	}
}

// slowListings counts the lists of consumers that are being fetched.
type slowListings struct {
	*world
	underWay atomic.Int64
}

func (s *slowListings) Consumers(ctx context.Context) ([]*pb.Hold, error) {
	defer s.underWay.Add(-1)
	if n := s.underWay.Add(1); n > 4 {
		s.t.Errorf("%d lists are being fetched at once", n)
	}
	time.Sleep(20 * time.Millisecond)
	return s.world.Consumers(ctx)
}

func TestOnlyAFewListsOfAllConsumersAreHeldAtOnce(t *testing.T) {
	w := newWorld(t)
	f := w.start(unsharded, func(c *serve.Config) { c.Control = &slowListings{world: w} })
	var callers sync.WaitGroup
	for range 32 {
		callers.Go(func() { _, _ = io.Copy(io.Discard, f.do("GET", "/v1/consumers", "").Body) })
	}
	callers.Wait()
}
