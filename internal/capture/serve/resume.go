package serve

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A resumePoint says how far a rolling snapshot has come, and what it sends next: either the rows of some
// spans, or the changes up to some timestamp. With the reader's checkpoint and last row, that is its exact position.
type resumePoint struct {
	ts timestamp.TS // The snapshot's.
	// The checkpoint was at since, and the changes up to until come next.
	since, until timestamp.TS
	left         span.Set     // The keys that have not been swept.
	next         span.Set     // Those of them whose rows come next, in key order.
	rows, bytes  uint64       // Sent so far.
	recovered    timestamp.TS // The lineage's, when the snapshot began.
}

// maxResumeBytes is more than the longest keys can make a resume point.
const maxResumeBytes = 64 << 10

var noKeys, _ = span.Union()

func (r *request) keysHash() uint64 { return xxhash.Sum64String(string(r.evidenceKeys())) }

func (p resumePoint) encode(r *request) string {
	return (&pb.FeedResume{
		Ts: uint64(p.ts), Since: uint64(p.since), Until: uint64(p.until), Keys: r.keysHash(),
		Left: pb.BoundsOf(shorten(p.left, r.Keys)), Next: pb.BoundsOf(shorten(p.next, r.Keys)), Rows: p.rows, Bytes: p.bytes,
		Recovered: uint64(p.recovered),
	}).Text()
}

// shorten returns a set that has the same of a feed's keys as left. If the bounds of left are long, as
// those of many long prefixes are, it joins the spans between which the feed has no keys.
func shorten(left, keys span.Set) span.Set {
	if len(slices.Concat(pb.BoundsOf(left)...)) <= backfill.MaxBoundBytes {
		return left
	}
	var joined []span.Span
	for _, sp := range left.Spans() {
		if n := len(joined); n > 0 && keys.Intersect(span.Span{Start: joined[n-1].End, End: sp.Start}).Empty() {
			joined[n-1].End = sp.End
		} else {
			joined = append(joined, sp)
		}
	}
	short, _ := span.Union(joined...)
	return short
}

var errDamagedResume = httpapi.BadRequest("snapshot_resume is not one that a capture node has handed out; give the last progress's resume, whole")

// resumePoint returns where r's rolling snapshot goes on. Anybody can make one up, so it has only r's own keys.
func (r *request) resumePoint() (resumePoint, error) {
	if r.snapshotResume == "" {
		return resumePoint{ts: r.From, since: r.From, until: r.From, left: r.Keys, next: noKeys}, nil
	}
	m := pb.ParseResume(r.snapshotResume)
	p := resumePoint{
		ts: timestamp.TS(m.GetTs()), since: timestamp.TS(m.GetSince()), until: timestamp.TS(m.GetUntil()), left: m.Unswept(r.snapshotAfter).Within(r.Keys), next: noKeys,
		rows: m.GetRows(), bytes: m.GetBytes(), recovered: timestamp.TS(m.GetRecovered()),
	}
	announced := m.GetNext()
	if p.since < p.until {
		announced = m.GetLeft()
	}
	switch {
	case m == nil || len(p.left.Spans()) > backfill.MaxOpenSpans+span.MaxPrefixes:
		return p, errDamagedResume
	case m.GetKeys() != r.keysHash() && !r.sink: // A sink goes on with fewer keys when a table is dropped.
		return p, httpapi.BadRequest("snapshot_resume is from a feed of other keys; finish that snapshot with its own keys, or begin a new one")
	case r.From < p.since || r.From > p.until:
		return p, httpapi.BadRequest("snapshot_resume goes with a checkpoint from %s to %s, but from is %s; "+
			"give the last progress and the last checkpoint that you received, or the feed's start if there was no checkpoint", p.since, p.until, r.From)
	case r.From < p.until && r.Until <= p.until && !r.sink: // The whole checkpoint must lie above the partial ones. A sink takes only the rows from this feed.
		return p, httpapi.BadRequest("snapshot_resume is amid the changes below %s, which bring rows with them; give an until of at least that", p.until+1)
	case len(r.snapshotAfter) > 0 && !pb.KeysBetween(announced).Contains(r.snapshotAfter):
		return p, httpapi.BadRequest("snapshot_after is not a row that followed this snapshot_resume; leave it out if none did")
	}
	return p, nil
}
