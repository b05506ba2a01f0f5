package streamtest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/store/recent"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A world is the truth: ranges, locks and every commit.
type world struct {
	now     timestamp.TS
	stores  []*store
	ranges  []*group // In key order.
	lastID  uint64
	locks   map[string]timestamp.TS // A locked key will commit at exactly this.
	history map[string][]change.Change
	horizon timestamp.TS
}

type group struct {
	*pb.Range
	term   uint64
	leader *store
}

type store struct {
	id        uint64
	engine    *engine.Memory
	core      *publisher.Core
	horizon   timestamp.TS
	lastWrite map[uint64]timestamp.TS
	deposed   []*pb.Laggard // Ranges that it wrongly thinks it still leads.
	// memory has the changes of every key as one tail. It keeps none unless a test gives it limits.
	memory *recent.Log
	tail   recent.Tail
}

func (s *store) View() (engine.View, timestamp.TS)     { return s.engine.View(), s.horizon }
func (s *store) LastWrite(rangeID uint64) timestamp.TS { return s.lastWrite[rangeID] }

func (s *store) Recent(_ uint64, q recent.Query) ([]change.Record, int, bool) {
	return s.memory.Since(s.tail, q)
}

// remember gives every store a memory of recent changes.
func (w *world) remember(limits recent.Limits) {
	for _, s := range w.stores {
		s.memory, s.tail = recent.NewLog(limits), recent.Unknown(w.now)
	}
}

// newWorld has one range, led by the first store.
func newWorld(stores int, newCore func(*store) *publisher.Core) *world {
	w := &world{lastID: 1, locks: map[string]timestamp.TS{}, history: map[string][]change.Change{}}
	for i := range stores {
		s := &store{id: uint64(i + 1), engine: engine.NewMemory(), lastWrite: map[uint64]timestamp.TS{}}
		s.core = newCore(s)
		w.stores = append(w.stores, s)
	}
	w.remember(recent.Limits{})
	w.ranges = []*group{{Range: &pb.Range{Id: 1, Version: 1}}}
	w.elect(w.ranges[0], w.stores[0])
	return w
}

// next is the oracle. Each timestamp is a millisecond after the last.
func (w *world) next() timestamp.TS {
	w.now += 1 << timestamp.LogicalBits
	return w.now
}

func (w *world) index(key string) int {
	return slices.IndexFunc(w.ranges, func(g *group) bool { return g.Span().Contains([]byte(key)) })
}

func (w *world) at(key string) *group { return w.ranges[w.index(key)] }

func (w *world) lock(key string) timestamp.TS {
	if w.locks[key] == 0 {
		w.locks[key] = w.next()
	}
	return w.locks[key]
}

// write commits key, at its lock's timestamp if it has one. A nil value deletes.
func (w *world) write(key string, value []byte) timestamp.TS {
	c := change.Change{TS: w.lock(key), Key: []byte(key), Value: value, Delete: value == nil}
	delete(w.locks, key)
	w.history[key] = append(w.history[key], c)
	g := w.at(key)
	g.leader.store(g.GetId(), c)
	g.leader.engine.Commit()
	for _, s := range w.stores {
		s.tail = s.memory.Add(s.tail, c)
	}
	g.leader.core.Commit(g.GetId(), c)
	return c.TS
}

func (w *world) put(key string) timestamp.TS {
	return w.write(key, fmt.Appendf(nil, "v%d", w.now>>timestamp.LogicalBits))
}

func (s *store) store(rangeID uint64, c change.Change) {
	kind := mvcc.Put
	if c.Delete {
		kind = mvcc.Delete
	}
	new(mvcc.Writer).Write(s.engine, mvcc.Version{Key: c.Key, TS: c.TS, Start: c.TS, Kind: kind, Value: c.Value})
	s.lastWrite[rangeID] = max(s.lastWrite[rangeID], c.TS)
}

// replicate brings s up to date for sp, which range id now holds.
func (w *world) replicate(s *store, id uint64, sp span.Span) {
	s.deposed = slices.DeleteFunc(s.deposed, func(l *pb.Laggard) bool {
		if l.Span().Overlaps(sp) {
			s.core.Unlead(l.GetRangeId())
		}
		return l.Span().Overlaps(sp)
	})
	for key, versions := range w.history {
		if sp.Contains([]byte(key)) {
			for _, c := range versions {
				s.store(id, c)
			}
		}
	}
	s.engine.Commit()
}

// depose leaves the leader unaware, until it wakes.
func (g *group) depose() {
	g.leader.deposed = append(g.leader.deposed, &pb.Laggard{RangeId: g.GetId(), Start: g.GetStart(), End: g.GetEnd(), Cause: pb.Cause_CAUSE_NO_QUORUM})
}

func (s *store) wake() {
	for _, l := range s.deposed {
		s.core.Unlead(l.GetRangeId())
	}
	s.deposed = nil
}

func (w *world) elect(g *group, s *store) {
	if g.leader != nil {
		g.depose()
	}
	w.replicate(s, g.GetId(), g.Span())
	g.leader, g.term = s, g.term+1
	s.core.Lead(g.Range, g.term)
}

// split cuts one range at some ascending keys, which must lie inside it.
func (w *world) split(keys ...string) {
	i := w.index(keys[0])
	g := w.ranges[i]
	if bytes.Equal(g.GetStart(), []byte(keys[0])) {
		return
	}
	end := g.GetEnd()
	g.Range = &pb.Range{Id: g.GetId(), Start: g.GetStart(), End: end, Version: g.GetVersion() + 1}
	parts := []*pb.Range{g.Range}
	for n, key := range keys {
		w.lastID++
		parts[n].End = []byte(key)
		parts = append(parts, &pb.Range{Id: w.lastID, Start: []byte(key), End: end, Version: g.GetVersion()})
		w.ranges = slices.Insert(w.ranges, i+n+1, &group{parts[n+1], 1, g.leader})
		g.leader.lastWrite[w.lastID] = g.leader.lastWrite[g.GetId()]
	}
	g.leader.core.Split(parts, 1)
}

// merge joins key's range with the next, whoever leads that.
func (w *world) merge(key string) {
	i := w.index(key)
	if i+1 == len(w.ranges) {
		return
	}
	left, right := w.ranges[i], w.ranges[i+1]
	if right.leader != left.leader {
		right.depose()
	}
	w.replicate(left.leader, left.GetId(), right.Span())
	left.Range = &pb.Range{Id: left.GetId(), Start: left.GetStart(), End: right.GetEnd(), Version: max(left.GetVersion(), right.GetVersion()) + 1}
	w.ranges = slices.Delete(w.ranges, i+1, i+2)
	left.leader.core.Merge(left.Range, right.GetId())
}

func (w *world) watermark(s *store) timestamp.TS {
	mark := &pb.Watermark{Ts: uint64(w.next()), Laggards: slices.Clone(s.deposed)}
	oldest := map[*group]timestamp.TS{}
	for key, ts := range w.locks {
		if g := w.at(key); oldest[g] == 0 || ts < oldest[g] {
			oldest[g] = ts
		}
	}
	for _, g := range w.ranges {
		if ts := oldest[g]; ts != 0 && g.leader == s {
			mark.Laggards = append(mark.Laggards, &pb.Laggard{RangeId: g.GetId(), Start: g.GetStart(), End: g.GetEnd(),
				Resolved: uint64(ts - 1), Cause: pb.Cause_CAUSE_LOCK, Txn: uint64(ts)})
		}
	}
	s.core.Watermark(mark)
	return w.now
}

func (w *world) watermarks() {
	for _, s := range w.stores {
		w.watermark(s)
	}
}

// collect raises the horizon, though never past a lock, and removes garbage.
func (w *world) collect(horizon timestamp.TS) {
	for _, ts := range w.locks {
		horizon = min(horizon, ts-1)
	}
	w.horizon = max(w.horizon, horizon)
	for _, s := range w.stores {
		s.horizon = w.horizon
		sweep, err := mvcc.FindGarbage(s.engine, span.Span{}, 0, s.horizon, 1<<30)
		if err != nil {
			panic(err)
		}
		for _, key := range sweep.Garbage {
			s.engine.Delete(key)
		}
		s.engine.Commit()
	}
}

// keys has neighbours that differ by a zero byte, and both ends of the keyspace.
var keys = []string{"\x00", "a", "a\x00", "a\x00\x00", "ab", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "x", "y", "\xff", "\xff\xff"}

// churn makes one random move of a busy cluster.
func (w *world) churn(rng *rand.Rand) {
	key, s := keys[rng.IntN(1+rng.IntN(len(keys)))], w.stores[rng.IntN(len(w.stores))]
	if rng.IntN(2) == 0 {
		key = keys[rng.IntN(len(keys))]
	}
	switch n := rng.IntN(100); {
	case n < 45:
		w.put(key)
	case n < 50:
		w.write(key, nil)
	case n < 53:
		w.write(key, []byte{})
	case n < 56:
		w.lock(key)
	case n < 59:
		w.split(key)
	case n < 60 && w.at(key) == w.at(key+"\x00"):
		w.split(key, key+"\x00")
	case n < 63:
		w.merge(key)
	case n < 66:
		w.elect(w.at(key), s)
	case n < 69:
		s.wake()
	default:
		w.watermark(s)
	}
}

// heal commits what is locked and wakes whoever is deposed.
func (w *world) heal() {
	for _, key := range keys {
		if w.locks[key] != 0 {
			w.put(key)
		}
	}
	for _, s := range w.stores {
		s.wake()
	}
}

// An inbox checks what a subscriber delivers against the world's history.
type inbox struct {
	w     *world
	shard shard
	from  timestamp.TS
	last  map[string]timestamp.TS // Of each key's first arrivals.
	count int                     // Duplicates included.
}

type shard struct {
	span      span.Span
	partition change.Partition
}

func (s shard) has(key string) bool {
	return s.span.Contains([]byte(key)) && s.partition.Contains([]byte(key))
}

func sameChange(a, b change.Change) bool {
	return a.TS == b.TS && a.Delete == b.Delete && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
}

// due returns key's next change that has yet to arrive.
func (in *inbox) due(key string) (change.Change, bool) {
	for _, c := range in.w.history[key] {
		if c.TS > max(in.from, in.last[key]) {
			return c, in.shard.has(key)
		}
	}
	return change.Change{}, false
}

func (in *inbox) deliver(b change.Block) error {
	for r := range b.Records() {
		got, key := r.Change(), string(r.Key())
		in.count++
		if !in.shard.has(key) || got.TS <= in.from || !slices.ContainsFunc(in.w.history[key], func(c change.Change) bool { return sameChange(c, got) }) {
			return fmt.Errorf("%q at %d was never committed, or not asked for", key, got.TS)
		}
		if got.TS <= in.last[key] {
			continue
		}
		if want, _ := in.due(key); want.TS != got.TS {
			return fmt.Errorf("%q arrived at %d, skipping %d", key, got.TS, want.TS)
		}
		in.last[key] = got.TS
	}
	return nil
}

// complete checks a claim that key is resolved to ts.
func (in *inbox) complete(key string, ts timestamp.TS) error {
	if c, ok := in.due(key); ok && c.TS <= ts {
		return fmt.Errorf("%q is resolved to %d, but its change at %d has not arrived", key, ts, c.TS)
	}
	if lock := in.w.locks[key]; in.from < lock && lock <= ts && in.shard.has(key) {
		return fmt.Errorf("%q is resolved to %d, but will commit at %d", key, ts, lock)
	}
	return nil
}
