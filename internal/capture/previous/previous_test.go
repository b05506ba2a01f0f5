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

// A rig is a real shard and a keeper, with stores whose values come a round trip or two after their changes.
type rig struct {
	*testing.T
	cfg    shard.Config
	shard  *shard.Shard
	keeper *Keeper
	stop   func()
	ts     timestamp.TS

	wanted    atomic.Bool
	sending   sync.WaitGroup
	loseEvery timestamp.TS
	silent    bool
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
	r.wanted.Store(false)
	k := NewKeeper(Config{Shard: s, Want: r.wanted.Store, WaitingBytes: 1 << 20, Patience: time.Second})
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { r.must(k.Run(ctx)) })
	r.shard, r.keeper, r.stop = s, k, sync.OnceFunc(func() { r.sending.Wait(); cancel(); running.Wait(); r.must(s.Close()) })
	r.Cleanup(r.stop)
}

// replaced returns a value that is particular to c, or none, or an empty one.
func replaced(c change.Record) []byte {
	return [][]byte{nil, {}, fmt.Appendf(nil, "%s before %d", c.Key(), c.TS())}[min((int(c.TS())+int(c.Key()[2]))%5, 2)]
}

// send has each transaction come from a store of its own, and overtake others.
func (r *rig) send(changes change.Block) {
	keeper, ts := r.keeper, r.ts
	keeper.Add(uint64(ts), nil, ts)
	if r.silent {
		return
	}
	var values change.Block
	for c := range changes.Records() {
		if r.loseEvery == 0 || ts%r.loseEvery != 0 {
			values = values.Append(change.Change{TS: ts, Key: c.Key(), Value: replaced(c), Delete: replaced(c) == nil})
		}
	}
	r.sending.Go(func() {
		time.Sleep(roundTrip * time.Duration(1+ts%2))
		keeper.Add(uint64(ts), values, 0)
		keeper.Add(uint64(ts), values, 0) // As an old leader and a new one may both send it.
	})
}

// commit seals one transaction, and returns its changes.
func (r *rig) commit(keys int) []change.Record {
	r.ts++
	var b change.Block
	for i := range keys {
		b = b.Append(change.Change{TS: r.ts, Key: fmt.Appendf(nil, "%03d", i), Value: []byte("new")})
	}
	r.must(r.shard.Add(r.Context(), b))
	if r.wanted.Load() {
		r.send(b)
	}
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

func TestFeedsShareValuesThatKeepUpWithSealsFasterThanARoundTrip(t *testing.T) {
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
		if write(); r.wanted.Load() {
			t.Fatal("values are asked for with no follower")
		}
		follower := r.keeper.Open(true)
		if kept := write(); kept < diskBytes/3 {
			t.Fatalf("%d bytes kept", kept)
		}
		time.Sleep(time.Second)
		follower.Close()
		if kept := write(); kept > diskBytes/10 || r.wanted.Load() {
			t.Fatalf("after the last follower, %d bytes are kept, and values are asked for: %t", kept, r.wanted.Load())
		}
	})
}

func TestASilentStoreHoldsUpOnlyFollowersAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1<<20)
		r.silent = true
		follower := r.keeper.Open(true)
		changes, began := r.commit(1), time.Now()
		if r.take(r.keeper.Open(false), changes) > 0 || time.Since(began) > 0 {
			t.Error("a reader that does not follow waited")
		}
		time.AfterFunc(time.Second, func() {
			r.ts = r.ts.Add(time.Second)
			r.commit(0)
		})
		if r.take(follower, changes) > 0 || time.Since(began) != time.Second {
			t.Errorf("a follower waited for %s", time.Since(began))
		}
		r.stop()
		if r.take(follower, r.commit(1)) > 0 {
			t.Error("a keeper that has stopped found a value")
		}
	})
}

func TestValuesThatWaitForAStuckCheckpointTakeBoundedMemory(t *testing.T) {
	const waitingBytes = 4 << 10
	r := newRig(t, 1<<20)
	k := NewKeeper(Config{Shard: r.shard, Want: func(bool) {}, WaitingBytes: waitingBytes})
	k.Open(true)
	for ts := range timestamp.TS(1000) {
		k.Add(1, change.Block{}.Append(change.Change{TS: 2 + ts, Key: []byte("k"), Value: make([]byte, 100)}), 0)
	}
	if due, _ := k.takeDue(2000); len(due.values) == 0 || len(due.values) > waitingBytes/100 || k.waitingBytes != 0 {
		t.Errorf("%d values waited, and %d bytes still do", len(due.values), k.waitingBytes)
	}
}

// A reader that waited for a value that is not coming would fail this test as a deadlock.
func TestAValueIsRightOrMissingThroughGapsFailuresAndRestarts(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 0))
			r := newRig(t, 32<<10<<dice.IntN(5))
			r.loseEvery = 7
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
					all = append(all, r.commit(dice.IntN(300))...) // More than a frame.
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
