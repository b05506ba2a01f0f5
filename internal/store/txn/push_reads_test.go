package txn

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// readTogether answers pushes as one call, which has time for so many cursors.
func (l *leader) readTogether(pushes []Push, cursors int) []Status {
	answers, reads := make([]Status, len(pushes)), make([]PushRead, len(pushes))
	for i := range pushes {
		reads[i] = PushRead{&pushes[i], l.Push(pushes[i]).Read, &answers[i]}
	}
	l.check(ReadPushes(reads, l.Applier.Engine, l.Horizon, func() bool {
		cursors--
		return cursors == 0
	}))
	return answers
}

func TestPushesThatShareACursorGetTheAnswersThatTheyWouldAlone(t *testing.T) {
	l := newLeader(t)
	for _, start := range []timestamp.TS{10, 30} {
		l.run(lockFor(ID{Start: start, Primary: "p"}, "p"))
		l.run(Commit(&kvrpcpb.CommitRequest{StartVersion: uint64(start), CommitVersion: uint64(start + 5), Keys: [][]byte{[]byte("p")}}))
	}
	l.run(rollbackOf(40, "p"))
	l.run(rollbackOf(50, "p"))
	l.Fence, l.Confirmed = 60, 60
	var pushes []Push
	for i, start := range []timestamp.TS{45, 30, 40, 10, 20} {
		pushes = append(pushes, Push{ID: ID{Start: start, Primary: "p"}, MinCommit: timestamp.TS(100 + i)})
	}
	rolledBack := Status{MinCommit: timestamp.Max, Decided: true}
	want := []Status{l.push(pushes[0]), {MinCommit: 35, Decided: true, Commit: 35}, rolledBack, {MinCommit: 15, Decided: true, Commit: 15}, rolledBack}
	if got := l.readTogether(pushes, 1); !slices.Equal(got, want) || want[0].Decided {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestACallThatRunsOutOfTimeHasReadThePushesThatAreFurthestBehind(t *testing.T) {
	l := newLeader(t)
	var pushes []Push
	for i, minCommit := range []timestamp.TS{14, 11, 13, 12} {
		primary := fmt.Sprint("p", i)
		l.run(rollbackOf(10, primary))
		pushes = append(pushes, Push{ID: ID{Start: 10, Primary: primary}, MinCommit: minCommit})
	}
	unread, read := Status{MinCommit: noBound}, Status{MinCommit: timestamp.Max, Decided: true}
	if got, want := l.readTogether(pushes, 2), []Status{unread, read, unread, read}; !slices.Equal(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}
