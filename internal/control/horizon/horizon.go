package horizon

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// MaxHolds, with the limit on names, keeps the record within one write of etcd.
const MaxHolds = 4096

// maxFamilyHolds may share the part of their name before a dot. One certificate
// can make any number of those, and must not take every place.
const maxFamilyHolds = MaxHolds / 8

// deletionCounters bounds what the record keeps of names that are gone. So many
// families get a count of their own, and all later ones share as many more.
const deletionCounters = 1024

// Grace is how long a hold that force has passed still counts. Its consumer may have read
// on, and be about to acknowledge that, which an hourly sink does only once an hour.
const Grace = 90 * time.Minute

// ErrTooManyHolds refuses a new consumer.
var ErrTooManyHolds = fmt.Errorf("there are %d named consumers already; delete one with `rangefeed consumer delete`", MaxHolds)

// A Policy says how long history is kept.
type Policy struct {
	Retention time.Duration
	// MaxHold is the age of its timestamp at which a hold lapses.
	MaxHold time.Duration
	// Leaps must be complete up to any timestamp that is given as now.
	Leaps Leaps
	// Founded is when the cluster began, or began to serve after a restore or a forced promotion. A hold from before that, such as one at 0, ages from there.
	Founded timestamp.TS
}

// A Moment is the cluster's progress. Resolved may be stale, but never ahead.
type Moment struct {
	Founded, Resolved, Now timestamp.TS
	// Others are the holds of a standby's parent.
	Others []horizons.Hold
}

// Expires returns when a hold at ts lapses.
func (p Policy) Expires(ts timestamp.TS) timestamp.TS {
	return p.Leaps.after(max(ts, p.Founded), p.MaxHold)
}

// lapses returns when a hold stops counting.
func (p Policy) lapses(r *pb.HorizonRecord, h *pb.Hold) timestamp.TS {
	at := p.Expires(timestamp.TS(max(h.HeldFrom(), h.Renewed)))
	if h.Passed != 0 && h.HeldFrom() < goneBelow(r, h.Keys) {
		return min(at, p.Leaps.after(timestamp.TS(h.Passed), Grace))
	}
	return at
}

// lowestHold returns the lowest hold that has not lapsed, or nil.
func (p Policy) lowestHold(r *pb.HorizonRecord, now timestamp.TS) (lowest *pb.Hold) {
	for _, h := range r.Holds {
		if p.lapses(r, h) >= now && (lowest == nil || h.HeldFrom() < lowest.HeldFrom()) {
			lowest = h
		}
	}
	return lowest
}

// Holds reports whether some consumer's hold has not lapsed. One that force has passed counts for its grace.
func (p Policy) Holds(r *pb.HorizonRecord, now timestamp.TS) bool { return p.lowestHold(r, now) != nil }

// LeapsMatterFrom returns the timestamp below which no leap bears on the age of history, or of a hold that has not lapsed.
func (p Policy) LeapsMatterFrom(r *pb.HorizonRecord, now timestamp.TS) timestamp.TS {
	if h := p.lowestHold(r, now); h != nil {
		return min(Of(r).Bottom(), timestamp.TS(h.HeldFrom()))
	}
	return Of(r).Bottom()
}

// Advance raises the horizon as far as the policy allows. It stays at 0 while all
// history is within the retention, so that a young cluster serves any resume point.
func (p Policy) Advance(r *pb.HorizonRecord, m Moment) {
	for _, h := range r.Holds {
		// The earliest start may have been abandoned, and must not take a later one's history with it.
		if h.RestartedLast <= h.Restarted {
			continue
		}
		if whole := wholeFrom(r, h.Keys); h.RestartedLast >= whole && (h.Restarted < whole || p.Expires(timestamp.TS(h.Restarted)) < m.Now) {
			h.Restarted = h.RestartedLast
		}
	}
	target := min(p.Leaps.before(m.Now, p.Retention), m.Resolved)
	holds := slices.Clone(m.Others)
	for _, h := range r.Holds {
		if from := timestamp.TS(h.HeldFrom()); from < target && p.lapses(r, h) >= m.Now {
			holds = append(holds, horizons.Hold{Keys: h.Keys.Set(), From: from})
		}
	}
	RaiseEach(r, horizons.Sparing(target, holds).Apply(func(to timestamp.TS) timestamp.TS {
		if to < m.Founded {
			return 0
		}
		return to
	}))
	// A hold that has lapsed and been passed is over for good, even if MaxHold is raised.
	for _, h := range r.Holds {
		if p.lapses(r, h) < m.Now && h.HeldFrom() < goneBelow(r, h.Keys) && (h.Passed == 0 || p.Leaps.after(timestamp.TS(h.Passed), Grace) > m.Now) {
			h.Passed = uint64(p.Leaps.before(m.Now, Grace))
		}
	}
}

// Permit returns why the retention or a hold forbids an operator's horizon.
func (p Policy) Permit(r *pb.HorizonRecord, to, now timestamp.TS) error {
	if to <= Of(r).Bottom() {
		return nil
	}
	if h := p.lowestHold(r, now); h != nil && uint64(to) > h.HeldFrom() {
		return fmt.Errorf("horizon %s is past the hold of consumer %q at %d; use force to leave that consumer behind", to, h.Name, h.HeldFrom())
	}
	if limit := p.Leaps.before(now, p.Retention); to > limit {
		return fmt.Errorf("horizon %s is within the retention of %s, which allows %s at most; use force to collect it all the same", to, p.Retention, limit)
	}
	return nil
}

// Raise sets every key's horizon to at least to. The caller has checked Permit on the
// same record, or is forcing.
func Raise(r *pb.HorizonRecord, to, resolved timestamp.TS) error {
	if uint64(to) > r.Horizon && to > resolved {
		return fmt.Errorf("horizon %s is past the resolved timestamp %s, which even force cannot override", to, resolved)
	}
	for _, h := range r.Holds {
		if gone := goneBelow(r, h.Keys); uint64(to) > max(gone, h.HeldFrom()) && (h.HeldFrom() >= gone || h.Passed == 0) {
			h.Passed = uint64(resolved)
		}
	}
	RaiseEach(r, horizons.Flat(to))
	return nil
}

// Ack creates or advances a hold, and returns where it now is. It returns false,
// and changes nothing, if that would be below the horizon.
//
// The first acknowledgement may lie below a provisional hold. Otherwise a look at
// the feed under a name would keep it from being given an earlier position.
func Ack(r *pb.HorizonRecord, name string, ts timestamp.TS) (at timestamp.TS, ok bool, err error) {
	return ack(r, name, ts, Find(r, name).GetKeys(), wholeFrom)
}

func ack(r *pb.HorizonRecord, name string, ts timestamp.TS, keys *pb.HeldKeys, horizonOf func(*pb.HorizonRecord, *pb.HeldKeys) uint64) (at timestamp.TS, ok bool, err error) {
	old := Find(r, name)
	if old.GetGroup() != nil && uint64(ts) > old.Ts {
		return 0, false, errAckOfGroup
	}
	partialThrough := old.GetPartialThrough()
	if uint64(ts) > partialThrough {
		partialThrough = 0
	}
	if old != nil && !old.Provisional {
		ts = max(ts, timestamp.TS(old.Ts))
	}
	h := &pb.Hold{Name: name, Ts: uint64(ts), Owner: old.GetOwner(), Place: old.GetPlace(), PartialThrough: partialThrough, SnapshotBegan: old.GetSnapshotBegan(), Keys: keys, Renewed: old.GetRenewed()}
	return placeFrom(r, h, horizonOf(r, keys))
}

// SetBack lowers a hold, for a sink whose destination has gone back. It leaves alone one that would then keep no history.
func (p Policy) SetBack(r *pb.HorizonRecord, name string, ts, now timestamp.TS) {
	r.SetBacks++
	if h := Find(r, name); h != nil && uint64(ts) < h.Ts && uint64(ts) >= wholeFrom(r, h.Keys) && p.Expires(ts) >= now {
		h.Ts, h.Restarted = uint64(ts), 0
	}
}

// Start notes that a feed begins at ts under a name, and returns as Ack does.
// Until the name is acknowledged it has a provisional hold at the earliest such
// point, so a reader that restarts before its first acknowledgement misses nothing.
//
// The name becomes the claim's owner's, unless that is 0, and is refused if it is another's.
// One that the horizon has passed stays there, so that a reader which has not finished
// its new snapshot is still refused. But history is held for it, from the earliest such
// start that can still be served, and from the latest once that has lapsed.
func Start(r *pb.HorizonRecord, name string, ts timestamp.TS, claim *pb.Claim) (at timestamp.TS, ok bool, err error) {
	h := Find(r, name)
	owner, keys := cmp.Or(claim.GetOwner(), h.GetOwner()), h.GetKeys()
	if err := h.Admit(owner); err != nil {
		return 0, false, err
	}
	if claim.GetOwner() != 0 {
		keys = keysAfter(r, h, claim.Keys, !claim.SomeKeys)
	}
	if h == nil || h.Provisional && uint64(ts) < h.Ts {
		return place(r, &pb.Hold{Name: name, Ts: uint64(ts), Provisional: true, Owner: owner, Place: h.GetPlace(), PartialThrough: h.GetPartialThrough(), SnapshotBegan: h.GetSnapshotBegan(), Keys: keys})
	}
	h.Owner, h.Keys = owner, keys
	if whole := wholeFrom(r, keys); h.Ts < goneBelow(r, keys) && uint64(ts) >= whole {
		if h.RestartedLast = max(h.RestartedLast, h.Restarted, uint64(ts)); h.Restarted < whole || uint64(ts) < h.Restarted {
			h.Restarted = uint64(ts)
		}
	}
	return timestamp.TS(h.Ts), true, nil
}

// Renew keeps a hold from ageing while its reader has been sent no change, from since up to a checkpoint. The hold stays where it is, since the
// reader may still be at work on its last change. Only the longest such stretch is left out, so a hold whose keys keep changing still lapses.
func (p Policy) Renew(r *pb.HorizonRecord, name string, since, checkpoint, now timestamp.TS) {
	const renewalsPerHold = 16 // Each is a durable write.
	h := Find(r, name)
	if h == nil || p.lapses(r, h) < now || h.HeldFrom() < goneBelow(r, h.Keys) {
		return
	}
	from := timestamp.TS(h.HeldFrom())
	if to := from.Add(checkpoint.Sub(max(since, from))); to.Sub(max(from, timestamp.TS(h.Renewed))) > p.MaxHold/renewalsPerHold {
		h.Renewed = uint64(to)
	}
}

// NotePartial records that a consumer's acknowledgements up to some timestamp, and all that it has made, may come without the rows of its snapshot.
func NotePartial(r *pb.HorizonRecord, name string, claim *pb.Claim) {
	if h := Find(r, name); h != nil && claim.GetPartialThrough() != 0 {
		h.PartialThrough, h.SnapshotBegan = max(h.PartialThrough, claim.PartialThrough), cmp.Or(claim.SnapshotBegan, h.SnapshotBegan)
		if !h.Provisional {
			h.PartialThrough = max(h.PartialThrough, h.Ts)
		}
	}
}

// NoteLoaded follows the acknowledgement of a checkpoint that came after the last row of a snapshot, which had given the name that mark.
// It says nothing of a later snapshot. Nor may the name resume beyond that checkpoint, where an earlier reader has left it.
func NoteLoaded(r *pb.HorizonRecord, name string, ts timestamp.TS, mark uint64) {
	if h := Find(r, name); h != nil && h.PartialThrough <= mark && h.Ts == uint64(ts) {
		h.PartialThrough = 0
	}
}

// LeaveBehind ends the grace of a hold that force has passed, because its consumer has come back with a position
// that is below the horizon too. One below the hold is not where that consumer has read to, and shows nothing.
func (p Policy) LeaveBehind(r *pb.HorizonRecord, name string, position, now timestamp.TS) {
	if h := Find(r, name); h != nil && h.HeldFrom() <= uint64(position) && uint64(position) < goneBelow(r, h.Keys) && p.lapses(r, h) > now {
		h.Passed = uint64(p.Leaps.before(now, Grace))
	}
}

// Find returns the hold with that name, or nil.
func Find(r *pb.HorizonRecord, name string) *pb.Hold {
	if i, found := search(r, name); found {
		return r.Holds[i]
	}
	return nil
}

func place(r *pb.HorizonRecord, h *pb.Hold) (at timestamp.TS, ok bool, err error) {
	return placeFrom(r, h, wholeFrom(r, h.Keys))
}

func placeFrom(r *pb.HorizonRecord, h *pb.Hold, horizon uint64) (at timestamp.TS, ok bool, err error) {
	if h.Ts < horizon {
		return 0, false, nil
	}
	if err := insert(r, h); err != nil {
		return 0, false, err
	}
	return timestamp.TS(h.Ts), true, nil
}

func insert(r *pb.HorizonRecord, h *pb.Hold) error {
	i, found := search(r, h.Name)
	switch {
	case found:
		h.Group = r.Holds[i].Group
		r.Holds[i] = h
	case len(r.Holds) >= MaxHolds:
		return ErrTooManyHolds
	case familySize(r, h.Name) >= maxFamilyHolds:
		return fmt.Errorf("%d consumers share the part of %q before its dot; delete one with `rangefeed consumer delete`", maxFamilyHolds, h.Name)
	default:
		r.Holds = slices.Insert(r.Holds, i, h)
	}
	return nil
}

// Deletions returns a count that rises whenever the name is deleted. It rises with the name's
// family too. Calls wait while it keeps moving, so one certificate should not move another's.
func Deletions(r *pb.HorizonRecord, name string) uint64 { return r.Deletions[counterOf(r, name)] }

// counterOf gives the same answer for good once the name has been deleted, since no count is ever removed.
func counterOf(r *pb.HorizonRecord, name string) uint32 {
	family, _, _ := strings.Cut(name, ".")
	own := crc32.ChecksumIEEE([]byte(family))
	if r.Deletions[own] > 0 || len(r.Deletions) < deletionCounters {
		return own
	}
	return own % deletionCounters
}

// CountDeletion raises the name's count of deletions.
func CountDeletion(r *pb.HorizonRecord, name string) {
	if r.Deletions == nil {
		r.Deletions = map[uint32]uint64{}
	}
	r.Deletions[counterOf(r, name)]++
}

// SkipLostDeletions follows a deletion in any timeline but the first. It raises the name's count past those
// that a restore may have lost, one of which a late request may name. The result is exact in a JSON number.
func SkipLostDeletions(r *pb.HorizonRecord, name string, timeline uint64) {
	const deletionsPerSecond = 1 << 16
	counter, began := counterOf(r, name), timeline>>32
	r.Deletions[counter] = max(r.Deletions[counter], began*deletionsPerSecond)
}

// Delete removes a hold, if it exists, and counts a deletion in any case. With it go some
// others of its family, and so of the same count, unless they have become a reader's.
func Delete(r *pb.HorizonRecord, name string, sinksOthers ...string) {
	CountDeletion(r, name)
	r.Holds = slices.DeleteFunc(r.Holds, func(h *pb.Hold) bool {
		goes := h.Name == name || slices.Contains(sinksOthers, h.Name) && h.Admit(pb.SinkOwner) == nil
		if goes {
			rememberDeleted(r, h.Name)
		}
		return goes
	})
}

// List returns the hold with that name, or with "" all, each with its expiry.
func (p Policy) List(r *pb.HorizonRecord, name string) []*pb.Hold {
	var holds []*pb.Hold
	for _, h := range r.Holds {
		if name == "" || h.Name == name {
			holds = append(holds, &pb.Hold{
				Name: h.Name, Ts: h.Ts, Provisional: h.Provisional, Owner: h.Owner, Restarted: h.Restarted,
				Expires: uint64(p.lapses(r, h)), PartialThrough: h.PartialThrough, SnapshotBegan: h.SnapshotBegan, Keys: h.Keys, Renewed: h.Renewed,
			})
		}
	}
	return holds
}

func search(r *pb.HorizonRecord, name string) (int, bool) {
	return slices.BinarySearchFunc(r.Holds, name, func(h *pb.Hold, name string) int { return cmp.Compare(h.Name, name) })
}

func familySize(r *pb.HorizonRecord, name string) int {
	family, _, _ := strings.Cut(name, ".")
	first, _ := search(r, family+".")
	end, _ := search(r, family+"/") // The character after the dot.
	return end - first
}
