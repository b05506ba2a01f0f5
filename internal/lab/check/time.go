package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// A sighting is a timestamp that a process knew of at some time on its clock.
type sighting struct {
	at time.Duration
	ts history.TS
}

// A ratchet answers what the highest timestamp known by a given time was.
type ratchet []sighting

func newRatchet(sightings []sighting) ratchet {
	slices.SortFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(sightings); i++ {
		sightings[i].ts = max(sightings[i].ts, sightings[i-1].ts)
	}
	return sightings
}

func (r ratchet) before(at time.Duration) history.TS {
	if i := sort.Search(len(r), func(i int) bool { return r[i].at >= at }); i > 0 {
		return r[i-1].ts
	}
	return 0
}

const (
	logicalBits = 18
	// With right clocks, a timestamp is at most maxLag before its call, and maxLead after its return.
	maxLag, maxLead = time.Second, 1100 * time.Millisecond
)

// timestampsRealTime is promise 11: a timestamp is above all that its process
// knew of before asking, and is handed out once. Checkpoints count as known.
// They carry order from one machine to another without any clock.
// Where the clocks were right, it is also close to their time.
func timestampsRealTime(w *world, r *Result) {
	issued := map[history.TS]bool{}
	for _, h := range w.histories {
		stamps := slices.Clone(h.Stamps)
		for _, t := range h.Txns {
			stamps = append(stamps, history.Stamp{Interval: t.Interval, TS: t.StartTS})
			if t.CommitTS == 0 {
				continue
			}
			stamps = append(stamps, history.Stamp{Interval: t.Interval, TS: t.CommitTS})
			if !r.expect(t.CommitTS > t.StartTS) {
				r.explain("%s: transaction %d was given the commit timestamp %d", h.Process, t.StartTS, t.CommitTS)
			}
		}
		var sightings []sighting
		for _, s := range stamps {
			sightings = append(sightings, sighting{s.Return, s.TS})
		}
		for _, c := range h.Conns {
			for _, e := range c.Events {
				if e.Type == history.Checkpoint && e.At != 0 {
					sightings = append(sightings, sighting{e.At, e.TS})
				}
			}
		}
		known := newRatchet(sightings)
		for _, s := range stamps {
			switch floor := known.before(s.Call); {
			case r.expect(s.TS > floor && !issued[s.TS]):
			case issued[s.TS]:
				r.explain("timestamp %d was handed out twice", s.TS)
			default:
				r.explain("%s asked at %.3fs, knowing of %d, and was given %d", h.Process, s.Call.Seconds(), floor, s.TS)
			}
			if issued[s.TS] = true; !h.Epoch.IsZero() {
				expectTimely(h, s, r)
			}
		}
		for _, c := range h.Conns {
			fresh := c.Accepted && c.Resume == 0 && c.Consumer == ""
			if floor := known.before(c.Call); fresh && !r.expect(c.From >= floor) {
				r.explain("%s/%s asked for a feed from now, knowing of %d, and got one from %d", h.Process, c.Lineage, floor, c.From)
			}
		}
	}
}

func expectTimely(h *history.History, s history.Stamp, r *Result) {
	at := time.UnixMilli(int64(s.TS >> logicalBits)).Sub(h.Epoch)
	if !r.expect(at >= s.Call-maxLag && at <= s.Return+maxLead) {
		r.explain("%s asked between %.3fs and %.3fs, and was given %d, which is at %.3fs", h.Process, s.Call.Seconds(), s.Return.Seconds(), s.TS, at.Seconds())
	}
}

// refusalNeverGaps is promise 9: the horizon never falls, rises only as far as
// it may, and binds every node from the moment it shows. A reader that it has
// overtaken goes on only without a gap.
func refusalNeverGaps(w *world, r *Result) {
	var highest history.TS
	for _, h := range w.histories {
		shown := horizonsShown(h)
		var sightings []sighting
		var partial []shownHorizon // Other keys may be held below these.
		for _, s := range shown {
			if s.of == nil || w.forced(h, s.Horizon, true) || !w.mayHoldOthers(*s.of) {
				sightings = append(sightings, sighting{s.Return, s.TS})
			} else {
				partial = append(partial, s)
			}
			highest = max(highest, s.TS)
			if why := w.horizonTooHigh(h, s); !r.expect(why == "") {
				r.explain("%s showed the horizon %d at %.3fs, %s", s.Node, s.TS, s.Return.Seconds(), why)
			}
		}
		known := newRatchet(sightings)
		floorOf := func(f history.Filter, at time.Duration) history.TS {
			floor := known.before(at)
			for _, s := range partial {
				if s.Return < at && includes(f, *s.of) {
					floor = max(floor, s.TS)
				}
			}
			return floor
		}
		for _, s := range h.Horizons {
			if floor := known.before(s.Call); !r.expect(s.TS >= floor) {
				r.explain("%s showed the horizon %d at %.3fs, after %d had shown", s.Node, s.TS, s.Call.Seconds(), floor)
			}
		}
		for _, a := range h.Audits {
			if floor := floorOf(a.Filter, a.Call); a.Horizon == 0 && !r.expect(a.From >= floor) {
				r.explain("an audit from %d was answered at %.3fs, below the horizon %d", a.From, a.Call.Seconds(), floor)
			}
		}
		for _, c := range w.conns {
			if c.history == h && c.Accepted && !r.expect(c.From >= floorOf(c.Filter, c.Call)) {
				r.explain("%s was served after the horizon %d had shown", c, floorOf(c.Filter, c.Call))
			}
		}
	}
	for _, c := range w.conns {
		if c.From >= highest {
			continue
		}
		got := c.received()
		for v := range w.versions.between(c.From, min(c.reached, highest), c.Filter) {
			if !r.expect(got[v.position]) {
				r.explain("%s has a gap at %s, at or below the last horizon %d", c, v.position, highest)
			}
		}
	}
}

// A shownHorizon is that of all keys, or else the highest among some that were refused.
type shownHorizon struct {
	history.Horizon
	of *history.Filter
}

// includes reports whether outer has every key of inner, but for their partitions.
func includes(outer, inner history.Filter) bool {
	if inner.Prefixes == [len(inner.Prefixes)]history.Key{} {
		return outer.Covers(inner.Span)
	}
	return !slices.ContainsFunc(inner.Prefixes[:], func(p history.Key) bool { return p != "" && !outer.Covers(history.Prefix(p)) })
}

// mayHoldOthers reports whether other keys may have a lower horizon than the highest among f, since a named consumer does not read all of f.
func (w *world) mayHoldOthers(f history.Filter) bool {
	return slices.ContainsFunc(w.conns, func(c *conn) bool {
		return c.Consumer != "" && !includes(c.Filter, f)
	})
}

// holds reports whether a consumer keeps the history of all keys of f. One that has never read keeps that of every key.
func (w *world) holds(consumer string, f *history.Filter) bool {
	return f == nil || !slices.ContainsFunc(w.conns, func(c *conn) bool { return c.Consumer == consumer && !includes(c.Filter, *f) })
}

// forced reports whether somebody may have forced the horizon as far as s shows it, or exactly there.
func (w *world) forced(h *history.History, s history.Horizon, exactly bool) bool {
	for _, other := range w.histories {
		for _, c := range other.Collections {
			if c.Force && !c.Refused && (c.Horizon == s.TS || c.Horizon > s.TS && !exactly) && (other != h || c.Call <= s.Return) {
				return true
			}
		}
	}
	return false
}

// horizonsShown lists every answer that proves how high a horizon was.
func horizonsShown(h *history.History) (shown []shownHorizon) {
	for _, s := range h.Horizons {
		shown = append(shown, shownHorizon{Horizon: s})
	}
	for _, c := range h.Collections {
		if c.OK {
			shown = append(shown, shownHorizon{Horizon: history.Horizon{Interval: c.Interval, Node: "a collection", TS: c.Horizon}})
		}
	}
	for _, c := range h.Conns {
		if c.Ending == history.TooOld {
			shown = append(shown, shownHorizon{history.Horizon{Interval: c.Interval, Node: c.Node, TS: c.Horizon}, &c.Filter})
		}
	}
	for _, a := range h.Audits {
		if a.Horizon != 0 {
			shown = append(shown, shownHorizon{history.Horizon{Interval: a.Interval, Node: "an audit", TS: a.Horizon}, &a.Filter})
		}
	}
	return shown
}

// horizonTooHigh says which limit an unforced horizon has passed, if any. Holds
// lapse only after days, which no run lasts.
func (w *world) horizonTooHigh(h *history.History, s shownHorizon) string {
	if w.forced(h, s.Horizon, false) {
		return ""
	}
	now := s.Now
	for i := 0; now == 0 && i < len(h.Horizons); i++ { // A later reading is no lower.
		if later := h.Horizons[i]; later.Call > s.Return {
			now = later.Now
		}
	}
	age := time.Duration(int64(now>>logicalBits)-int64(s.TS>>logicalBits)) * time.Millisecond
	if s.TS != 0 && now != 0 && age < h.Retention {
		return fmt.Sprintf("only %s before now with a retention of %s, and nobody forced it", age, h.Retention)
	}
	// A hold is sure to exist once confirmed, and is at most the highest tried.
	tried := map[string]history.TS{}
	for _, a := range h.Acks {
		if a.Call <= s.Return {
			tried[a.Consumer] = max(tried[a.Consumer], a.TS)
		}
	}
	for _, a := range h.Acks {
		if a.OK && a.Return < s.Call && s.TS > tried[a.Consumer] && w.holds(a.Consumer, s.of) {
			return fmt.Sprintf("past the hold of %s at %d, and nobody forced it", a.Consumer, tried[a.Consumer])
		}
	}
	return ""
}
