package decisions

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file has the changes to the oracle's record, and what follows from that. A new segment gets the id that the caller has drawn.

const (
	// DefaultMaxBytes is the size of a copy from which new transactions are not logged. At 250,000 a second, that is
	// about 40 s of them. A copy is usually a tenth of that, but nothing settles while a range has no quorum.
	DefaultMaxBytes = 512 << 20
	// Transactions that began before the log was switched on have so long to be stamped. Later they are dropped once.
	switchGrace = time.Second
	// Unless an operator has chosen its mode, the log is on from autoOnStores, and off again below autoOffStores.
	// Among so many, some store on shared machines is nearly always late. See journal/the-logs-default.md.
	autoOnStores, autoOffStores = 32, 24
)

// AutoMode returns the mode that the log should have among so many stores.
func AutoMode(r *pb.OracleRecord, stores int) pb.DecisionLog_Mode {
	switch mode := r.DecisionLog.GetMode(); {
	case r.DecisionLogChosen:
		return mode
	case r.Lineage.GetFilling():
	case stores >= autoOnStores, stores >= autoOffStores && mode != pb.DecisionLog_MODE_OFF:
		return pb.DecisionLog_MODE_ON
	}
	return pb.DecisionLog_MODE_OFF
}

// Switch sets the mode. Any node may do so.
func Switch(r *pb.OracleRecord, mode pb.DecisionLog_Mode, id uint64) {
	was := r.DecisionLog.GetMode()
	if mode == was {
		return
	}
	if was == pb.DecisionLog_MODE_OFF {
		resume(r, id)
	} else if mode == pb.DecisionLog_MODE_OFF && logsNew(r) {
		suspend(r)
	}
	r.DecisionLog.Mode = mode
	r.DecisionLog.Revision++
}

// Suspended reports whether the log is switched on, but too large to take new transactions.
func Suspended(l *pb.DecisionLog) bool {
	return l.GetMode() != pb.DecisionLog_MODE_OFF && l.LoggedUntil != 0
}

func logsNew(r *pb.OracleRecord) bool { return r.DecisionLog != nil && r.DecisionLog.LoggedUntil == 0 }

func suspend(r *pb.OracleRecord) {
	r.DecisionLog.LoggedUntil = r.Mark
	r.DecisionLog.Revision++
}

func resume(r *pb.OracleRecord, id uint64) {
	r.DecisionLog = &pb.DecisionLog{Revision: r.DecisionLog.GetRevision() + 1, Mode: r.DecisionLog.GetMode(), LoggedFrom: r.Mark}
	if own(r, r.Epoch) == nil {
		r.Segments = append(r.Segments, &pb.LogSegment{Id: id, Epoch: r.Epoch, After: r.Mark})
	}
}

// own returns an epoch's segment, or nil.
func own(r *pb.OracleRecord, epoch uint64) *pb.LogSegment {
	if i := slices.IndexFunc(r.Segments, func(s *pb.LogSegment) bool { return s.Epoch == epoch }); i >= 0 {
		return r.Segments[i]
	}
	return nil
}

// Claim follows the claim of the record's epoch, whose timestamps are above floor.
func Claim(r *pb.OracleRecord, floor timestamp.TS, id uint64) {
	for _, s := range r.Segments {
		if s.Limit == 0 {
			s.Limit = uint64(floor)
		}
	}
	if logsNew(r) || r.DecisionLog.GetLoggedUntil() > uint64(floor) {
		r.Segments = append(r.Segments, &pb.LogSegment{Id: id, Epoch: r.Epoch, After: uint64(floor)})
	}
}

// Tend goes with each new mark. It drops the segments that are settled, and keeps the size of a copy within bounds.
// Such a segment need not have ended, since a part that it could have stamped would still hold its range below the limit.
func Tend(r *pb.OracleRecord, bytes, maxBytes int, id uint64) {
	settled := timeline.Chain(r.Timelines).Settled()
	r.Segments = slices.DeleteFunc(r.Segments, func(s *pb.LogSegment) bool { return s.Limit != 0 && timestamp.TS(s.Limit) <= settled })
	if logsNew(r) && bytes > maxBytes {
		suspend(r)
	} else if Suspended(r.DecisionLog) && bytes < maxBytes/2 {
		resume(r, id)
	}
}

// hardLimit is the size from which logged transactions are dropped. It lies above maxBytes, since the stores go on logging for a second.
func hardLimit(maxBytes int) int { return maxBytes + max(maxBytes/4, 1<<20) }

// TermsOf returns those of an epoch that has come as far as now.
func TermsOf(r *pb.OracleRecord, epoch uint64, now timestamp.TS, bytes, maxBytes int) sequence.Terms {
	timelines, s := timeline.Chain(r.Timelines), own(r, epoch)
	return sequence.Terms{
		Timeline: timelines.Current(),
		Logs:     s != nil && bytes < hardLimit(maxBytes),
		Floor:    max(timestamp.TS(s.GetAfter()), max(timelines.First(), 1)-1),
		// A restore loads versions that have neither a stamp nor a guard.
		Complete: logsNew(r) && now > timestamp.TS(r.DecisionLog.LoggedFrom).Add(switchGrace) && !r.Lineage.GetFilling(),
	}
}

// An Inquest is what a new oracle has learned of the earlier segments.
type Inquest struct {
	Epoch uint64
	// Nodes counts all control nodes. Witnesses has an entry for each that has shut out the earlier epochs, and whose
	// entries the oracle has taken, itself included. That is the first epoch whose acknowledgements the node cannot have lost.
	Nodes     int
	Witnesses []uint64
	// Heads are the oracle's.
	Heads Heads
}

// Findings are what an inquest shows of the earlier segments.
type Findings struct {
	// Ends are those of the open segments whose every durable batch the oracle has.
	Ends Heads
	// Open says that it must hear another node before it can answer for some segment.
	Open bool
	// Unvouched says that one of the ends rests on nodes of which most have restarted. It is right unless two disks are lost.
	Unvouched bool
	// Lost says that no node has all of a segment that has ended.
	Lost bool
}

// Findings returns what can be concluded so far.
func (q Inquest) Findings(r *pb.OracleRecord) Findings {
	f, all := Findings{Ends: Heads{}}, len(q.Witnesses) == q.Nodes
	for _, s := range r.Segments {
		whole := 0
		for _, from := range q.Witnesses {
			if from <= s.Epoch {
				whole++
			}
		}
		switch vouched := 2*whole > q.Nodes; {
		case s.Epoch >= q.Epoch, s.Ended && q.Heads[s.Id] >= s.Last:
		case s.Ended && all:
			f.Lost = true
		case !s.Ended && (vouched || all): // A durable batch is on two disks. With all nodes heard, one old disk cannot hide it.
			f.Ends[s.Id], f.Unvouched = q.Heads[s.Id], f.Unvouched || !vouched
		default:
			f.Open = true
		}
	}
	return f
}

// Awaited returns the addresses of the control nodes without which the oracle cannot answer for an earlier segment.
func Awaited(r *pb.OracleRecord) []string {
	if r.LogAwaitsIn != r.Epoch {
		return nil
	}
	return r.LogAwaits
}

// End records the ends of segments, once most nodes have synced them.
func End(r *pb.OracleRecord, ends Heads) {
	for _, s := range r.Segments {
		if last, found := ends[s.Id]; found && !s.Ended {
			s.Ended, s.Last = true, last
		}
	}
}

// Synced returns how far most of some nodes have synced a segment.
func Synced(nodes []Heads, segment uint64) uint64 {
	heads := make([]uint64, 0, 3)
	for _, h := range nodes {
		heads = append(heads, h[segment])
	}
	slices.Sort(heads)
	return heads[(len(heads)-1)/2]
}
