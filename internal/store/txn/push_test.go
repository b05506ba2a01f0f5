package txn

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func lockFor(id ID, keys ...string) Command {
	req := &kvrpcpb.PrewriteRequest{StartVersion: uint64(id.Start), MinCommitTs: uint64(id.Start + 1), PrimaryLock: []byte(id.Primary), LockTtl: 3_600_000}
	for _, key := range keys {
		req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: []byte(key)})
	}
	return Prewrite(req)
}

func rollbackOf(start timestamp.TS, key string) Command {
	return Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: uint64(start), Keys: [][]byte{[]byte(key)}})
}

func TestAPushWithSinceSparesTheReadButMissesNoCommit(t *testing.T) {
	l, id := newLeader(t), ID{Start: 10, Primary: "p"}
	l.run(rollbackOf(15, "p")) // So the key has been written since the transaction began.
	l.Fence, l.Confirmed = 20, 20
	since := l.push(Push{ID: id}).MinCommit
	if l.Push(Push{ID: id}).Read == nil || l.Push(Push{ID: id, Since: since}).Read != nil {
		t.Fatal("only a push without Since should have to read")
	}
	l.run(lockFor(id, "p"))
	l.run(Commit(&kvrpcpb.CommitRequest{StartVersion: 10, CommitVersion: uint64(since), Keys: [][]byte{[]byte("p")}}))
	l.Fence, l.Confirmed = 30, 30
	if got := l.push(Push{ID: id, Since: since}); got != (Status{MinCommit: since, Decided: true, Commit: since}) {
		t.Fatalf("after a commit at %d, a push got %+v", since, got)
	}
}

func TestASecondaryCommitsOnlyWhereItsPrimaryIsKnownToHave(t *testing.T) {
	for _, fate := range []Status{{MinCommit: 20, Decided: true, Commit: 20}, {MinCommit: noBound, Decided: true}} {
		l := newLeader(t)
		l.run(lockFor(ID{Start: 10, Primary: "p"}, "s"))
		l.Table.Holders()[0].Learn(fate)
		out, changes := l.run(Commit(&kvrpcpb.CommitRequest{StartVersion: 10, CommitVersion: 25, Keys: [][]byte{[]byte("s")}}))
		if out.Reply.(*kvrpcpb.CommitResponse).Error.GetAbort() == "" || changes != nil {
			t.Errorf("after %+v, a commit at 25 got %v", fate, out.Reply)
		}
	}
}

func TestALockThatWasInFlightDoesNotMakeARolledBackTransactionHoldTheFeedAgain(t *testing.T) {
	l, id := newLeader(t), ID{Start: 10, Primary: "p"}
	l.run(lockFor(id, "a"))
	inFlight := lockFor(id, "b").Eval(&l.Range).Effects
	l.run(rollbackOf(10, "p"))
	l.Table.Holders()[0].Learn(l.push(Push{ID: id}))
	if h := l.Table.add(inFlight, 0, false); h.MinCommit() != timestamp.Max {
		t.Fatalf("its locks hold the feed at %d until the last has gone", h.MinCommit())
	}
}

// Below the horizon a push gives no bound, so such locks hold the feed until they are gone.
func TestAnUnlockedPrimaryBehindAFloodOfRollbacksStillExpires(t *testing.T) {
	l, id := newLeader(t), ID{Start: 10, Primary: "p"}
	for i := range timestamp.TS(1 << 16) {
		l.Applier.Apply(l.Table, rollBack(100+i, []byte("p"), nil), 0, nil)
	}
	l.Applier.Engine.Commit()
	l.Horizon = 20
	if got := l.push(Push{ID: id}); !got.Decided {
		t.Fatalf("a push got %+v", got)
	}
}

func TestResolvingLooksAtEachLockOnceHoweverOftenItsTransactionIsNamed(t *testing.T) {
	const n = 400
	l, keys := newLeader(t), make([]string, n)
	for i := range keys {
		keys[i] = fmt.Sprint(i)
	}
	l.run(lockFor(ID{Start: 10, Primary: "p"}, keys...))
	l.Table.Holders()[0].Learn(Status{MinCommit: noBound, Decided: true})
	resolve := Resolve(&kvrpcpb.ResolveLockRequest{TxnInfos: slices.Repeat([]*kvrpcpb.TxnInfo{{Txn: 10}}, n)})
	resolve.Eval(&l.Range).Effects.SetInFlight(true)
	l.Examined = 0
	if out := resolve.Eval(&l.Range); out.Wait == nil || l.Examined < n || l.Examined > 2*n {
		t.Fatalf("got %+v, and the turn was charged for looking at %d locks", out, l.Examined)
	}
}
