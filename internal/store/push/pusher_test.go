package push

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	tickInterval = 20 * time.Millisecond
	// Primaries below "m" are led by store near, and the others by store far.
	near, far = 1, 2
)

// A rig is a store whose every holder is in a range of its own.
type rig struct {
	*Pusher
	applier  txn.Applier
	now      time.Duration
	fence    timestamp.TS
	ranges   uint64
	followed []*Call // Those that answers have brought since the last tick.
}

type held struct {
	*txn.Holder
	table *txn.Table
}

func newRig() *rig {
	r := &rig{Pusher: New(func(uint64) timestamp.TS { return 0 }), applier: txn.Applier{Engine: engine.NewMemory()}, fence: timestamp.TS(0).Add(time.Hour)}
	r.locate()
	return r
}

func (r *rig) locate() {
	r.Located([]*pb.RangeState{{Range: &pb.Range{End: []byte("m")}, Leader: near}, {Range: &pb.Range{Start: []byte("m")}, Leader: far}})
}

func (r *rig) lock(start timestamp.TS, primary string) held {
	table := &txn.Table{}
	r.ranges++
	table.Lead(r.ranges)
	prewrite := txn.Prewrite(&kvrpcpb.PrewriteRequest{
		StartVersion: uint64(start), PrimaryLock: []byte(primary), LockTtl: 3_600_000, Mutations: []*kvrpcpb.Mutation{{Key: []byte("k")}},
	})
	effects := prewrite.Eval(&txn.Range{Table: table, Applier: &r.applier, Fence: r.fence}).Effects
	h := r.applier.Apply(table, effects, r.now, func(change.Change) {})
	r.Track(h, r.now)
	return held{h, table}
}

// end makes the holder's locks no longer this store's concern.
func (h held) end() { h.table.Lead(0) }

func (r *rig) lag(h held) time.Duration { return r.fence.Sub(h.MinCommit()) }

func (r *rig) tick() Work {
	r.now, r.fence = r.now+tickInterval, r.fence.Add(tickInterval)
	work := r.Tick(r.fence, r.now)
	if len(work.Locate) > 0 {
		r.locate()
	}
	work.Calls, r.followed = append(r.followed, work.Calls...), nil
	return work
}

// Returned keeps the call that follows at once, if any, for the next tick to return.
func (r *rig) Returned(call *Call, answers []txn.Status) Work {
	work := r.Pusher.Returned(call, answers)
	r.followed, work.Calls = append(r.followed, work.Calls...), nil
	return work
}

// nextCall ticks until there is one.
func (r *rig) nextCall(t *testing.T) *Call {
	t.Helper()
	for range 100 {
		if calls := r.tick().Calls; len(calls) > 0 {
			return calls[0]
		}
	}
	t.Fatal("nothing is pushed")
	return nil
}

func (r *rig) answer(call *Call, s txn.Status) Work {
	return r.Returned(call, slices.Repeat([]txn.Status{s}, len(call.Pushes)))
}

// round is a tick in which store near answers at once, and store far never does.
func (r *rig) round() (pushes int) {
	for _, call := range r.tick().Calls {
		pushes += len(call.Pushes)
		if call.Store == near {
			r.answer(call, txn.Status{MinCommit: r.fence})
		}
	}
	return pushes
}

func TestAnOldTransactionIsPushedOnceForManyRangesAndFinishedInEach(t *testing.T) {
	for _, committed := range []bool{true, false} {
		r := newRig()
		a, b := r.lock(7, "a"), r.lock(7, "a")
		call := r.nextCall(t)
		if r.now < minAge || len(call.Pushes) != 1 {
			t.Fatalf("at %s it pushed %v", r.now, call.Pushes)
		}
		pushed := r.fence
		r.answer(call, txn.Status{MinCommit: pushed})
		if a.MinCommit() != pushed || b.MinCommit() != pushed {
			t.Fatalf("after a push to %d they are at %d and %d", pushed, a.MinCommit(), b.MinCommit())
		}

		fate, want := txn.Status{MinCommit: 1, Decided: true}, pushed // This rollback gives no bound.
		if committed {
			fate.MinCommit, fate.Commit, want = pushed+5, pushed+5, pushed+5
		}
		finishes := r.answer(r.nextCall(t), fate).Finishes
		if len(finishes) != 2 || finishes[0].Holder != a.Holder || finishes[1].Holder != b.Holder || a.MinCommit() != want {
			t.Fatalf("%+v led to %v, and to %d", fate, finishes, a.MinCommit())
		}
		if work := r.tick(); len(work.Finishes)+len(work.Calls) > 0 {
			t.Fatalf("while they are being finished it wants %+v", work)
		}
		a.end()
		finishes[0].Done()
		finishes[1].Done()
		if again := r.tick().Finishes; len(again) != 1 || again[0].Holder != b.Holder {
			t.Fatalf("a finish that failed was followed by %v", again)
		}
		b.end()
		r.tick()
		if r.Old() > 0 || len(r.destinations) > 0 || a.Tracked || b.Tracked {
			t.Fatalf("with the locks gone it still has %+v", r.Pusher)
		}
	}
}

func TestPushesAreBoundedAndEveryLockGetsItsTurn(t *testing.T) {
	r := newRig()
	var all []held
	for i := range timestamp.TS(2*maxPushes + 10) {
		all = append(all, r.lock(i+1, "a"))
	}
	for r.now < 2*time.Second {
		limit := maxPushes
		if r.now > 200*time.Millisecond { // Each has had its first push.
			limit = len(all) / 10
		}
		pushes := r.round()
		worst := slices.MinFunc(all, func(a, b held) int { return int(a.MinCommit().Sub(b.MinCommit())) })
		if pushes > limit || r.lag(worst) > 500*time.Millisecond {
			t.Fatalf("at %s a tick had %d pushes, and a lock is %s behind", r.now, pushes, r.lag(worst))
		}
	}
}

func TestLocksWhosePrimariesAreDownDoNotCrowdOutTheOthers(t *testing.T) {
	r := newRig()
	for i := range timestamp.TS(2 * maxPushes) {
		r.lock(i+100, "z")
	}
	for r.now < time.Second {
		r.round()
	}
	other := r.lock(7, "a")
	for r.now < 3*time.Second {
		if pushes := r.round(); pushes > 1 || r.lag(other) > 400*time.Millisecond {
			t.Fatalf("a tick had %d pushes, and the lock that can be pushed is %s behind", pushes, r.lag(other))
		}
	}
}

func TestASilentLeadersSuccessorIsPushedAndALateAnswerUndoesNothing(t *testing.T) {
	for _, news := range []txn.Status{{MinCommit: timestamp.Max - 1}, {MinCommit: timestamp.Max, Decided: true}} {
		r := newRig()
		h := r.lock(7, "z")
		late := r.nextCall(t)
		r.now += r.Age()
		if work := r.Tick(r.fence, r.now+tickInterval); len(work.Locate) != 1 {
			t.Fatalf("a slow call led to %+v", work)
		}
		r.Located([]*pb.RangeState{{Range: &pb.Range{Start: []byte("m")}, Leader: near}})
		r.answer(r.nextCall(t), news)
		r.answer(late, txn.Status{MinCommit: r.fence})
		if h.MinCommit() != news.MinCommit || h.Decided() != news.Decided {
			t.Fatalf("after %+v the holder is %+v", news, h.Holder)
		}
	}
}

func TestAnOverloadIsPushedLittleAndAnOrphanInItStillIs(t *testing.T) {
	const perTick, life = 300, 6 // Ticks.
	r := newRig()
	orphan := r.lock(1, "a")
	var busy []held
	for tick := range timestamp.TS(200) {
		for i := range timestamp.TS(perTick) {
			busy = append(busy, r.lock(2+tick*perTick+i, "a"))
			if tick >= life {
				busy[0].end()
				r.Ended(life * tickInterval)
				busy = busy[1:]
			}
		}
		// Only the orphan outlives the others, so nothing else is worth a push.
		if pushes := r.round(); tick > 100 && (pushes > 1 || r.lag(orphan) > 200*time.Millisecond) {
			t.Fatalf("tick %d had %d pushes, and the orphan is %s behind", tick, pushes, r.lag(orphan))
		}
	}
}

// The holder's own MinCommit will not do for Since: a broken client may commit below it.
func TestSinceIsWhatThePrimaryLastSaidAndIsSometimesLeftOutToFindARollback(t *testing.T) {
	r := newRig()
	r.lock(7, "a")
	for i := range timestamp.TS(3 * rollbackCheckEvery) {
		call, want := r.nextCall(t), 100+i
		if i%rollbackCheckEvery == 0 {
			want = 0
		}
		if got := call.Pushes[0].Since; got != want {
			t.Fatalf("push %d has Since %d, want %d", i, got, want)
		}
		r.answer(call, txn.Status{MinCommit: 100 + i + 1})
	}
}

func TestInheritedLocksArePushedAtOnce(t *testing.T) {
	old, r := newRig(), newRig()
	h := old.lock(7, "a")
	h.Tracked = false
	r.Inherit([]*txn.Holder{h.Holder})
	if r.round() != 1 {
		t.Fatal("the first tick pushed nothing")
	}
}

// Without certificates, the secondaries of honest clients wait for hundreds of pushes in each tick.
func TestRequestsThatWaitForPushesDoNotTakeThePlacesOfHoldersFarBehind(t *testing.T) {
	r := newRig()
	slow := r.lock(7, "a")
	r.fence = r.fence.Add(2 * farBehind)
	call := r.nextCall(t)
	for i := range timestamp.TS(maxPushes) {
		r.Hurry(r.lock(8+i, "b").Holder)
	}
	r.age.Duration, r.age.periodEnd = maxAge, time.Hour // Or the rotation would come round to it at the next tick.
	r.answer(call, txn.Status{MinCommit: slow.MinCommit()})
	for _, call := range r.tick().Calls {
		if _, pushed := call.pushOf[subject{ID: slow.ID}]; pushed {
			return
		}
	}
	t.Fatalf("a holder that is %s behind waits for its turn", r.lag(slow))
}

// Every primary trails the fence as far as one may, and once in a while the furthest behind has its commit in flight.
func TestAStoreFullOfSlowTransactionsHasNoneTwoSecondsBehind(t *testing.T) {
	const holders, trail, inFlight = 98_000, 1200 * time.Millisecond, 100 * time.Millisecond
	r := newRig()
	var all []held
	for i := range timestamp.TS(holders) {
		all = append(all, r.lock(i+1, "a"))
	}
	var committing held
	for r.now < 6*time.Second {
		worst := slices.MinFunc(all, func(a, b held) int { return cmp.Compare(a.MinCommit(), b.MinCommit()) })
		if r.lag(worst) > 1900*time.Millisecond {
			t.Fatalf("at %s a lock is %s behind", r.now, r.lag(worst))
		}
		if r.now%time.Second == 0 {
			committing = worst
		}
		for _, call := range r.tick().Calls {
			answers := slices.Repeat([]txn.Status{{MinCommit: r.fence.Add(-trail)}}, len(call.Pushes))
			if i, pushed := call.pushOf[subject{ID: committing.ID}]; pushed && r.now%time.Second <= inFlight {
				answers[i].MinCommit = committing.MinCommit()
			}
			r.Returned(call, answers)
		}
	}
}

// A call with thousands of pushes takes longer than a lock takes to grow old.
func TestInheritedLocksDoNotWaitForARotationBecauseTheirCallsAreSlow(t *testing.T) {
	const calls, ticksEach = 8, 5
	old, r := newRig(), newRig()
	var all []*txn.Holder
	for i := range timestamp.TS(calls * maxPushes) {
		h := old.lock(i+1, "a")
		h.Tracked, all = false, append(all, h.Holder)
	}
	r.Inherit(all)
	began := r.fence
	for range calls + 1 { // The rotation adds a few pushes.
		call := r.nextCall(t)
		for range ticksEach {
			r.tick()
		}
		r.answer(call, txn.Status{MinCommit: r.fence})
	}
	if waiting := slices.DeleteFunc(all, func(h *txn.Holder) bool { return h.MinCommit() > began+1 }); len(waiting) > 0 {
		t.Fatalf("%d locks have not been pushed", len(waiting))
	}
}

// On a busy machine a call now and then takes a few ticks. Had the holders whose turn came meanwhile
// to wait for the next rotation, two such calls would keep one of them waiting for three rotations.
func TestAHolderDoesNotLoseItsTurnToASlowCall(t *testing.T) {
	const holders, slowEvery, slowTicks = 95_000, 20, 6
	r := newRig()
	all := make([]held, holders)
	for i := range all {
		all[i] = r.lock(timestamp.TS(i+1), "a")
	}
	var oldest time.Duration
	for calls := 1; r.now < 10*time.Second; calls++ {
		call := r.nextCall(t)
		if calls%slowEvery == 0 {
			for range slowTicks {
				r.tick()
			}
		}
		if r.now > 2*time.Second {
			for _, h := range all {
				oldest = max(oldest, r.lag(h))
			}
		}
		r.answer(call, txn.Status{MinCommit: r.fence})
	}
	if t.Logf("a lock trailed by %s", oldest); oldest > 1100*time.Millisecond {
		t.Error("that is more than one rotation and one slow call")
	}
}

func TestWhatWaitsForAStoreThatNeverAnswersIsBounded(t *testing.T) {
	r := newRig()
	h := r.lock(1, "z")
	r.nextCall(t)
	for range 1000 {
		r.Hurry(h.Holder)
		r.Evict([]txn.ID{h.ID})
		r.tick()
	}
	if waiting := len(r.destinations[far].waiting); waiting > 10 {
		t.Errorf("%d pushes wait, for one transaction", waiting)
	}
}

// inherit gives r so many old locks, as if it had just become their leader.
func (r *rig) inherit(holders int) (all []*txn.Holder) {
	old := newRig()
	old.fence = r.fence.Add(-time.Hour / 2)
	for i := range timestamp.TS(holders) {
		h := old.lock(i+1, "a")
		h.Tracked, all = false, append(all, h.Holder)
	}
	r.Inherit(all)
	return all
}

// On a busy machine the next tick comes only after the work that an answer brings, and that may take as long as the call did.
func TestAFullCallDoesNotWaitForATick(t *testing.T) {
	const calls = 8
	r := newRig()
	r.inherit(calls * maxPushes)
	call := r.nextCall(t)
	for range calls {
		r.tick()
	}
	for i := range calls - 2 {
		r.answer(call, txn.Status{MinCommit: r.fence})
		next := take(&r.followed, len(r.followed))
		if len(next) != 1 || len(next[0].Pushes) != maxPushes {
			t.Fatalf("answer %d was followed by %d calls", i, len(next))
		}
		call = next[0]
	}
	if r.Returned(call, nil); len(r.followed) > 0 {
		t.Error("a call that failed was followed by another at once")
	}
}

func TestInheritedLocksDoNotWaitForARotationBecauseTheirFirstCallFailed(t *testing.T) {
	const holders, failing = 95_000, 12
	r := newRig()
	all := r.inherit(holders)
	began := r.fence
	// The last of them are the furthest from their turn in the rotation.
	for calls := 1; r.now < 500*time.Millisecond; calls++ {
		if call := r.nextCall(t); calls == failing {
			r.Returned(call, nil)
		} else {
			r.answer(call, txn.Status{MinCommit: r.fence})
		}
	}
	if waiting := slices.DeleteFunc(all, func(h *txn.Holder) bool { return h.MinCommit() > began }); len(waiting) > 0 {
		t.Fatalf("%d locks have not been pushed", len(waiting))
	}
}

// A holder that is sent back to a store may still be waiting there from the time before.
func TestWhatWaitsIsBoundedWhenTheLeadMovesBetweenStoresThatNeverAnswer(t *testing.T) {
	const holders, timeout = 50_000, time.Second
	r := newRig()
	r.inherit(holders)
	var calls []*Call
	for r.now < 20*time.Second {
		r.now, r.fence = r.now+tickInterval, r.fence.Add(tickInterval)
		calls = append(calls, r.Tick(r.fence, r.now).Calls...)
		r.Located([]*pb.RangeState{{Range: &pb.Range{}, Leader: near + uint64(r.now/time.Second%2)}})
		for len(calls) > 0 && r.now-calls[0].sentAt >= timeout {
			r.Returned(take(&calls, 1)[0], nil)
		}
	}
	for _, d := range r.destinations {
		if len(d.waiting) > 3*holders {
			t.Errorf("%d pushes wait for store %d, for %d transactions", len(d.waiting), d.store, holders)
		}
	}
}

// To remove a lock costs a round of Raft, which would take the cores from the pushes that the checkpoint waits for.
func TestANewLeaderPushesItsLocksBeforeItRemovesThoseThatRolledBack(t *testing.T) {
	const holders = 3 * maxPushes
	for name, c := range map[string]struct {
		fate  txn.Status
		waits bool
	}{
		"rolled back":               {txn.Status{MinCommit: timestamp.Max, Decided: true}, true},
		"committed":                 {txn.Status{MinCommit: 2 * holders, Decided: true, Commit: 2 * holders}, false},
		"ended, but given no bound": {txn.Status{MinCommit: 1, Decided: true}, false},
	} {
		old, r := newRig(), newRig()
		var all []*txn.Holder
		for i := range timestamp.TS(holders) {
			h := old.lock(i+1, "a")
			h.Tracked, all = false, append(all, h.Holder)
		}
		r.Inherit(all)
		finished, early := 0, 0
		for r.now < takeoverTime+time.Second {
			work := r.tick()
			finished += len(work.Finishes)
			for _, call := range work.Calls {
				finished += len(r.answer(call, c.fate).Finishes)
			}
			if slices.ContainsFunc(all, func(h *txn.Holder) bool { return !h.Decided() }) {
				early = finished
			}
		}
		if finished != holders || c.waits != (early == 0) {
			t.Errorf("%s: %d of %d were finished, and %d of them while others had no answer", name, finished, holders, early)
		}
	}
}
