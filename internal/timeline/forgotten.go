package timeline

import (
	"cmp"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Backup returns the timestamp of the last backup that the cluster, or an ancestor, was filled from, or 0. It has no earlier history.
func (l Lineage) Backup() (ts timestamp.TS) {
	for _, a := range l.GetAncestors() {
		ts = max(ts, timestamp.TS(a.BackupTs))
	}
	return ts
}

// MayHaveExpired returns a timestamp up to which the cluster may have commits of ids that an ancestor's horizon had passed, or 0.
func (l Lineage) MayHaveExpired() timestamp.TS {
	if l.Backup() == 0 {
		return 0
	}
	return timestamp.TS(l.GetForgotten().GetOutcomesUntil())
}

// Forget returns the lineage of a cluster that has forgotten some more, as of now.
func (l Lineage) Forget(more *pb.Forgotten, now timestamp.TS) Lineage {
	if more == nil {
		return l
	}
	next, before := l.clone(), l.GetForgotten()
	next.Forgotten = &pb.Forgotten{
		OutcomesUntil: max(before.GetOutcomesUntil(), more.OutcomesUntil), Ids: l.LostIDs(0, now).With(more.Ids),
		WritesUntil: max(before.GetWritesUntil(), more.WritesUntil), RetentionMs: cmp.Or(more.RetentionMs, before.GetRetentionMs()),
	}
	return next
}

// LostIDs returns the period of the commits whose ids are still owed, and may be missing, or nil.
// The horizon of a restored cluster begins at its backup, and has passed no id until it moves from there.
func (l Lineage) LostIDs(horizon, now timestamp.TS) *pb.Period {
	f := l.GetForgotten()
	owed := &pb.Period{From: f.GetIds().GetFrom(), Until: f.GetIds().GetUntil()}
	if f.GetRetentionMs() > 0 {
		owed.From = max(owed.From, uint64(now.Add(-time.Duration(f.RetentionMs)*time.Millisecond)))
	}
	if horizon > l.Backup() {
		owed.From = max(owed.From, uint64(horizon))
	}
	if owed.Empty() {
		return nil
	}
	return owed
}

// GiveUpIDs returns the lineage of a cluster that no longer owes the ids that it has lost.
func (l Lineage) GiveUpIDs() Lineage {
	next := l.clone()
	if next.Forgotten != nil {
		next.Forgotten.Ids = nil
	}
	return next
}
