package previous

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const roundTrip = 10 * time.Millisecond

// A rig is a real shard and a keeper, with stores that answer after a round trip.
type rig struct {
	*testing.T
	cfg    shard.Config
	shard  *shard.Shard
	keeper *Keeper
	stop   func()
	ts     timestamp.TS

	calls, asked atomic.Int64
	failEvery    int64
	silent       atomic.Bool
}

func newRig(t *testing.T, diskBytes int64) *rig {
	r := &rig{T: t, ts: 1, cfg: shard.Config{
		FS: vfs.NewMem(), Dir: "feed", Timelines: timeline.Chain{}.Begin(1, 1), BlockBytes: 256, PendingBytes: 1 << 20, IndexBytes: 1 << 20,
		TailBytes: 1 << 10, DiskBytes: diskBytes, Log: slog.New(slog.DiscardHandler),
	}}
	r.start()
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Error(err)
	}
}

func (r *rig) start() {
	s, err := shard.Open(r.cfg)
	r.must(err)
	s.Restart(r.ts)
	k := NewKeeper(Config{Shard: s, History: r, LookupBytes: 2 << 10, LookupInterval: roundTrip / 2, LookupTimeout: time.Second})
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { r.must(k.Run(ctx)) })
	r.shard, r.keeper, r.stop = s, k, sync.OnceFunc(func() { cancel(); running.Wait(); r.must(s.Close()) })
	r.Cleanup(r.stop)
}

// replaced returns a value that is particular to c, or none, or an empty one.
func replaced(c change.Record) []byte {
	return [][]byte{nil, {}, fmt.Appendf(nil, "%s before %d", c.Key(), c.TS())}[min((int(c.TS())+int(c.Key()[2]))%5, 2)]
}

func (r *rig) Previous(ctx context.Context, changes []change.Record) (values [][]byte, _ error) {
	call := r.calls.Add(1)
	r.asked.Add(int64(len(changes)))
	if r.silent.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(roundTrip * time.Duration(1+call%2)) // Answers overtake each other.
	if r.failEvery > 0 && call%r.failEvery == 0 {
		return nil, errors.New("too large")
	}
	for _, c := range changes {
		values = append(values, replaced(c))
	}
	return values, nil
}

// commit seals one transaction, and returns its changes.
func (r *rig) commit(keys int) []change.Record {
	r.ts++
	var b change.Block
	for i := range keys {
		b = b.Append(change.Change{TS: r.ts, Key: fmt.Appendf(nil, "%03d", i), Value: []byte("new")})
	}
	r.must(r.shard.Add(r.Context(), b))
	r.shard.Advance(r.ts)
	r.must(errors.Join(r.shard.Seal(), r.shard.Flush()))
	return slices.Collect(b.Records())
}

// take checks the values that a reader finds for changes, and returns how many those are.
func (r *rig) take(reader *Reader, changes []change.Record) (found int) {
	for len(changes) > 0 {
		values := reader.Take(r.Context(), changes)
		for i, got := range values {
			if want := replaced(changes[i]); !bytes.Equal(got, want) || (got == nil) != (want == nil) {
				r.Fatalf("%s at %d has the previous value %#v, want %#v", changes[i].Key(), changes[i].TS(), got, want)
			}
		}
		found, changes = found+len(values), changes[max(len(values), 1):]
	}
	return found
}

func TestFeedsShareLookupsThatKeepUpWithSealsFasterThanARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1<<20)
		readers := []*Reader{r.keeper.Open(true), r.keeper.Open(true), r.keeper.Open(true)}
		var all []change.Record
		for range 1000 {
			time.Sleep(roundTrip / 10)
			all = append(all, r.commit(2)...)
		}
		sealed := time.Now()
		for _, reader := range readers {
			if found := r.take(reader, all); found != len(all) {
				t.Errorf("a follower found %d values of %d", found, len(all))
			}
			reader.Close()
		}
		if lag := time.Since(sealed); lag > 4*roundTrip {
			t.Errorf("the last value came %s after its change", lag)
		}
		r.stop()
		r.start()
		if found := r.take(r.keeper.Open(false), all); found != len(all) {
			t.Errorf("after a restart, a replay found %d values of %d", found, len(all))
		}
		if asked, calls := r.asked.Load(), r.calls.Load(); asked != int64(len(all)) || calls > 210 {
			t.Errorf("%d calls asked for %d values, for %d changes", calls, asked, len(all))
		}
	})
}

func TestValuesStayWithinTheDiskAndCostNothingOnceNobodyAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const diskBytes = 64 << 10
		r := newRig(t, diskBytes)
		write := func() (previousBytes int64) {
			for range 1000 {
				r.commit(5)
				time.Sleep(roundTrip)
				r.must(r.shard.Flush())
				if s := r.shard.Stats(); s.Log.Bytes+s.Previous.Bytes > diskBytes+s.Previous.Unwritten+1<<10 {
					t.Fatalf("the logs are over the budget: %+v", s)
				}
			}
			return r.shard.Stats().Previous.Bytes
		}
		r.keeper.Open(false)
		if write(); r.calls.Load() > 0 {
			t.Fatalf("%d lookups with no follower", r.calls.Load())
		}
		follower := r.keeper.Open(true)
		if kept := write(); kept < diskBytes/3 || r.asked.Load() > 5000 {
			t.Fatalf("%d bytes kept, and %d values asked for", kept, r.asked.Load())
		}
		time.Sleep(time.Second)
		follower.Close()
		calls := r.calls.Load()
		if kept := write(); kept > diskBytes/10 || r.calls.Load() > calls {
			t.Fatalf("after the last follower, %d bytes are kept, and there were %d lookups", kept, r.calls.Load()-calls)
		}
	})
}

func TestASilentStoreHoldsUpOnlyFollowersAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1<<20)
		r.silent.Store(true)
		follower := r.keeper.Open(true)
		time.Sleep(roundTrip) // So that the next lookup starts at once.
		changes, began := r.commit(1), time.Now()
		if r.take(r.keeper.Open(false), changes) > 0 || time.Since(began) > 0 {
			t.Error("a reader that does not follow waited")
		}
		if r.take(follower, changes) > 0 || time.Since(began) != time.Second {
			t.Errorf("a follower waited for %s", time.Since(began))
		}
		r.stop()
		if r.take(follower, r.commit(1)) > 0 {
			t.Error("a keeper that has stopped found a value")
		}
	})
}

// A reader that waited for a value that is not coming would fail this test as a deadlock.
func TestAValueIsRightOrMissingThroughGapsFailuresAndRestarts(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 0))
			r := newRig(t, 32<<10<<dice.IntN(5))
			r.failEvery = 7
			var all []change.Record
			follower, next, found := r.keeper.Open(true), 0, 0
			for range 300 {
				switch dice.IntN(30) {
				case 0:
					r.stop()
					r.start()
					follower = r.keeper.Open(true)
				case 1:
					follower.Close()
					all = append(all, r.commit(dice.IntN(3))...)
					follower = r.keeper.Open(true)
				case 2:
					r.ts += timestamp.TS(dice.IntN(3))
					r.shard.Restart(r.ts)
				case 3:
					all = append(all, r.commit(dice.IntN(300))...) // More than a frame, and often than a lookup.
				case 4:
					some := slices.DeleteFunc(slices.Clone(all[dice.IntN(len(all)+1):]), func(change.Record) bool { return dice.IntN(4) > 0 })
					r.take(r.keeper.Open(false), some)
				case 5, 6, 7:
					found, next = found+r.take(follower, all[next:]), len(all)
				default:
					all = append(all, r.commit(dice.IntN(4))...)
					time.Sleep(time.Duration(dice.Int64N(int64(roundTrip))))
				}
			}
			if found < next/10 {
				t.Errorf("seed %d: only %d values of %d were found", seed, found, next)
			}
		})
	}
}
