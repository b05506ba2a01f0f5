package join

import (
	"sort"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// MaxLead is how far the position may be ahead of the frontier. Nothing settles while a range has no quorum,
// and whatever consumers take meanwhile may have to be counted again by the stores.
const MaxLead = 5 * time.Second

// One part in partsShare of the memory is for parts that have no decision.
const partsShare = 4

// A Frontier is what the stores have promised. None of its timestamps ever falls, and they may rise between two calls.
// The Core must have been told of all changes at or below a resolved timestamp, with Arrived. A method may see to that before it returns.
type Frontier interface {
	// Checkpoint returns the timestamp that all keys are resolved to.
	Checkpoint() timestamp.TS
	// Resolved returns the same for some keys.
	Resolved(span.Span) timestamp.TS
	// Unvouched returns the highest timestamp that any keys have been moved to by anything but their leader's resolved
	// timestamp. Such a move does not follow the changes above it, as guards require.
	Unvouched() timestamp.TS
}

// A Hold is what keeps the position from rising.
type Hold int

// The holds.
const (
	// HoldLog is the wait for the log's next batch.
	HoldLog Hold = iota
	// HoldPart is the wait for a part that has been stamped.
	HoldPart
	// HoldGuard is the wait for a range with two-phase locks.
	HoldGuard
	// HoldLead is MaxLead.
	HoldLead
	// HoldBlind is the wait for the frontier to pass something that the join has missed or forgotten.
	HoldBlind

	// Holds is their number.
	Holds
)

func (h Hold) String() string { return [...]string{"log", "part", "guard", "lead", "blind"}[h] }

// A Core is the join of one shard, in one timeline.
type Core struct {
	maxBytes int

	parts  parts
	guards guards
	ledger ledger

	// head is where the log has been read to. ready has the changes up to there that are still to be joined.
	head       timestamp.TS
	ready      []stretch
	readyBytes int

	// The position stands still until the frontier is at blindTo.
	blindTo            timestamp.TS
	frontier, position timestamp.TS
	// checkpoint is the last position whose changes were handed out, and shadowed the last whose changes were not.
	checkpoint, shadowed timestamp.TS
	counts               Counts
}

// A stretch is the shard's changes in one batch of the log, in order.
type stretch struct {
	fence   timestamp.TS
	changes change.Block
	holes   []hole
	taken   int // The bytes of changes that have been joined.
	bytes   int
}

// A hole is a part that had not come by the time of its decision.
type hole struct {
	commit timestamp.TS
	part   sequence.Serial
}

const holeBytes, stretchBytes = 32, 80

// Counts are totals since the Core began.
type Counts struct {
	// Decisions counts the stamps read, and LateParts the parts that came after theirs, or never.
	Decisions, LateParts uint64
	// Joined counts the changes that the join had before the frontier passed them. Each is compared.
	Joined uint64
	// Shed counts the times that something was given up for want of memory. A part counts only once it is stamped, since most that wait so long never are.
	Shed uint64
}

// New returns a Core that holds about maxBytes at most.
func New(maxBytes int) *Core { return &Core{maxBytes: maxBytes, parts: newParts()} }

// Counts returns the Core's totals.
func (c *Core) Counts() Counts { return c.counts }

// Bytes returns about how much memory the Core holds.
func (c *Core) Bytes() int { return c.parts.bytes() + c.decidedBytes() }

func (c *Core) decidedBytes() int { return c.readyBytes + c.ledger.bytes() + c.guards.bytes }

func (c *Core) full() bool { return c.decidedBytes() > c.maxBytes-c.maxBytes/partsShare }

func (c *Core) blind(to timestamp.TS) { c.blindTo = max(c.blindTo, to) }

// Parts takes over a frame of parts.
func (c *Core) Parts(f *Frame) {
	c.parts.add(f, max(c.head, c.frontier))
	// A writer that leaves a part out has the others dropped, and drops are not logged.
	c.parts.keepWithin(c.maxBytes / partsShare)
}

// Batch takes a batch of the log, which it does not keep. Batches may be missing or repeated.
func (c *Core) Batch(b *sequence.Batch) {
	if b.Fence <= c.head {
		return
	}
	// What was not heard may have had guards.
	if b.After != c.head {
		c.blind(max(b.After, c.head).Add(sequence.MaxGuardLife))
	}
	if !b.Complete {
		c.blind(b.Fence.Add(sequence.MaxGuardLife))
	}
	for _, g := range b.Guards {
		c.guards.add(g, b.Fence)
	}
	c.gather(b)
	c.head = b.Fence
	c.shed()
}

// gather gives each part that a batch stamps its timestamp and its place.
func (c *Core) gather(b *sequence.Batch) {
	s := stretch{fence: b.Fence}
	if n := len(c.ready); n > 0 {
		s.changes = make(change.Block, 0, len(c.ready[n-1].changes))
	}
	needless := max(c.frontier, c.blindTo)
	for commit, serials := range b.Stamps() {
		c.counts.Decisions++
		for _, part := range serials {
			switch changes, found := c.parts.take(part); {
			case commit <= needless:
			case found:
				s.changes = append(s.changes, changes.Stamp(commit)...)
			default:
				if c.parts.wasShed(part) {
					c.counts.Shed++
				} else {
					c.counts.LateParts++
				}
				s.holes = append(s.holes, hole{commit, part})
			}
		}
	}
	if len(s.changes) > 0 || len(s.holes) > 0 {
		s.bytes = stretchBytes + cap(s.changes) + cap(s.holes)*holeBytes
		c.ready, c.readyBytes = append(c.ready, s), c.readyBytes+s.bytes
	}
}

// shed keeps within the memory. What has been joined must stay until it is compared.
func (c *Core) shed() {
	for c.full() && len(c.ready) > 0 {
		c.blind(c.ready[0].fence)
		c.dropStretch()
		c.counts.Shed++
	}
	if c.full() && len(c.guards.heap) > 0 {
		c.blind(c.head.Add(sequence.MaxGuardLife))
		c.guards = guards{}
		c.counts.Shed++
	}
}

func (c *Core) dropStretch() {
	c.readyBytes -= c.ready[0].bytes
	c.ready[0] = stretch{}
	c.ready = c.ready[1:]
}

// Arrived takes changes from a store, after they have been delivered and before the frontier
// moves for what follows them. After an error, which is a *Difference, the Core must not be used.
func (c *Core) Arrived(changes change.Block) error {
	followed := c.head.Add(MaxLead)
	for r := range changes.Records() {
		switch ts := r.TS(); {
		case ts <= c.frontier:
		case ts <= c.position:
			if !c.ledger.confirm(r) {
				return &Difference{TS: ts, Key: r.Position().Key, Frontier: c.frontier, Position: c.position}
			}
		case ts <= c.blindTo:
		case ts > followed || c.full():
			c.blind(ts) // The join could not compare it.
		default:
			c.ledger.arrive(r)
		}
	}
	return nil
}

// A Step is the outcome of Advance.
type Step struct {
	// Position is how far the join has come. It may be below the frontier.
	Position timestamp.TS
	// Checkpoint may be announced once Changes have been delivered. It is Position, but does not move in shadow.
	Checkpoint timestamp.TS
	// Changes are in order of their timestamps. They leave out those that have arrived from the stores.
	Changes change.Block
	// Frontier is the stores' checkpoint, and Head is where the log has been read to.
	Frontier, Head timestamp.TS
	Hold           Hold
}

// Advance moves the position as far as it can go. In shadow it hands out no changes, and only compares them.
// After an error, which is a *Difference, the Core must not be used.
func (c *Core) Advance(f Frontier, shadow bool) (Step, error) {
	if c.frontier = f.Checkpoint(); !shadow {
		c.blind(c.shadowed)
	}
	if ts, unconfirmed := c.ledger.close(c.frontier); unconfirmed {
		return Step{}, &Difference{TS: ts, Frontier: c.frontier, Position: c.position}
	}
	c.parts.expire(max(c.head, c.frontier))
	c.guards.expire(c.frontier)
	for len(c.ready) > 0 && c.ready[0].fence <= max(c.frontier, c.blindTo) {
		c.dropStretch()
	}

	limit, hold := c.limit(f)
	step := Step{Frontier: c.frontier, Head: c.head, Hold: hold}
	if limit > max(c.position, c.frontier) {
		out, reached := &step.Changes, &c.checkpoint
		if shadow {
			out, reached = nil, &c.shadowed
		}
		if lacking, lacks := c.join(limit, out); lacks {
			limit, step.Hold = lacking-1, HoldPart
		}
		if limit > max(c.position, c.frontier) {
			c.position, *reached = limit, limit
		}
	}
	step.Position, step.Checkpoint = c.position, c.checkpoint
	return step, nil
}

// limit returns the timestamp up to which each commit is either in the log that has been read, or has arrived.
func (c *Core) limit(f Frontier) (timestamp.TS, Hold) {
	if c.frontier < c.blindTo {
		return 0, HoldBlind
	}
	limit, hold := c.head, HoldLog
	if most := c.frontier.Add(MaxLead); most < limit {
		limit, hold = most, HoldLead
	}
	if guarded := c.guards.limit(limit, f); guarded < limit {
		limit, hold = guarded, HoldGuard
	}
	// This comes last, so that it covers all that the frontier has just said.
	if c.blind(f.Unvouched().Add(sequence.MaxGuardLife)); c.frontier < c.blindTo {
		return 0, HoldBlind
	}
	return limit, hold
}

// join appends the changes at or below limit to out, unless that is nil. It stops short of the first transaction that lacks a part.
func (c *Core) join(limit timestamp.TS, out *change.Block) (lacking timestamp.TS, lacks bool) {
	for len(c.ready) > 0 {
		s := &c.ready[0]
		for len(s.holes) > 0 && s.holes[0].commit <= limit {
			// The holes of one transaction are filled together, or not at all.
			commit := s.holes[0].commit
			own := s.holes[:sort.Search(len(s.holes), func(i int) bool { return s.holes[i].commit > commit })]
			c.joinUpTo(s, commit-1, out)
			if commit > c.frontier && !c.fill(own, out) {
				return commit, true
			}
			s.holes = s.holes[len(own):]
		}
		if c.joinUpTo(s, limit, out); s.fence > limit {
			break
		}
		c.dropStretch()
	}
	return 0, false
}

func (c *Core) fill(holes []hole, out *change.Block) bool {
	for _, h := range holes {
		if !c.parts.has(h.part) {
			return false
		}
	}
	for _, h := range holes {
		changes, _ := c.parts.take(h.part)
		for r := range changes.Stamp(h.commit).Records() {
			c.joinRecord(r, out)
		}
	}
	return true
}

func (c *Core) joinUpTo(s *stretch, limit timestamp.TS, out *change.Block) {
	for r := range s.changes[s.taken:].Records() {
		if r.TS() > limit {
			return
		}
		if out != nil && *out == nil {
			*out = make(change.Block, 0, len(s.changes)-s.taken)
		}
		if s.taken += r.Size(); r.TS() > c.frontier {
			c.joinRecord(r, out)
		}
	}
}

func (c *Core) joinRecord(r change.Record, out *change.Block) {
	c.counts.Joined++
	if arrived := c.ledger.join(r); !arrived && out != nil {
		*out = out.AppendRecord(r)
	}
}
