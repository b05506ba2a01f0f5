package replica

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A blindFlood begins one blind transaction at every tick. Each is stamped only once the next has been sent, so their keys are never free.
type blindFlood struct {
	*partsRig
	keys     []string
	open     []*partsTxn   // Not yet stamped.
	answers  []*answer     // One for each blind transaction.
	delayed  int           // How many of those did not vote at once.
	startAge time.Duration // How long before its transaction each start was taken.
}

// send submits all parts of a transaction, which is stamped once they have all voted.
func (f *blindFlood) send(tx *partsTxn) (answers []*answer) {
	for i, key := range tx.parts {
		answers = append(answers, f.leader(key).submit(tx.part(i)))
	}
	f.open = append(f.open, tx)
	return answers
}

func (f *blindFlood) voted(tx *partsTxn) bool {
	for i, key := range tx.parts {
		if tx.ticket(f.leader(key), i) < 0 {
			return false
		}
	}
	return true
}

func (f *blindFlood) flow(d time.Duration) {
	for ; d > 0; d -= TickInterval {
		earlier, next := f.open, f.blind(f.keys...)
		f.open, next.start = nil, next.start.Add(-f.startAge)
		f.answers = append(f.answers, f.send(next)[0])
		if f.settle(); !f.voted(next) {
			f.delayed++
		}
		for _, tx := range earlier {
			if !f.voted(tx) {
				f.open = append(f.open, tx)
				continue
			}
			commit := f.now()
			for i, key := range tx.parts {
				tx.stamp(f.leader(key), i, commit)
			}
		}
		f.runInSession(TickInterval)
	}
}

// accepted waits for the answers to some prewrites or parts, and reports whether none was refused.
func (f *blindFlood) accepted(answers []*answer) bool {
	all := true
	for _, a := range answers {
		for f.settle(); !a.done; {
			f.flow(TickInterval)
		}
		all = all && a.err == nil && len(a.reply.(*kvrpcpb.PrewriteResponse).Errors) == 0
	}
	return all
}

// tryTwoPhases reports whether one transaction on all the flooded keys commits.
func (f *blindFlood) tryTwoPhases() bool {
	tx := f.client()
	f.flow(30 * time.Millisecond)
	var answers []*answer
	for _, key := range f.keys {
		answers = append(answers, f.leader(key).submit(tx.prewrite(key)))
	}
	locked, commit := f.accepted(answers), f.now()
	for _, key := range f.keys {
		if locked {
			tx.commit(key, commit)
		} else {
			f.call(tx.own(txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: uint64(tx.start), Keys: [][]byte{[]byte(key)}})))
		}
	}
	return locked
}

// tryAfterReading is tryTwoPhases for a sequenced transaction that is not blind.
func (f *blindFlood) tryAfterReading() bool {
	tx := f.inParts(f.keys...)
	f.flow(30 * time.Millisecond)
	return f.accepted(f.send(tx))
}

// expectAllCommit demands that every blind transaction so far commits.
func (f *blindFlood) expectAllCommit() {
	f.Helper()
	sent := f.answers
	f.flow(time.Second)
	for i, a := range sent {
		if reply, _ := a.reply.(*kvrpcpb.PrewriteResponse); reply.GetOnePcCommitTs() == 0 {
			f.Fatalf("blind write %d of %d got %+v", i, len(sent), *a)
		}
	}
}

func TestOtherWritersGetTurnsInAFloodOfBlindWrites(t *testing.T) {
	for name, test := range map[string]struct {
		keys    []string
		try     func(*blindFlood) bool
		backoff time.Duration
	}{
		"two phases":               {[]string{"a"}, (*blindFlood).tryTwoPhases, 0},
		"two phases with backoff":  {[]string{"a"}, (*blindFlood).tryTwoPhases, 200 * time.Millisecond},
		"two phases in two ranges": {[]string{"a", "z"}, (*blindFlood).tryTwoPhases, 0},
		"a part that has read":     {[]string{"a"}, (*blindFlood).tryAfterReading, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := &blindFlood{partsRig: newPartsRig(t), keys: test.keys}
			const tries, want = 100, 10
			commits := 0
			for try := 0; try < tries && commits < want; try++ {
				if f.flow(test.backoff); test.try(f) {
					commits++
				}
			}
			if commits < want {
				t.Errorf("%d of %d tries committed, want %d", commits, tries, want)
			}
			f.expectAllCommit()
		})
	}
}

func TestBlindWritersWithOldStartsStarveNobody(t *testing.T) {
	f := &blindFlood{partsRig: newPartsRig(t), keys: []string{"a", "z"}, startAge: 400 * time.Millisecond}
	f.runInSession(time.Second)
	for try := 0; !f.tryTwoPhases(); try++ {
		if try == 100 {
			t.Fatal("no try has committed")
		}
	}
}

func TestAWriterThatNeverUsesItsTurnStallsNeitherKeyNorWatermark(t *testing.T) {
	f := &blindFlood{partsRig: newPartsRig(t), keys: []string{"a", "z"}}
	stale := f.client()
	if f.flow(time.Second); f.delayed > 0 {
		t.Fatalf("%d blind writes waited with nobody else there", f.delayed)
	}
	f.answers = nil
	for range 3 * time.Second / (5 * TickInterval) {
		before := f.now()
		for range 5 {
			f.left.submit(stale.prewrite("a"))
			f.flow(TickInterval)
		}
		for _, resolved := range []timestamp.TS{f.left.resolved("a"), f.right.resolved("z")} {
			if resolved < before {
				t.Fatalf("a watermark is at %d, five fences after %d", resolved, before)
			}
		}
	}
	if f.delayed > len(f.answers)/3 {
		t.Errorf("%d of %d blind writes waited", f.delayed, len(f.answers))
	}
	f.expectAllCommit()
	f.delayed = 0
	if f.flow(2 * time.Second); f.delayed > 0 {
		t.Errorf("%d blind writes waited for a writer that had left", f.delayed)
	}
}

// untilClaimed lets one writer lose until blind writes wait for it.
func (f *blindFlood) untilClaimed() {
	f.Helper()
	stale := f.client()
	for f.flow(5 * TickInterval); f.delayed == 0; f.flow(TickInterval) {
		if f.left.submit(stale.prewrite("a")); len(f.answers) > 1000 {
			f.Fatal("no blind write ever waited")
		}
	}
}

func TestAClaimEndsSoonAfterItsWriterHasCommitted(t *testing.T) {
	f := &blindFlood{partsRig: newPartsRig(t), keys: []string{"a"}}
	f.flow(claimWindow)
	f.untilClaimed()
	if !f.tryTwoPhases() {
		t.Fatal("a writer lost a claimed key")
	}
	f.delayed = 0
	if f.flow(2 * claimPeriod); f.delayed > int(claimGrace/TickInterval) {
		t.Errorf("%d blind writes waited after the commit", f.delayed)
	}
}

func TestAWindowThatTheOracleNeverClosesHoldsNoPartForEver(t *testing.T) {
	f := &blindFlood{partsRig: newPartsRig(t), keys: []string{"a"}}
	f.flow(claimWindow)
	f.untilClaimed()
	for _, n := range f.running() {
		n.fenceless = true
	}
	f.until("the part that waited takes its lock", func() bool { return f.left.host.Stats().Locks.Keys > 0 })
}
