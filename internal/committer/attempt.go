package committer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// Patience is how long an attempt goes on if its context has no earlier end.
	Patience = 40 * time.Second
	// maxResendPause is the longest wait before a part goes again to a store that could not answer it.
	maxResendPause = 200 * time.Millisecond
)

var (
	errClosed  = errors.New("the client is closed")
	errTooLong = fmt.Errorf("gave up after %s", Patience)
)

// A Txn is a transaction under one start timestamp.
type Txn struct {
	Start     timestamp.TS
	Mutations []*kvrpcpb.Mutation // By key.
	// Read is the timestamp since which its keys must not have been written, or sequence.Blind.
	Read uint64
	// Blind has the keys that need no such check.
	Blind map[string]bool
	// Spoil sends a cancel in place of the last part, so that the others are locked and then dropped. Benchmarks make aborts with it.
	Spoil bool
	// Weigh has a wide transaction end as Wide, unsent.
	Weigh bool
}

// An End is how an attempt has ended.
type End uint8

// The ends. After all but Committed and InDoubt, the attempt has not committed and never will.
const (
	Committed End = iota + 1
	// Refused says that a store has ended it, with Verdict.Outcome.
	Refused
	// Unrouted says that nothing was sent, since a range has no known leader. Call [Client.AwaitRoutes]. The start is still unused.
	Unrouted
	// TooLarge says that nothing was sent, since it exceeds the limits of the call.
	TooLarge
	// GivenUp says that its time ran out.
	GivenUp
	// InDoubt says that it may have committed. [Client.Resolve] finds out.
	InDoubt
	// Wide says that nothing was sent, since it needs Verdict.Weight of the stores' room. The start is still unused.
	Wide
)

// A Verdict is what became of an attempt.
type Verdict struct {
	End           End
	Start, Commit timestamp.TS
	// Outcome and Refusals are those of the part that best explains why it was Refused.
	Outcome  commitcall.Outcome
	Refusals []*kvrpcpb.KeyError
	// Cause is set if it was GivenUp or is InDoubt, or if the Outcome is Forgotten.
	Cause error
	// Lost says that some copy of a part went unanswered.
	Lost bool
	// Weight is about how much of each store's [sequence.MaxQuestions] it takes, if it is Wide.
	Weight int

	anchors [][]byte
}

// An attempt has a call for each part. It has failed once its End is Refused, but may still wait for a better explanation.
type attempt struct {
	Verdict
	parts []part
	open  int           // Parts that have not ended.
	done  chan struct{} // Closed once the verdict is final.
	told  bool
}

// A part is the errand of one range's share. With no mutations it is a cancel.
type part struct {
	call
	attempt   *attempt
	index     int
	read      uint64
	mutations []*kvrpcpb.Mutation
	resends   int
}

// Attempt sends all parts of t at once, and returns as soon as the outcome is certain or ctx has ended.
func (c *Client) Attempt(ctx context.Context, t Txn) Verdict {
	a := &attempt{Verdict: Verdict{Start: t.Start}, done: make(chan struct{})}
	return c.run(ctx, a, func() { c.begin(a, t) })
}

// Resolve cancels every part of an attempt that is InDoubt, since any one of them can tell the outcome.
func (c *Client) Resolve(ctx context.Context, doubt Verdict) Verdict {
	a := &attempt{Verdict: Verdict{Start: doubt.Start, anchors: doubt.anchors}, done: make(chan struct{})}
	return c.run(ctx, a, func() {
		a.makeParts()
		for i := range a.parts {
			a.parts[i].lost, a.parts[i].read = true, sequence.Blind
		}
		c.dispatchAll(a)
	})
}

func (c *Client) run(ctx context.Context, a *attempt, begin func()) Verdict {
	if err := ctx.Err(); err != nil {
		if a.End, a.Cause = GivenUp, err; a.anchors != nil {
			a.End = InDoubt
		}
		return a.Verdict
	}
	c.do(begin)
	if cause := c.wait(ctx, a.done); cause != nil {
		c.do(func() { c.giveUp(a, cause) })
		<-a.done
	}
	return a.Verdict
}

// wait returns nil once done is closed, or else why it has stopped waiting.
func (c *Client) wait(ctx context.Context, done <-chan struct{}) error {
	var tooLong <-chan time.Time
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > Patience {
		timer := time.NewTimer(Patience)
		defer timer.Stop()
		tooLong = timer.C
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-tooLong:
		return errTooLong
	case <-c.ctx.Done():
		return errClosed
	}
}

func (c *Client) begin(a *attempt, t Txn) {
	var r *route
	routes, routed := make([]*route, 0, 8), true
	// A part also ends at the last blind key. So a request's key that sorts last never makes the others conflict.
	blindLeft, afterBlind := len(t.Blind), false
	shares, anchors := sequence.Divide(t.Mutations, func(key []byte) bool {
		cut := afterBlind && blindLeft == 0
		if afterBlind = t.Blind[string(key)]; afterBlind {
			blindLeft--
		}
		if r != nil && r.EndsAfter(key) {
			return cut
		}
		r = c.routes.find(key)
		routes, routed = append(routes, r), c.usable(r, key) && routed
		return true
	})
	if shares == nil || !routed {
		if a.End = Unrouted; shares == nil {
			a.End = TooLarge
		}
		a.tell()
		return
	}
	if questions := len(shares) * sequence.Questions(len(shares)); t.Weigh && questions > 0 {
		// Every replica of a part's range counts it, and those are spread over at least the stores that we have used.
		replicas := max(len(routes[0].region.GetPeers()), 1)
		a.End, a.Weight = Wide, max(questions*replicas/max(len(c.links), replicas), 1)
		a.tell()
		return
	}
	a.anchors = anchors
	a.makeParts()
	for i, share := range shares {
		p := &a.parts[i]
		for !routes[0].EndsAfter(p.key) {
			routes = routes[1:]
		}
		if p.route, p.mutations, p.read = routes[0], share, t.readFor(share); t.Spoil && i == len(shares)-1 {
			p.mutations = nil
		}
		c.send(&p.call)
	}
}

func (t Txn) readFor(share []*kvrpcpb.Mutation) uint64 {
	for _, m := range share {
		if !t.Blind[string(m.Key)] {
			return t.Read
		}
	}
	return sequence.Blind
}

func (a *attempt) makeParts() {
	a.parts, a.open = make([]part, len(a.anchors)), len(a.anchors)
	for i, anchor := range a.anchors {
		p := &a.parts[i]
		p.attempt, p.index, p.key, p.errand = a, i, anchor, p
	}
}

func (c *Client) dispatchAll(a *attempt) {
	for i := range a.parts {
		c.dispatch(&a.parts[i].call)
	}
}

func (a *attempt) tell() {
	if !a.told {
		a.told = true
		close(a.done)
	}
}

func (p *part) request(b, context []byte) (commitcall.Kind, []byte) {
	if n := len(p.mutations); n > 0 && !p.route.EndsAfter(p.mutations[n-1].Key) { // The range has split, and a part cannot.
		p.mutations = nil
	}
	return commitcall.Part, commitcall.AppendPart(b, context, p.attempt.Start, p.read, p.attempt.anchors, p.index, p.mutations)
}

// hindered ends a part whose attempt has its outcome, which is then not worth another copy or a wait for a leader.
func (p *part) hindered(*Client) {
	if p.attempt.End != 0 {
		p.end()
	}
}

func (p *part) end() {
	if a := p.attempt; !p.ended {
		p.ended = true
		if a.open--; a.open == 0 && !a.told {
			a.End = cmp.Or(a.End, InDoubt)
			a.tell()
		}
	}
}

func (p *part) answered(c *Client, reply Reply) {
	a := p.attempt
	if reply.Outcome == commitcall.Committed && len(reply.Body) == 8 {
		c.committed(p, timestamp.TS(binary.BigEndian.Uint64(reply.Body)))
		return
	}
	var details kvrpcpb.PrewriteResponse
	if details.Unmarshal(reply.Body) != nil || reply.Outcome == commitcall.Committed || reply.Outcome > commitcall.Forgotten {
		reply.Outcome = commitcall.Unknown
	}
	switch outcome := reply.Outcome; {
	case outcome == commitcall.Misrouted:
		c.misrouted(&p.call, details.RegionError)
	case outcome == commitcall.Unknown || outcome == commitcall.Busy:
		p.lost = p.lost || outcome == commitcall.Unknown
		p.obstacle = cmp.Or(details.RegionError.GetServerIsBusy().GetReason(), "the store does not know the outcome yet")
		c.resend(p)
	case !p.lost || outcome == commitcall.Dropped || outcome == commitcall.Contended:
		c.failed(p, outcome, &details)
	case outcome == commitcall.Forgotten || p.mutations == nil && outcome == commitcall.Refused:
		if !a.told {
			a.Cause = fmt.Errorf("a store cannot tell: %s", cmp.Or(details.RegionError.GetMessage(), details.String()))
		}
		p.end()
	default: // This copy was refused, but an earlier one may have been locked. Only a cancel can tell.
		p.mutations, p.obstacle = nil, details.String()
		c.resend(p)
	}
}

func (c *Client) resend(p *part) {
	if p.hindered(c); !p.ended {
		p.resends++
		c.after(backOff(p.resends, maxResendPause), func() { c.dispatch(&p.call) })
	}
}

func (c *Client) committed(p *part, commit timestamp.TS) {
	switch a := p.attempt; {
	case !a.told && a.End == 0:
		a.End, a.Commit, a.Lost = Committed, commit, p.lost
		a.tell()
	case a.End == Refused || a.End == Committed && a.Commit != commit:
		c.disagree(a, fmt.Sprint("a commit at ", commit))
	}
	p.end()
}

func (c *Client) disagree(a *attempt, other any) {
	c.stats.Fault = cmp.Or(c.stats.Fault, fmt.Errorf("the parts of transaction %s disagree: one gave %s %v, and another %v", a.Start, a.Commit, a.Refusals, other))
}

// explains ranks the outcomes that end an attempt. After one of those that are listed, another part may know better.
var explains = map[commitcall.Outcome]int{commitcall.Dropped: 1, commitcall.NoSession: 2, commitcall.Contended: 3, commitcall.Locked: 4}

// failed takes an answer which proves that the attempt never will commit.
func (c *Client) failed(p *part, outcome commitcall.Outcome, details *kvrpcpb.PrewriteResponse) {
	a := p.attempt
	defer p.end()
	if a.End == Committed {
		c.disagree(a, details)
	}
	if a.told {
		return
	}
	rank, tentative := explains[outcome]
	switch {
	case outcome == commitcall.Locked && a.Outcome == commitcall.Locked:
		a.Refusals = append(a.Refusals, details.Errors...)
	case !tentative || rank > explains[a.Outcome]:
		a.Outcome, a.Refusals = outcome, details.Errors
	}
	if a.End = Refused; outcome == commitcall.Forgotten {
		a.Cause = errors.New(details.RegionError.GetMessage())
	}
	if !tentative {
		a.tell()
	}
	a.endUnsent()
}

// endUnsent ends the parts that no store is working on.
func (a *attempt) endUnsent() {
	for i := range a.parts {
		if p := &a.parts[i]; p.id == 0 || p.parked != nil {
			p.end()
		}
	}
}

// giveUp ends an attempt. If some part has never reached a store, and now never will, it cannot commit.
func (c *Client) giveUp(a *attempt, cause error) {
	if a.told {
		return
	}
	if a.End == 0 {
		a.End = InDoubt
		var obstacle string
		for i := range a.parts {
			p := &a.parts[i]
			if p.id == 0 && !p.lost {
				a.End = GivenUp
			}
			obstacle = cmp.Or(obstacle, p.hindrance())
		}
		a.Cause = withObstacle(cause, obstacle)
	}
	a.tell()
	a.endUnsent()
}

func withObstacle(cause error, obstacle string) error {
	if obstacle == "" {
		return cause
	}
	return fmt.Errorf("%w; the last obstacle: %s", cause, obstacle)
}
