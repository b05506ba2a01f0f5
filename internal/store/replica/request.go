package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxParkedTime is how long a request waits out an election, a transfer or a
	// merge. That is usually quicker than the client's backoff.
	maxParkedTime = 700 * time.Millisecond
	// maxRangesInError bounds the ranges that a StaleError describes.
	maxRangesInError = 16
)

// ErrUnknown says that a request may or may not have taken effect.
var ErrUnknown = errors.New("the replica was replaced before the outcome of the request was known")

// These, and the two types below, say that a request has had no effect.
var (
	ErrNoRange = errors.New("this store holds no replica of that range")
	ErrBusy    = errors.New("the range has too many requests waiting")
	// ErrOverloaded asks the client to slow down. An error that wraps it says why.
	ErrOverloaded = errors.New("the store is overloaded")
)

// A NotLeaderError names the replica to ask instead, or 0.
type NotLeaderError struct{ Range, Leader uint64 }

func (e *NotLeaderError) Error() string {
	return fmt.Sprintf("this store does not lead range %d", e.Range)
}

// A StaleError gives the range as it now is, and some that follow it. The store leads them all.
type StaleError struct{ Ranges []*pb.Range }

func (e *StaleError) Error() string { return "the range has split or merged" }

// A Request is a command for one range.
type Request struct {
	// Range, if not zero, is the range that the sender means, and Version, if not
	// zero, the version that it must have. Otherwise the first key decides.
	Range, Version uint64
	Command        txn.Command
	// Done is called once: in a turn, or for a read from within that read.
	Done func(reply any, err error)
	// RunRead, if set, takes the place of Env.Read. It must call read once, and
	// soon, because read holds a view of the engine. Done may then get txn.ErrNoRoom.
	RunRead func(read func(txn.Room))

	patience time.Duration // If not maxParkedTime.
	deadline time.Duration
	round    uint64 // The probe that must be confirmed first, or 0.
	cleared  bool   // Its turn among the bulk writes has come.
	// These are set while its effects are in flight.
	outcome txn.Outcome
	leader  *leadership
}

// Submit starts a request.
func (h *Host) Submit(req *Request) {
	req.deadline = h.now + cmp.Or(req.patience, maxParkedTime)
	h.run(req)
}

func (h *Host) run(req *Request) {
	r := h.route(req)
	if r == nil {
		req.Done(nil, ErrNoRange)
		return
	}
	l := r.leader
	switch {
	case l == nil && r.lead != 0 && !h.quiet(r.lead):
		req.Done(nil, &NotLeaderError{r.rangeID, r.lead})
	case !r.serving() || l.transferUntil != 0 || !h.quorumAlive(r.desc.Voters):
		req.round = 0 // A new term brings new floors, of which an old round has told nobody.
		h.park(r, req, &NotLeaderError{Range: r.rangeID})
	case !req.fits(r.desc):
		req.Done(nil, h.staleError(r, req.Version))
	case r.frozen || slices.ContainsFunc(req.Command.Keys, l.latched):
		h.park(r, req, ErrBusy)
	case req.round != 0 && req.round > l.resolved.Quorum().Confirmed(h.probe).Round:
		h.confirming.add(r)
		h.park(r, req, ErrBusy)
	default:
		h.evaluate(r, req)
	}
}

// route returns the replica that req names or, failing that, the leader that now
// has its keys and can say what became of the range.
func (h *Host) route(req *Request) *replica {
	r := h.replicas[req.Range]
	if (r == nil || r.desc == nil) && len(req.Command.Keys) > 0 {
		if r = h.holding(req.Command.Keys[0]); r != nil && req.Range != 0 && !r.serving() {
			return nil
		}
	}
	if r == nil || r.desc == nil || !r.member() {
		return nil
	}
	return r
}

func (req *Request) fits(desc *pb.Range) bool {
	sp := desc.Span()
	return (req.Range == 0 || req.Range == desc.Id) && (req.Version == 0 || req.Version == desc.Version) &&
		!slices.ContainsFunc(req.Command.Keys, func(key []byte) bool { return !sp.Contains(key) })
}

// staleError adds to r the ranges that may have split from it since version.
func (h *Host) staleError(r *replica, version uint64) *StaleError {
	e := &StaleError{Ranges: []*pb.Range{r.desc}}
	for len(r.desc.End) > 0 && len(e.Ranges) < maxRangesInError {
		if r = h.holding(r.desc.End); r == nil || !r.serving() || r.desc.Version <= version {
			break
		}
		e.Ranges = append(e.Ranges, r.desc)
	}
	return e
}

// park keeps req for another try, or refuses it if it has waited long enough.
func (h *Host) park(r *replica, req *Request, refusal error) {
	if h.now >= req.deadline || len(r.parked) >= h.limits.WaitingRequests {
		req.Done(nil, refusal)
		return
	}
	r.parked = append(r.parked, req)
	h.waiting.add(r)
}

func (h *Host) retryParked(r *replica) {
	parked := r.parked
	r.parked = nil
	for _, req := range parked {
		h.run(req)
	}
}

func (h *Host) evaluate(r *replica, req *Request) {
	l := r.leader
	h.view = txn.Range{
		Span: r.desc.Span(), Table: r.table, Applier: &h.applier, Leeway: &h.leeway,
		Fence: h.stamp, Confirmed: l.resolved.Quorum().Confirmed(h.probe).Fence,
		Resolved: h.resolver.Resolved(&l.resolved), Horizon: h.horizon, Now: h.now,
	}
	out := req.Command.Eval(&h.view)
	if req.round == 0 {
		l.load.add(req.Command.Keys)
	}
	switch {
	case errors.Is(out.Err, txn.ErrForgotten):
		req.Done(nil, out.Err)
	case out.Err != nil:
		h.env.Fatal(out.Err)
	case out.Effects != nil:
		h.proposeEffects(r, req, out)
	case !out.Certain && req.round == 0:
		req.round, h.roundWanted = h.probe.Round+1, true
		for _, id := range r.desc.Voters {
			if id != r.id {
				h.peerOf(id).urgent = true
			}
		}
		h.confirming.add(r)
		h.park(r, req, ErrBusy)
	case out.Read != nil:
		h.startRead(req, out)
	default:
		req.Done(out.Reply, nil)
	}
}

func (l *leadership) latched(key []byte) bool {
	return len(l.latches) > 0 && l.latches[xxhash.Sum64(key)]
}

func (h *Host) proposeEffects(r *replica, req *Request, out txn.Outcome) {
	l, writes := r.leader, out.Effects.Writes
	if len(req.Command.Keys) == 0 && slices.ContainsFunc(writes, func(w txn.Write) bool { return l.latched(w.Key) }) {
		h.park(r, req, ErrBusy)
		return
	}
	if h.holdBulk(req, out.Effects) {
		return
	}
	// Raft copies the entry, so the buffer can be used again.
	h.scratch = out.Effects.Append(append(h.scratch[:0], entryEffects))
	if !h.propose(r, r.raft.Propose(h.scratch), req) {
		h.park(r, req, ErrBusy)
		return
	}
	if l.latches == nil {
		l.latches = map[uint64]bool{}
	}
	for _, w := range writes {
		l.latches[xxhash.Sum64(w.Key)] = true
	}
	req.outcome, req.leader = out, l
}

func (req *Request) settle(h *Host, f fate) {
	out := req.outcome
	for _, w := range out.Effects.Writes {
		delete(req.leader.latches, xxhash.Sum64(w.Key))
	}
	req.outcome, req.leader = txn.Outcome{}, nil
	switch {
	case f == unknown:
		req.Done(nil, ErrUnknown)
	case f == took && !out.Again:
		req.Done(out.Reply, nil)
	default:
		// It waits for the end of the drain, since more entries may be committed.
		h.retries = append(h.retries, req)
	}
}
