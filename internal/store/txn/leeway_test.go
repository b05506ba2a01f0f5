package txn

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func millis(n int) timestamp.TS { return timestamp.TS(0).Add(time.Duration(n) * time.Millisecond) }

func commitOf(id ID, ts timestamp.TS) Command {
	return Commit(&kvrpcpb.CommitRequest{StartVersion: uint64(id.Start), CommitVersion: uint64(ts), Keys: [][]byte{[]byte(id.Primary)}})
}

func TestNeitherASlowQuorumNorAnOverloadAddsToTheLeewayThatAClientHasEarned(t *testing.T) {
	for _, c := range []struct {
		confirmed int
		haste     time.Duration
		want      int
	}{{5000, 0, 4000}, {4700, 0, 4000}, {4700, 400 * time.Millisecond, 4400}, {4200, 400 * time.Millisecond, 4170}} {
		l, id := newLeader(t), ID{Start: millis(10), Primary: "p"}
		l.run(lockFor(id, "p"))
		l.Fence, l.Confirmed = millis(3000), millis(3000)
		l.push(Push{ID: id})
		l.run(commitOf(id, millis(2000))) // It is refused, and earns the greatest leeway.
		l.Fence, l.Confirmed, l.Haste = millis(5000), millis(c.confirmed), c.haste
		if got := l.push(Push{ID: id}).MinCommit; got != millis(c.want) {
			t.Errorf("%+v: it was pushed to %s", c, show(got))
		}
		if _, changes := l.run(commitOf(id, millis(c.want))); len(changes) != 1 {
			t.Errorf("%+v: it cannot commit there", c)
		}
	}
}

func TestAPrimaryIsPushedUpToItsCommitInFlightAndNoFurther(t *testing.T) {
	l, id := newLeader(t), ID{Start: millis(10), Primary: "p"}
	l.run(lockFor(id, "p"))
	l.Fence, l.Confirmed = millis(3000), millis(3000)
	inFlight := commitOf(id, millis(2000)).Eval(&l.Range).Effects
	inFlight.SetInFlight(true)
	if got := l.push(Push{ID: id}).MinCommit; got != millis(2000) {
		t.Fatalf("it was pushed to %s", show(got))
	}
	inFlight.SetInFlight(false) // The entry is lost.
	if _, changes := l.run(commitOf(id, millis(1999))); changes != nil {
		t.Fatal("it has committed below what was promised")
	}
	l.Fence, l.Confirmed = millis(4000), millis(4000)
	if got := l.push(Push{ID: id}).MinCommit; got <= millis(2000) {
		t.Fatalf("with nothing in flight, it was pushed only to %s", show(got))
	}
}

func TestAPushOfAPrimaryFreesItsOwnRangeBeforeTheAnswerIsBack(t *testing.T) {
	l, id := newLeader(t), ID{Start: millis(10), Primary: "p"}
	l.run(lockFor(id, "p"))
	l.Fence, l.Confirmed = millis(3000), millis(3000)
	if pushed, held := l.Push(Push{ID: id}).Status.MinCommit, l.Table.Holders()[0].MinCommit(); held != pushed {
		t.Fatalf("after a push to %s, it holds its range at %s", show(pushed), show(held))
	}
}
