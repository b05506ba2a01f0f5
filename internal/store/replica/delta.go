package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A follower that lacks entries which its leader no longer has is sent a snapshot. Versions are immutable, so that need
// not have those which the follower holds already. To tell them apart, each replica records the oldest timestamp that its
// latest entries have written. The follower asks for all versions from there on, adds them to its own, and replaces its locks.
//
// Whenever one of the rules here is not known to hold, it asks for the whole range. See journal/catching-up-by-versions.md.

// maxStretches bounds a replica's record. Once it has so many, the last one goes on growing.
const maxStretches = 4

// A stretch is the entries after one, up to the next stretch or else to the last that has been applied.
type stretch struct {
	after logstore.Position
	// floor is the oldest [mvcc.Version.Time] that they have written, or zero if they have removed a version.
	floor timestamp.TS
	bytes uint64
}

// beginStretch comes before an entry is applied. It forgets the stretches that every replica has.
func (r *replica) beginStretch() {
	r.stretches = slices.Delete(r.stretches, 0, r.sharedStretches())
	if len(r.stretches) < maxStretches {
		r.stretches = append(r.stretches, stretch{after: r.log.At(r.applied), floor: timestamp.Max})
	}
}

func (r *replica) sharedStretches() (n int) {
	for n+1 < len(r.stretches) && r.stretches[n+1].after.Index <= r.shared {
		n++
	}
	return n
}

// wrote takes what the entry that is being applied has written.
func (r *replica) wrote(floor timestamp.TS, bytes int) {
	s := &r.stretches[len(r.stretches)-1]
	s.floor, s.bytes = min(s.floor, floor), s.bytes+uint64(bytes)
}

// imageOf is [replica.image] with the stretches, if the cluster's version has them.
func (b *base) imageOf(r *replica) *pb.RangeImage {
	image := r.image()
	if image != nil && b.fifth() {
		for _, s := range r.stretches[r.sharedStretches():] {
			image.Stretches = append(image.Stretches, &pb.Stretch{Index: s.after.Index, Term: s.after.Term, Floor: uint64(s.floor), Bytes: s.bytes})
		}
	}
	return image
}

func stretchesOf(image *pb.RangeImage) (all []stretch) {
	for _, s := range image.Stretches {
		all = append(all, stretch{logstore.Position{Term: s.GetTerm(), Index: s.GetIndex()}, timestamp.TS(s.GetFloor()), s.GetBytes()})
	}
	return all
}

// A Delta is the part of a snapshot that a replica lacks. The zero value stands for the whole snapshot.
type Delta struct {
	// Floor is the oldest [mvcc.Version.Time] in it.
	Floor timestamp.TS
	// Bytes is about the size of its versions.
	Bytes uint64
	// after is an entry that the replica must have applied.
	after logstore.Position
}

// Whole reports whether the snapshot is to replace all of the replica.
func (d Delta) Whole() bool { return d.Floor == 0 }

// DeltaOf returns the part of a snapshot that this store should ask for. It changes nothing.
func (h *Host) DeltaOf(header *pb.SnapshotHeader) Delta {
	image := header.GetImage()
	r := h.replicas.byID[image.GetRange().GetId()]
	if r == nil || r.id != header.To || r.desc == nil {
		return Delta{}
	}
	d, found := Delta{Floor: timestamp.Max}, false
	for _, s := range slices.Backward(stretchesOf(image)) {
		d = Delta{min(d.Floor, s.floor), min(d.Bytes+s.bytes, image.Bytes), s.after}
		if found = r.hasCommitted(s.after); found {
			break
		}
	}
	// The sender may have collected a delete up to its horizon, and then nothing would hide the row that we have.
	collected := horizons.OfStore(header.Horizon, header.HistoryHorizon, header.Spared).Highest(image.Range.Span())
	if !found || d.Floor <= collected || !h.storage.hasRoomFor(d, header, r) {
		return Delta{}
	}
	return d
}

// hasCommitted reports whether r has applied an entry that is known to be committed, or could do so.
func (r *replica) hasCommitted(entry logstore.Position) bool {
	return r.applied >= entry.Index || r.log.At(entry.Index) == entry
}

// hasRoomFor reports false if the rules for whole snapshots should decide. A delta frees nothing, and a full store may need that.
func (st *storage) hasRoomFor(d Delta, header *pb.SnapshotHeader, r *replica) bool {
	if st.room.level >= engine.Full && (header.Need != pb.SnapshotHeader_NEED_QUORUM || header.Image.Bytes < r.table.Bytes) {
		return false
	}
	return d.Bytes <= st.room.space.For(DeltaNeed(header))
}

// DeltaNeed is [Host.SnapshotNeed] for a delta.
func DeltaNeed(header *pb.SnapshotHeader) engine.Need {
	if header.Need == pb.SnapshotHeader_NEED_QUORUM {
		return engine.Needed
	}
	return engine.Optional
}

// completes reports whether r has all of a snapshot that is not in d. Much may have happened since it asked for that.
func (sn *snapshots) completes(r *replica, d Delta, desc *pb.Range) bool {
	if r.desc == nil {
		return false
	}
	sn.driver.learnCommit(r, d.after.Index, d.after.Term)
	return !r.gone && r.applied >= d.after.Index && r.desc.Span().Covers(desc.Span())
}

// keepFrom gives a delta what goes with the versions that r keeps, and returns how far those may be ahead of its log.
// Each replica collects by itself, so its sender's size and debt would be wrong for them.
func (in *Incoming) keepFrom(r *replica) (replayTo uint64) {
	t, old, d, image := in.table, r.table, in.delta, in.header.Image
	t.Debt, t.LastWrite = old.Debt, max(t.LastWrite, old.LastWrite)
	t.Wrote(mvcc.Version{Kind: mvcc.Put, TS: d.Floor}, int(d.Bytes), t.LastWrite)
	const doubtfulShare = 8
	if span.CompareEnds(r.desc.End, image.Range.End) > 0 {
		t.Unmeasured = true
	} else {
		t.Bytes, t.Unmeasured = old.Bytes+d.Bytes, old.Unmeasured || r.applied > d.after.Index && d.Bytes > old.Bytes/doubtfulShare
	}
	if r.replayTo > r.log.Last() { // An earlier snapshot has brought them. Those of its own log are all behind this one.
		return r.replayTo
	}
	return 0
}
