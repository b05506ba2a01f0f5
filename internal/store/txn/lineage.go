package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Under returns the command for a cluster with that lineage, in which the lack of a record may prove nothing.
func (c Command) Under(l timeline.Lineage) Command {
	until, eval := timestamp.TS(l.GetForgotten().GetOutcomesUntil()), c.Eval
	if until == 0 {
		return c
	}
	probes := c.Kind == Locks && c.Start == sequence.ProbeStart
	c.Eval = func(r *Range) Outcome {
		r.forgotten = until
		out := eval(r)
		if r.forgotten = 0; probes {
			r.correctProbe(out, l)
		}
		return out
	}
	return c
}

// forgot reports whether the transaction that began at start may have committed without a record here.
func (r *Range) forgot(start timestamp.TS) bool { return start <= max(r.Horizon, r.forgotten) }

// correctProbe changes the answer to the question for an id's first commit, if a restore or a recovery has made it untrue.
func (r *Range) correctProbe(out Outcome, l timeline.Lineage) {
	reply, answered := out.Reply.(*kvrpcpb.PrewriteResponse)
	if !answered {
		return
	}
	var doubt sequence.ForgottenError
	if len(reply.Errors) > 0 && reply.Errors[0].Conflict.GetConflictCommitTs() != 0 {
		found := reply.Errors[0].Conflict
		doubt.Commit = mvcc.CommitOf(timestamp.TS(found.ConflictCommitTs), timestamp.TS(found.ConflictTs), l.Backup())
		if found.ConflictCommitTs = uint64(doubt.Commit); found.ConflictCommitTs > l.Forgotten.WritesUntil {
			return
		}
	} else {
		lost := l.LostIDs(r.Horizon, r.Fence)
		if lost == nil {
			return
		}
		if doubt.Until = timestamp.TS(lost.Until); timestamp.TS(lost.From) >= l.Backup() {
			doubt.From = max(timestamp.TS(lost.From), 1)
		}
	}
	reply.Errors = []*kvrpcpb.KeyError{Abort("%v", &doubt)}
}
