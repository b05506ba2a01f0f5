package control_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Control's own periodic timestamps, on the oracle's node and on the others, must not end the rest.
func TestWithoutClientsAllStoresGetTheSameFencesAndRest(t *testing.T) {
	const restingBeats = 8 // Longer than the interval of any such timestamps.
	f := start(t, 3, 3, control.Config{})
	ctx, rested := context.WithCancel(bounded(t))
	defer rested()
	var stores sync.WaitGroup
	var mu sync.Mutex
	reached, met := map[timestamp.TS]int{}, false
	for _, store := range f.stores {
		stores.Go(func() {
			inARow := 0
			store.Link.SetDelay(store.ID, 0)
			store.Link.Fences().Run(ctx, func(fence timestamp.TS, next time.Duration) {
				mu.Lock()
				defer mu.Unlock()
				if next == beat.RestGap {
					inARow++
				} else if next == beat.Gap(pb.Pace_PACE_LIGHT, len(f.stores)) { // Else a beat was late, and the store has asked.
					inARow = 0
				}
				if inARow >= restingBeats {
					reached[fence]++
				}
				if reached[fence] == len(f.stores) {
					met = true
					rested()
				}
			})
		})
	}
	if stores.Wait(); !met {
		t.Errorf("the stores never shared a fence after %d resting beats", restingBeats)
	}
}

// A store does this whenever a beat is late.
func TestAStoreThatKeepsReconnectingEndsNoRest(t *testing.T) {
	const beats = 4
	f := start(t, 1, 3, control.Config{})
	conn, err := rpc.Dial(f.Addresses()[0], nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ctx := bounded(t)
	for _, store := range f.stores {
		store.Link.SetDelay(store.ID, 0) // So that its timestamps count as a store's.
	}
	var last timestamp.TS
	for inARow := 0; inARow < beats; {
		call, hangUp := context.WithCancel(ctx)
		stream, err := pb.NewBeatsClient(conn).Follow(call)
		var b *pb.Beat
		if err == nil {
			_ = stream.Send(&pb.BeatRequest{After: uint64(last)}) // Recv fails too.
			b, _ = stream.Recv()
		}
		if hangUp(); ctx.Err() != nil {
			t.Fatalf("there were never %d resting beats in a row", beats)
		}
		fence := timestamp.TS(b.GetTimestamp().GetLast())
		if inARow++; fence.Sub(last) < beat.RestGap/2 {
			inARow = 0
		}
		last = fence
	}
}

func TestAScatterMovesABoundedNumberOfChunksAtOnce(t *testing.T) {
	f := start(t, 1, 16, control.Config{})
	ctx, done := context.WithCancel(bounded(t))
	var watcher sync.WaitGroup
	most := 0
	watcher.Go(func() {
		for sleep.For(ctx, time.Millisecond) {
			most = max(most, f.world.Moving())
		}
	})
	err := f.admin.SplitAndScatter(ctx, keys(2999)...)
	done()
	if watcher.Wait(); err != nil || most == 0 || most > 128 {
		t.Errorf("up to %d ranges moved at once, and the scatter ended with %v", most, err)
	}
}

func TestAScatterIsNotHeldUpByAnothersStalledMoves(t *testing.T) {
	f := start(t, 1, 40, control.Config{}) // So many that 128 moves leave each some of its budget.
	ctx, done := context.WithCancel(bounded(t))
	all := keys(320)
	first, second := all[:300], all[301:]
	var few [][]byte
	for run := range slices.Chunk(all[:301], 4) {
		few = append(few, run[0])
	}
	if err := f.admin.SplitAndScatter(ctx, few...); err != nil {
		t.Fatal(err)
	}
	f.world.StallMoves(func(r *pb.Range) bool { return string(r.Start) < string(all[300]) })
	var stalled sync.WaitGroup
	defer stalled.Wait()
	defer done()
	stalled.Go(func() { _ = f.admin.SplitAndScatter(ctx, first...) })
	for f.world.Moving() < 128 {
		if !sleep.For(ctx, 10*time.Millisecond) {
			t.Fatalf("only %d moves began", f.world.Moving())
		}
	}
	if err := f.admin.SplitAndScatter(ctx, second...); err != nil {
		t.Error(err)
	}
}
