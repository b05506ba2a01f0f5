// Package horizons gives each key the timestamp from which its history is kept.
//
// Control never lowers a key's horizon. So of two maps that it has published, in any order, [Map.Max] is the later one.
// journal/a-horizon-for-each-span.md says who must use the highest horizon, and who the lowest.
package horizons

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Map is never changed once it is made. The zero Map keeps all history.
type Map struct {
	top   timestamp.TS
	steps []*pb.Spared_Step
}

// Flat gives all keys one horizon.
func Flat(horizon timestamp.TS) Map { return Map{top: horizon} }

// Of undoes [Map.Encode]. It shares spared, which may be nil.
func Of(horizon uint64, spared *pb.Spared) Map { return Map{timestamp.TS(horizon), spared.GetSteps()} }

// Encode returns the highest horizon, and the keys that have a lower one, or nil if there are none.
// The list stays the same while only the highest rises.
func (m Map) Encode() (horizon uint64, spared *pb.Spared) {
	if len(m.steps) > 0 {
		spared = &pb.Spared{Steps: m.steps}
	}
	return uint64(m.top), spared
}

// OfStore undoes [Map.EncodeBeside].
func OfStore(horizon uint64, history *uint64, spared *pb.Spared) Map {
	return Of(*cmp.Or(history, &horizon), spared)
}

// EncodeBeside is Encode for a store, whose transactions have a horizon of their own. It leaves out a top that equals that.
func (m Map) EncodeBeside(horizon timestamp.TS) (history *uint64, spared *pb.Spared) {
	top, spared := m.Encode()
	if m.top != horizon {
		history = &top
	}
	return history, spared
}

// Top returns the horizon of the keys that nobody holds. Every key has its history from there.
func (m Map) Top() timestamp.TS { return m.top }

// Bottom returns the lowest horizon of any key. Only what lies below that concerns no reader.
func (m Map) Bottom() timestamp.TS { return m.Lowest(span.Span{}) }

// At returns one key's horizon.
func (m Map) At(key []byte) timestamp.TS { return m.level(m.find(key)) }

// Highest returns the timestamp from which all keys of some spans have their history. With no key it is the lowest of any.
func (m Map) Highest(spans ...span.Span) timestamp.TS {
	highest, none := timestamp.TS(0), true
	for horizon := range m.within(spans) {
		highest, none = max(highest, horizon), false
	}
	if none {
		return m.Bottom()
	}
	return highest
}

// Lowest returns the timestamp below which no key of some spans has any history.
func (m Map) Lowest(spans ...span.Span) timestamp.TS {
	lowest := m.top
	for horizon := range m.within(spans) {
		lowest = min(lowest, horizon)
	}
	return lowest
}

func (m Map) within(spans []span.Span) iter.Seq[timestamp.TS] {
	return func(yield func(timestamp.TS) bool) {
		for _, sp := range spans {
			for i := m.find(sp.Start); !sp.Empty() && i < len(m.steps) && (i < 0 || sp.EndsAfter(m.steps[i].GetStart())); i++ {
				if !yield(m.level(i)) {
					return
				}
			}
		}
	}
}

// find returns the index of the step that has key, or -1 before the first.
func (m Map) find(key []byte) int {
	return sort.Search(len(m.steps), func(i int) bool { return bytes.Compare(m.steps[i].GetStart(), key) > 0 }) - 1
}

func (m Map) level(i int) timestamp.TS {
	if i < 0 || m.steps[i].Horizon == nil {
		return m.top
	}
	return min(m.top, timestamp.TS(*m.steps[i].Horizon))
}

// Equal reports whether both give each key the same horizon.
func (m Map) Equal(o Map) bool { return m.top == o.top && m.SparesAlike(o) }

// SparesAlike reports whether the two differ in nothing but their tops.
func (m Map) SparesAlike(o Map) bool {
	return slices.EqualFunc(m.steps, o.steps, func(a, b *pb.Spared_Step) bool {
		return bytes.Equal(a.Start, b.Start) && (a.Horizon == nil) == (b.Horizon == nil) && a.GetHorizon() == b.GetHorizon()
	})
}

// Max gives each key the higher of its two horizons.
func (m Map) Max(o Map) Map {
	return combine(m, o, func(a, b timestamp.TS) timestamp.TS { return max(a, b) })
}

// Apply replaces each horizon by what f makes of it.
func (m Map) Apply(f func(timestamp.TS) timestamp.TS) Map {
	return combine(m, Map{}, func(a, _ timestamp.TS) timestamp.TS { return f(a) })
}

// A Hold asks for the history of some keys from a timestamp on.
type Hold struct {
	Keys span.Set
	From timestamp.TS
}

// Sparing gives each key the lowest of target and of the holds that it is in.
func Sparing(target timestamp.TS, holds []Hold) Map {
	if n := len(holds) / 2; n > 0 {
		return combine(Sparing(target, holds[:n]), Sparing(target, holds[n:]), func(a, b timestamp.TS) timestamp.TS { return min(a, b) })
	}
	if len(holds) == 0 || holds[0].From >= target {
		return Flat(target)
	}
	levels := []level{{nil, target}}
	for _, sp := range holds[0].Keys.Spans() {
		if levels = append(levels, level{sp.Start, holds[0].From}); len(sp.End) > 0 {
			levels = append(levels, level{sp.End, target})
		}
	}
	return fromLevels(levels)
}

type level struct {
	start   []byte
	horizon timestamp.TS
}

func combine(a, b Map, f func(a, b timestamp.TS) timestamp.TS) Map {
	levels := []level{{nil, f(a.top, b.top)}}
	for i, j := 0, 0; i < len(a.steps) || j < len(b.steps); {
		var start []byte
		if j == len(b.steps) || i < len(a.steps) && bytes.Compare(a.steps[i].Start, b.steps[j].Start) <= 0 {
			start, i = a.steps[i].Start, i+1
		} else {
			start, j = b.steps[j].Start, j+1
		}
		levels = append(levels, level{start, f(a.level(i-1), b.level(j-1))})
	}
	return fromLevels(levels)
}

// fromLevels takes levels that ascend from the first key. Of those with one start, the last counts.
func fromLevels(all []level) (m Map) {
	levels := all[:0]
	for i, l := range all {
		if i+1 == len(all) || !bytes.Equal(l.start, all[i+1].start) {
			levels, m.top = append(levels, l), max(m.top, l.horizon)
		}
	}
	last := m.top
	for _, l := range levels {
		if l.horizon == last {
			continue
		}
		step := &pb.Spared_Step{Start: l.start}
		if last = l.horizon; last < m.top {
			step.Horizon = new(uint64(last))
		}
		m.steps = append(m.steps, step)
	}
	return m
}
