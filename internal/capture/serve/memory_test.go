package serve_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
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

// The changes are the other shard's, so that all that this node holds is what its merge has read ahead.
func TestAStalledReaderOfMergedShardsIsChargedForEveryBatchThatItHolds(t *testing.T) {
	w := newWorld(t)
	w.minBatch = 3 // If the first batch has fewer, the merge may read only a heartbeat ahead, and rightly stay within the limit.
	for range 16 {
		w.commit(put("k", strings.Repeat("v", change.MaxValueBytes)))
	}
	shards := []change.Partition{{Index: 0, Of: 2}, {Index: 1, Of: 2}}
	if shards[0].Contains([]byte("k")) {
		slices.Reverse(shards)
	}
	w.start(shards[1])
	w.limits.ClientBytes = 2 * change.MaxValueBytes
	f := w.start(shards[0])
	if resp := f.do("GET", "/v1/feed?from=0", ""); resp.StatusCode != http.StatusOK {
		t.Fatalf("got %d", resp.StatusCode)
	}
	for deadline := time.Now().Add(30 * time.Second); len(f.server.Readers(1)) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the reader has not been dropped")
		}
	}
}

// stuckCursors yield nothing, and count those that are open.
type stuckCursors struct {
	cursor.Cursor
	open atomic.Int64
}

func (c *stuckCursors) Open(cursor.Request) cursor.Cursor { c.open.Add(1); return c }
func (c *stuckCursors) Close()                            { c.open.Add(-1) }

func (c *stuckCursors) Next(ctx context.Context) (cursor.Batch, error) {
	<-ctx.Done()
	return cursor.Batch{}, ctx.Err()
}

func TestAuditsOfAShardTakeTheirCallersSlotsButNotWhileARangeIsStuck(t *testing.T) {
	const slots, audits = 2, 12
	w, cursors := newWorld(t), &stuckCursors{}
	f := w.start(unsharded, func(c *serve.Config) { c.Cursors, c.MaxScansPerCaller = cursors, slots })
	conn := must(rpc.Dial(f.addr, nil))
	defer conn.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(testContext(t))
	defer cancel()
	req := &pb.FeedAuditRequest{Until: uint64(w.tick()), Shard: pb.NewFeedPartition(change.Partition{Of: 1})}
	for range audits {
		calls.Go(func() { _, _ = pb.NewFeedClient(conn).Audit(ctx, req) })
	}
	await := func(what string, done func(open int64) bool) {
		for ; !done(cursors.open.Load()); time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal(what)
			}
		}
	}
	await("the audits did not begin", func(open int64) bool { return open >= slots })
	time.Sleep(300 * time.Millisecond)
	if open := cursors.open.Load(); open > slots {
		t.Fatalf("%d audits of one caller are under way", open)
	}
	w.locked(func() { w.stuckAt = w.now })
	await("the audits keep their slots while the checkpoint is stuck", func(open int64) bool { return open == 0 })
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
