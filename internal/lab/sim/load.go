package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/tikv"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// This file is what a load costs a store, and how the cluster refuses it.

// maxIntakeTime is how long a turn takes inputs for, as in the real loop.
const maxIntakeTime = 10 * ms

// Costs say for how long each thing keeps a store's one core busy. With the zero value, nothing takes time.
type costs struct {
	// Any request costs arrival, and one that is not refused costs request as well.
	arrival, request time.Duration
	// These are paid at both ends. A frame's bytes stand for its messages and entries.
	frame, frameByte, push time.Duration
	sync                   time.Duration
}

// Shedding is how a run refuses work.
type shedding struct {
	// A store holds a refusal for refusalDelay, and as long again for each refusalsPerDelay that it holds.
	refusalDelay     time.Duration
	refusalsPerDelay int
	// callPatience is how long clients' prewrites say that they may take.
	callPatience time.Duration
	// whims, if not nil, makes the oracle shed now and then for no reason.
	whims *rand.Rand
}

// shedAtRandom is for seeded runs, whose few clients hardly ever make the limiter shed.
func shedAtRandom(seed uint64) shedding {
	return shedding{refusalDelay: callTimeout / 5, refusalsPerDelay: 2, whims: rand.New(rand.NewPCG(seed, 2))}
}

// clientTimestamp asks the real limiter. As in the real oracle, once one
// timestamp has been shed, so are all the later ones of its millisecond.
func (c *control) clientTimestamp() timestamp.TS {
	w, ts := c.w, c.timestamp()
	w.beats.demand(ts)
	whim := w.whims != nil && !w.healed && w.whims.IntN(20) == 0
	if !ts.Shed() && (whim || c.limiter.Admit(1, w.now) == 0) {
		c.last = ts - ts.Logical() + timestamp.ShedFrom
	}
	return c.last
}

func (p *process) spend(d time.Duration) { p.busyUntil = max(p.busyUntil, p.w.now) + d }

func (p *process) spendOnFrame(encoded []byte) {
	p.spend(p.w.costs.frame + time.Duration(len(encoded))*p.w.costs.frameByte)
}

// beginTurn is for a store whose work takes time. Its inputs have waited for the last turn to end.
func (p *process) beginTurn() {
	p.spend(0)
	for began := p.busyUntil; len(p.backlog) > 0 && !p.paused && p.busyUntil-began < maxIntakeTime; {
		input := p.backlog[0]
		p.backlog = p.backlog[1:]
		input()
	}
	p.w.after(p.busyUntil-p.w.now, p.flush)
}

// submit does for a client's request what package tikv and the store's intake do.
func (p *process) submit(req *replica.Request) {
	req.Command.First = p.w.lostUntil
	w, done := p.w, req.Done
	req.Done = func(reply any, err error) {
		if err == nil && req.Command.Kind == txn.Locks && req.Command.Start.Shed() {
			object("a lock is false: store %d ran a prewrite of %d, which was shed", p.store, req.Command.Start)
		}
		if errors.Is(err, replica.ErrShed) {
			w.count("prewrites shed by the oracle", 1)
			p.hold(w.callPatience, func() { done(txn.BeginAgain(err), nil) })
		} else if errors.Is(err, replica.ErrOverloaded) {
			p.hold(0, func() { done(nil, err) })
		} else {
			done(reply, err)
		}
	}
	p.spend(w.costs.arrival)
	if req.AnswerIfShed(w.control.last) {
		return
	}
	// The rest is paid for once the request has run, so that one which waits costs nothing yet.
	answer := req.Done
	req.Done = func(reply any, err error) {
		if !refused(reply, err) {
			p.spend(w.costs.request)
		}
		answer(reply, err)
	}
	p.host.Submit(req)
}

// refused reports whether an answer says that the store is overloaded.
func refused(reply any, err error) bool {
	prewrite, _ := reply.(*kvrpcpb.PrewriteResponse)
	rollback, _ := reply.(*kvrpcpb.BatchRollbackResponse)
	return errors.Is(err, replica.ErrOverloaded) || len(prewrite.GetErrors()) > 0 && prewrite.Errors[0].Retryable != "" || rollback.GetError().GetRetryable() != ""
}

func (p *process) hold(patience time.Duration, refuse func()) {
	w := p.w
	if w.refusalDelay == 0 {
		refuse()
		return
	}
	p.refusals++
	w.after(tikv.RefusalHold(w.refusalDelay, patience, float64(p.refusals)/float64(w.refusalsPerDelay), w.rand.Float64()), func() {
		p.refusals--
		refuse()
	})
}
