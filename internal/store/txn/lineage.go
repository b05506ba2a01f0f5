package txn

import (
	"cmp"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Under returns the command for a cluster with that lineage, in which the lack of a record may prove nothing.
func (c Command) Under(l timeline.Lineage) Command {
	until, eval := l.OutcomesUnknown(), c.Eval
	if until == 0 {
		return c
	}
	probes := c.Kind == Locks && sequence.ProbeFirst <= c.Start && c.Start <= sequence.ProbeLast
	c.Eval = func(r *Range) Outcome {
		r.forgotten = until
		out := eval(r)
		if r.forgotten = 0; probes {
			return r.correctProbe(out, c.Start, l)
		}
		return out
	}
	return c
}

// forgot reports whether the transaction that began at start may have committed without a record here.
func (r *Range) forgot(start timestamp.TS) bool { return start <= max(r.Horizon, r.forgotten) }

// correctProbe changes the answer to the question for an id's commit, if a restore or a recovery has made it untrue.
func (r *Range) correctProbe(out Outcome, start timestamp.TS, l timeline.Lineage) Outcome {
	reply, answered := out.Reply.(*kvrpcpb.PrewriteResponse)
	if !answered {
		return out
	}
	var doubt sequence.ForgottenError
	if len(reply.Errors) > 0 && reply.Errors[0].Conflict.GetConflictCommitTs() != 0 {
		found := reply.Errors[0].Conflict
		v := mvcc.Version{Key: found.Key, TS: timestamp.TS(found.ConflictCommitTs), Start: timestamp.TS(found.ConflictTs)}
		if start != sequence.ProbeFirst {
			if lookup := r.passExpired(&v, l.MayHaveExpired()); lookup != nil {
				return Outcome{Lookup: lookup}
			}
		}
		doubt.Commit = mvcc.CommitOf(v.TS, v.Start, l.Backup())
		doubt.Ambiguous = start == sequence.ProbeLast && doubt.Commit <= l.MayHaveMerged()
		found.ConflictTs, found.ConflictCommitTs = uint64(v.Start), uint64(doubt.Commit)
		if !doubt.Ambiguous && found.ConflictCommitTs > l.GetForgotten().GetWritesUntil() {
			return out
		}
	} else {
		lost := l.LostIDs(r.Horizon, r.Fence)
		if lost == nil {
			return out
		}
		if doubt.Until = timestamp.TS(lost.Until); l.HasChangesOf(lost) {
			doubt.From = max(timestamp.TS(lost.From), 1)
		}
	}
	reply.Errors = []*kvrpcpb.KeyError{Abort("%v", &doubt)}
	return out
}

// passExpired moves v on to its key's next commit, for as long as there is one and v is at or below until. It returns any lookup that it needs first.
func (r *Range) passExpired(v *mvcc.Version, until timestamp.TS) *Lookup {
	for v.TS <= until {
		past := r.records([][]byte{v.Key}, v.TS+1)
		next := past.of(v.Key)
		if lookup := past.close(Outcome{}).Lookup; lookup != nil || next.firstCommit() == timestamp.Max {
			return lookup
		}
		v.TS, v.Start = next.firstCommit(), cmp.Or(next.winner.Start, past.start)
	}
	return nil
}
