package timeline

import (
	"cmp"
	"slices"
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

// FilledUntil returns a timestamp above all the commits that came with a backup or a log, or 0 if none did.
func (l Lineage) FilledUntil() (ts timestamp.TS) {
	for _, a := range l.GetAncestors() {
		if !a.Copied {
			ts = max(ts, secondOf(a.NextTimeline).Add(time.Second))
		}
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

// MayHaveMerged returns a timestamp up to which the cluster may have only the last of an id's commits, or 0. A backup has one commit
// of each id, and that of a restored cluster has the last.
func (l Lineage) MayHaveMerged() timestamp.TS {
	filled := 0
	for _, a := range l.GetAncestors() {
		if a.BackupTs != 0 {
			filled++
		}
	}
	if filled < 2 {
		return 0
	}
	return l.Backup()
}

// unrecordedFill returns the end of the last restore or promotion by a release that kept no ids, or 0. Such a release
// recorded neither that loss nor its backup's timestamp, so the time is read off the id of the timeline that it began.
func (l Lineage) unrecordedFill() timestamp.TS {
	for _, a := range slices.Backward(l.GetAncestors()) {
		if a.BackupTs == 0 && !a.Copied {
			return secondOf(a.NextTimeline).Add(time.Second)
		}
	}
	return 0
}

// secondOf returns the start of the second in which a timeline began.
func secondOf(timeline uint64) timestamp.TS {
	return timestamp.TS(0).Add(time.Duration(timeline>>32) * time.Second)
}

// OutcomesUnknown returns a timestamp such that a transaction which began up to it may have committed without a record, or 0.
func (l Lineage) OutcomesUnknown() timestamp.TS {
	return max(timestamp.TS(l.GetForgotten().GetOutcomesUntil()), l.unrecordedFill())
}

// HasChangesOf reports whether the cluster is sure to have all the changes of a period that LostIDs has returned.
func (l Lineage) HasChangesOf(p *pb.Period) bool {
	return timestamp.TS(p.From) >= max(l.Backup(), l.unrecordedFill())
}

// Forget returns the lineage of a cluster that has forgotten some more, as of now.
func (l Lineage) Forget(more *pb.Forgotten, now timestamp.TS) Lineage {
	if more == nil {
		return l
	}
	next, before := l.clone(), l.GetForgotten()
	next.Forgotten = &pb.Forgotten{
		OutcomesUntil: max(before.GetOutcomesUntil(), more.OutcomesUntil), Ids: l.stillOwed(before.GetIds(), 0, now).With(more.Ids),
		WritesUntil: max(before.GetWritesUntil(), more.WritesUntil), RetentionMs: cmp.Or(more.RetentionMs, before.GetRetentionMs()),
		GivenUpUntil: max(before.GetGivenUpUntil(), more.GivenUpUntil),
	}
	return next
}

// LostIDs returns the period of the commits whose ids are still owed, and may be missing, or nil.
func (l Lineage) LostIDs(horizon, now timestamp.TS) *pb.Period {
	lost := l.stillOwed(l.GetForgotten().GetIds(), horizon, now)
	if filled := uint64(l.unrecordedFill()); filled > l.GetForgotten().GetGivenUpUntil() {
		return lost.With(l.stillOwed(&pb.Period{Until: filled}, horizon, now))
	}
	return lost
}

// stillOwed returns the part of a period whose ids have not expired, or nil.
// The horizon of a restored cluster begins at its backup, and has passed no id until it moves from there.
func (l Lineage) stillOwed(ids *pb.Period, horizon, now timestamp.TS) *pb.Period {
	f := l.GetForgotten()
	owed := &pb.Period{From: ids.GetFrom(), Until: ids.GetUntil()}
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
	next.Forgotten = cmp.Or(next.Forgotten, &pb.Forgotten{})
	next.Forgotten.Ids, next.Forgotten.GivenUpUntil = nil, uint64(l.unrecordedFill())
	return next
}
