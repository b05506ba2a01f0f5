package txn

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// locksIn describes a table's locks, having checked that its holders are exactly theirs.
func (l *leader) locksIn(t *Table) (all []string) {
	held := map[*Holder]int{}
	for k := range t.locks.ascend(span.Span{}) {
		held[k.holder]++
		if own := l.oldest(k.holder); len(own) != k.holder.Locks() || !slices.Contains(own, k) || slices.ContainsFunc(own, func(o *lock) bool { return t.heldBy(o.Key, k.holder.Start) != o }) {
			l.t.Fatalf("the lock on %s is not among its transaction's, or a stranger is", k.Key)
		}
		all = append(all, fmt.Sprintf("%s %d %s %d %d %v %q", k.Key, k.holder.Start, k.holder.Primary, k.minCommit, k.ttlMillis, k.primary, k.value))
	}
	for _, h := range t.Holders() {
		if held[h] != h.Locks() || h.Locks() == 0 || h.table != t || h.minCommit < t.Holders()[0].minCommit || len(held) != len(t.Holders()) {
			l.t.Fatalf("%+v is one of %d holders, with the locks %v", h, len(t.Holders()), all)
		}
	}
	return all
}

// A phantom would hold the watermark for ever, and a missing lock let it pass a commit.
func TestTheHoldersThatTheResolverSeesAreTheLocksThatARestartFinds(t *testing.T) {
	for seed := range uint64(30) {
		r, l := rand.New(rand.NewPCG(seed, 0)), newLeader(t)
		key := func() []byte { return []byte{'a' + byte(r.IntN(6))} }
		valueOf := func(start uint64) []byte { return bytes.Repeat([]byte{byte(start)}, int(start%2)*64+1) }
		for step := range uint64(300) {
			l.Fence += 2
			start := 1 + step/4 + r.Uint64N(4)
			primary, commit := []byte{'a' + byte(start%6)}, 1000+start
			var c Command
			switch r.IntN(12) {
			case 0:
				c = Commit(&kvrpcpb.CommitRequest{StartVersion: start, CommitVersion: commit, Keys: [][]byte{key()}})
			case 1, 2:
				c = Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: [][]byte{key()}})
			case 3, 4:
				c = Resolve(&kvrpcpb.ResolveLockRequest{StartVersion: start - min(start-1, 3)})
			case 5:
				if h := l.Table.firstWith(timestamp.TS(start)); h != nil {
					h.Learn(l.push(Push{ID: h.ID}))
				}
				c = Expire(Push{ID: ID{Start: timestamp.TS(start), Primary: string(primary)}})
			case 6:
				c = Heartbeat(&kvrpcpb.TxnHeartBeatRequest{StartVersion: start, PrimaryLock: primary, AdviseLockTtl: step})
			default:
				c = Prewrite(&kvrpcpb.PrewriteRequest{StartVersion: start, MinCommitTs: start + 1, PrimaryLock: primary, Mutations: []*kvrpcpb.Mutation{{Key: key(), Value: valueOf(start)}}})
			}
			_, changes := l.run(c)
			for _, c := range changes {
				if !bytes.Equal(c.Value, valueOf(start)) {
					t.Fatalf("seed %d, step %d: committed %q", seed, step, c.Value)
				}
			}
			want := l.locksIn(l.Table)
			switch r.IntN(6) {
			case 0:
				l.restart()
			case 1:
				if got := l.locksIn(l.saved()); !slices.Equal(got, want) {
					t.Fatalf("seed %d, step %d: saved %v, want %v", seed, step, got, want)
				}
			case 2:
				l.Table.Absorb(l.Table.SplitOff(key(), 0))
			}
			if got := l.locksIn(l.Table); !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d: the locks became %v from %v", seed, step, got, want)
			}
		}
	}
}

func TestResolvingFinishesMoreLocksThanOneEntryHolds(t *testing.T) {
	l, req := newLeader(t), &kvrpcpb.PrewriteRequest{StartVersion: 1, PrimaryLock: []byte("elsewhere")}
	for i := range 2*StepLocks + 1 {
		req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: fmt.Append(nil, i)})
	}
	l.run(Prewrite(req))
	if n := len(l.Table.Holders()); n != 1 {
		t.Errorf("one transaction has %d holders", n)
	}
	l.Table.Holders()[0].Learn(Status{MinCommit: 2, Decided: true, Commit: 2})
	if _, changes := l.run(Resolve(&kvrpcpb.ResolveLockRequest{StartVersion: 1, CommitVersion: 2})); len(changes) != len(req.Mutations) {
		t.Errorf("%d of %d locks were committed", len(changes), len(req.Mutations))
	}
}

func TestOneTransactionsLocksAreFoundWithoutWalkingAnothers(t *testing.T) {
	l := newLeader(t)
	for i, key := range []string{"a", "b", "c", "d"} {
		l.run(Prewrite(&kvrpcpb.PrewriteRequest{StartVersion: 1 + uint64(i%2), PrimaryLock: []byte("p"), Mutations: []*kvrpcpb.Mutation{{Key: []byte(key)}}}))
	}
	l.Table.locks = index{} // A walk would find nothing.
	if got, _ := l.locksOf([]*kvrpcpb.TxnInfo{{Txn: 2}}); len(got) != 2 || string(got[0].Key) != "b" || string(got[1].Key) != "d" {
		t.Errorf("got %v", got)
	}
}

func TestATransactionThatStillTakesLocksIsNotAbandoned(t *testing.T) {
	l, late := newLeader(t), timestamp.TS(5).Add(time.Minute)
	primary := l.Table.add(someLock("p"), 0, false)
	l.Table.add(someLock("q"), time.Minute, false)
	if primary.Abandoned(late, time.Minute) || !primary.Abandoned(late, time.Minute+maxSilence) {
		t.Error("its silence must count from its last lock")
	}
}

func someLock(keys ...string) *Effects {
	e := &Effects{op: opLock, start: 5, ts: 6, ttlMillis: 3000, pushable: true, primary: []byte("p")}
	for _, key := range keys {
		e.Writes = append(e.Writes, Write{Key: []byte(key), kind: mvcc.Put, value: bytes.Repeat([]byte("v"), 100)})
	}
	return e
}

func FuzzEffectsAreRefusedOrEncodeBackToThemselves(f *testing.F) {
	whole := someLock("a", "p").Append(nil)
	for n := range whole {
		if new(Effects).Decode(whole[:n]) == nil {
			f.Errorf("the first %d of %d bytes passed for effects", n, len(whole))
		}
	}
	f.Add(whole)
	f.Add(rollBack(5, []byte("k"), nil).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var e, again Effects
		if e.Decode(b) != nil {
			return
		}
		if err := again.Decode(e.Append(nil)); err != nil || !reflect.DeepEqual(e, again) {
			t.Fatalf("%+v came back as %+v, %v", e, again, err)
		}
	})
}

func FuzzSavedLocksAreRefusedOrCanBeCommitted(f *testing.F) {
	f.Add(someLock("a").Append(nil), someLock("p").Append(nil))
	f.Add(someLock("a").Append(nil), someLock("a").Append(nil))
	f.Add(someLock().Append(nil), someLock("a", "p").Append(nil))
	f.Fuzz(func(t *testing.T, a, p []byte) {
		l := newLeader(t)
		disk := l.Applier.Engine.(*engine.Memory)
		disk.Set(lockKey([]byte("a")), a)
		disk.Set(lockKey([]byte("p")), p)
		disk.Commit()
		if Load(disk, func([]byte) *Table { return l.Table }) != nil {
			return
		}
		for _, k := range slices.Collect(l.Table.locks.ascend(span.Span{})) {
			k.writer = l.Writer
			l.run(Commit(&kvrpcpb.CommitRequest{Keys: [][]byte{k.Key}, StartVersion: uint64(k.holder.Start), CommitVersion: uint64(timestamp.Max)}))
		}
		if left := l.locksIn(l.saved()); left != nil {
			t.Fatalf("%v are left", left)
		}
	})
}
