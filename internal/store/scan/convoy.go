package scan

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// One read serves at most maxConvoy partitions, with maxLegBytes of rows in all.
	maxConvoy, maxLegBytes = 64, 2 << 20
	// maxKeptBytes of rows may wait for their partitions' calls. The oldest are dropped.
	maxKeptBytes = 24 << 20
	// The last maxTrail reads are remembered, which is up to 2 GiB of rows. Partitions that are further apart do not meet.
	maxTrail = 1024
	// Beyond maxMembers, a partition reads by itself.
	maxMembers = 1024
	// maxYield is the longest that one call waits for the partitions behind it.
	maxYield = 250 * time.Millisecond
	// Members and companions are forgotten when they have not been seen for so long.
	forgetAfter = 10 * time.Second
)

// Convoys lets the partitions of a snapshot share one read. Keys are partitioned by hash, so each needs every block.
//
// Partitions that have lately asked for the same keys are companions. Whichever of them comes to some keys
// first reads the others' rows too, each at the timestamps of that one's last call, and those rows wait here.
// They are used only for a call with just those timestamps, so no answer depends on who shares with whom.
//
// A partition that falls too far behind must read for itself. Those ahead then yield as much time as that took,
// so it catches up, unless its reader is much slower than theirs. See journal/shared-scans.md.
//
// The zero Convoys is ready, and is safe for concurrent use.
type Convoys struct {
	mu        sync.Mutex
	members   map[identity]*member
	trail     []*stretch // Oldest first.
	keptBytes int
	idle      *time.Timer // Forgets everything.
}

// An identity is what stays the same through all the calls of one feed's snapshot.
type identity struct {
	change.Partition
	at timestamp.TS
}

type member struct {
	want       Want // Of its last call.
	seen       time.Time
	companions map[uint32]meeting // By index, the last one that it has met.
	yield      time.Duration      // What it is to wait before it next reads ahead of the others.
}

type meeting struct {
	*member
	at time.Time
}

// A stretch is the keys of one read.
type stretch struct {
	span.Span
	// reading is set in the stretch that stands for a read under way, and has only its first key. It is closed when that ends.
	reading chan struct{}
	readFor []*member
	kept    map[*member]haul
}

// A Leg is one call for rows.
type Leg struct {
	convoys *Convoys
	want    Want
	start   []byte
	begun   bool
	// If ready is set, rows has all the rows from start to end, and perhaps some before. Otherwise
	// the read is to stop at end, where another has stopped before.
	ready bool
	rows  change.Block
	end   []byte

	stretch *stretch  // Nil unless it may read for others.
	ahead   []*member // Those who have had its keys already.
	began   time.Time
}

// Join begins a call for the rows from start on. It may wait for other partitions, until ctx ends. The Leg must be ended.
func (c *Convoys) Join(ctx context.Context, want Want, start []byte) *Leg {
	l := &Leg{convoys: c, want: want, start: start}
	for want.Partition.Of > 1 && ctx.Err() == nil {
		switch reading, yield := l.join(); {
		case reading != nil:
			select {
			case <-reading:
			case <-ctx.Done():
			}
		case yield > 0:
			sleep.For(ctx, yield)
		default:
			return l
		}
	}
	return l
}

// join takes rows that are waiting, or begins a stretch. Otherwise it says what to wait for first.
func (l *Leg) join() (reading <-chan struct{}, yield time.Duration) {
	c := l.convoys
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.memberLocked(l.want)
	if m == nil {
		return nil, 0
	}
	l.ahead, l.end = nil, nil
	for _, s := range c.trail {
		if s.readFor[0].want.Partition.Of != l.want.Partition.Of || !s.Contains(l.start) {
			continue
		}
		if s.reading != nil {
			return s.reading, 0
		}
		m.meet(s.readFor)
		kept := s.kept[m]
		delete(s.kept, m)
		c.keptBytes -= cap(kept.rows)
		if l.ahead, l.end = append(l.ahead, s.readFor...), s.End; kept.Want == l.want {
			l.rows, l.ready = kept.rows, true
			return nil, 0
		}
	}
	if hasYielded := !l.began.IsZero(); len(l.ahead) == 0 && !hasYielded {
		yield, m.yield = m.yield, 0
	}
	if l.began = time.Now(); yield == 0 {
		l.stretch = &stretch{Span: span.Key(l.start), reading: make(chan struct{}), readFor: []*member{m}}
		c.trail = append(c.trail, l.stretch)
	}
	return nil, yield
}

// memberLocked notes a call. It returns nil if there are too many members.
func (c *Convoys) memberLocked(want Want) *member {
	if c.idle == nil {
		c.members, c.idle = map[identity]*member{}, time.AfterFunc(forgetAfter, c.forget)
	}
	c.idle.Reset(forgetAfter)
	id := identity{want.Partition, want.WrittenBy}
	m := c.members[id]
	if m == nil {
		maps.DeleteFunc(c.members, func(_ identity, old *member) bool {
			gone := time.Since(old.seen) > forgetAfter
			if gone {
				clear(old.companions) // Or each would keep its predecessors in memory.
			}
			return gone
		})
		if len(c.members) >= maxMembers {
			return nil
		}
		m = &member{companions: map[uint32]meeting{}}
		c.members[id] = m
	}
	m.want, m.seen = want, time.Now()
	return m
}

func (m *member) meet(others []*member) {
	for _, o := range others {
		if own, other := m.want.Partition.Index, o.want.Partition.Index; own != other {
			m.companions[other], o.companions[own] = meeting{o, m.seen}, meeting{m, m.seen}
		}
	}
}

func (c *Convoys) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.members)
	c.trail, c.keptBytes = nil, 0
}

// Ready reports whether another partition has read the rows already.
func (l *Leg) Ready() bool { return l.ready }

// Read returns the first rows of one of the call's spans, as far as its allowance lasts. It reports whether
// those were all, and if not, the rest. In the call's first span, view must be whole from horizon to resolved.
func (l *Leg) Read(view engine.Reader, sp span.Span, horizon, resolved timestamp.TS) (rows change.Block, rest span.Span, done bool, err error) {
	first := !l.begun && bytes.Equal(sp.Start, l.start) // The store may not lead the first keys.
	read := sp
	switch l.begun = true; {
	case first && l.ready:
		read = sp.Intersect(span.Span{End: l.end})
		rows = clip(l.rows, read)
	case l.ready || l.want.Allowance <= 0:
		return nil, sp, false, nil
	case first && l.stretch != nil:
		rows, read.End, err = l.readForAll(view, sp.Intersect(span.Span{End: l.end}), horizon, resolved)
	default:
		own := []haul{{Want: l.want}}
		read.End, err = readRows(view, sp, own)
		rows, l.want = own[0].rows, own[0].Want
	}
	// A shared read can stop with allowance left. The caller goes on from there, so it would get later spans' rows twice.
	if done = bytes.Equal(read.End, sp.End); !done {
		l.want.Allowance = 0
	}
	return rows, span.Span{Start: read.End, End: sp.End}, done, err
}

func (l *Leg) readForAll(view engine.Reader, sp span.Span, horizon, resolved timestamp.TS) (_ change.Block, end []byte, err error) {
	members, wants := l.passengers(horizon, resolved)
	hauls := make([]haul, len(wants))
	for i, w := range wants {
		w.Allowance = min(w.Allowance, maxLegBytes/len(wants))
		hauls[i].Want = w
	}
	if end, err = readRows(view, sp, hauls); err == nil {
		l.keep(end, members, wants, hauls)
	}
	l.want = hauls[0].Want
	return hauls[0].rows, end, err
}

// passengers returns whom the leg reads for, its own member first.
func (l *Leg) passengers(horizon, resolved timestamp.TS) ([]*member, []Want) {
	l.convoys.mu.Lock()
	defer l.convoys.mu.Unlock()
	members, wants := slices.Clone(l.stretch.readFor), []Want{l.want}
	for _, o := range members[0].companions {
		present := time.Since(o.at) <= forgetAfter && time.Since(o.seen) <= forgetAfter
		if present && horizon <= o.want.TS && o.want.TS <= resolved && !slices.Contains(l.ahead, o.member) && len(members) < maxConvoy {
			members, wants = append(members, o.member), append(wants, o.want)
		}
	}
	return members, wants
}

// keep completes the leg's stretch, with the rows of all its members but the first.
func (l *Leg) keep(end []byte, members []*member, wants []Want, hauls []haul) {
	c := l.convoys
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &stretch{Span: span.Span{Start: l.start, End: end}, readFor: members, kept: map[*member]haul{}}
	for i := 1; i < len(members); i++ {
		s.kept[members[i]] = haul{wants[i], hauls[i].rows}
		c.keptBytes += cap(hauls[i].rows)
	}
	c.trail = append(c.trail, s)
	excess := max(len(c.trail)-maxTrail, 0)
	for i := 0; i < excess || c.keptBytes > maxKeptBytes; i++ {
		for _, kept := range c.trail[i].kept {
			c.keptBytes -= cap(kept.rows)
		}
		c.trail[i].kept = nil
	}
	c.trail = slices.Delete(c.trail, 0, excess)
	for _, o := range members[0].companions {
		if slices.Contains(l.ahead, o.member) {
			o.yield = min(o.yield+time.Since(l.began), maxYield)
		}
	}
}

// End lets those go on who wait for the leg's rows.
func (l *Leg) End() {
	if l.stretch == nil {
		return
	}
	l.convoys.mu.Lock()
	defer l.convoys.mu.Unlock()
	l.convoys.trail = slices.DeleteFunc(l.convoys.trail, func(s *stretch) bool { return s == l.stretch })
	close(l.stretch.reading)
}

// clip returns those of some ascending rows that lie in sp.
func clip(rows change.Block, sp span.Span) change.Block {
	from := func(rows change.Block, passed func(key []byte) bool) change.Block {
		for len(rows) > 0 {
			r, rest := rows.Cut()
			if !passed(r.Key()) {
				break
			}
			rows = rest
		}
		return rows
	}
	rows = from(rows, func(key []byte) bool { return bytes.Compare(key, sp.Start) < 0 })
	return rows[:len(rows)-len(from(rows, sp.Contains))]
}
