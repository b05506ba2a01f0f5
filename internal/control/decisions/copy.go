package decisions

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// An Entry is one batch of a segment. It never changes once a copy has it.
type Entry struct {
	Segment, Number uint64
	*sequence.Batch
	record uint64 // Its number in this node's files.
}

func (e Entry) proto() *pb.LogEntry {
	return &pb.LogEntry{Segment: e.Segment, Number: e.Number, Batch: e.Proto()}
}

func entryOf(p *pb.LogEntry) (Entry, error) {
	b, err := sequence.BatchOf(p.Batch)
	return Entry{Segment: p.Segment, Number: p.Number, Batch: b}, err
}

// Heads has the number of the last entry of each segment that has any.
type Heads = map[uint64]uint64

// A Copy is what one node has of the log. The zero value is empty.
type Copy struct {
	runs  [][]Entry // One for each segment, and none is empty. An entry that is in a run is never overwritten.
	bytes int
}

func (c *Copy) index(segment uint64) int {
	return slices.IndexFunc(c.runs, func(run []Entry) bool { return run[0].Segment == segment })
}

func (c *Copy) run(segment uint64) []Entry {
	if i := c.index(segment); i >= 0 {
		return c.runs[i]
	}
	return nil
}

// Head returns the number of a segment's last entry, or 0.
func (c *Copy) Head(segment uint64) uint64 {
	if run := c.run(segment); run != nil {
		return run[len(run)-1].Number
	}
	return 0
}

// Heads returns that of every segment.
func (c *Copy) Heads() Heads {
	heads := make(Heads, len(c.runs))
	for _, run := range c.runs {
		heads[run[0].Segment] = run[len(run)-1].Number
	}
	return heads
}

// Bytes returns about how much memory the copy takes.
func (c *Copy) Bytes() int { return c.bytes }

// Add takes an entry, and reports whether it is new. Another copy skips entries only if they are settled, so all before a gap are given up.
func (c *Copy) Add(e Entry) bool {
	switch i, head := c.index(e.Segment), c.Head(e.Segment); {
	case e.Number <= head:
		return false
	case i < 0:
		c.runs = append(c.runs, []Entry{e})
	case e.Number == head+1:
		c.runs[i] = append(c.runs[i], e)
	default:
		c.forget(c.runs[i])
		c.runs[i] = []Entry{e}
	}
	c.bytes += e.Bytes()
	return true
}

func (c *Copy) forget(entries []Entry) {
	for _, e := range entries {
		c.bytes -= e.Bytes()
	}
}

// Beyond returns the next entries that a copy with those heads lacks, up to about so many bytes, and raises the heads to them.
// The segment that this copy has met last comes first, since commits wait for that one.
func (c *Copy) Beyond(heads Heads, bytes int) (lacked []Entry) {
	for _, run := range slices.Backward(c.runs) {
		next := max(heads[run[0].Segment]+1, run[0].Number) - run[0].Number
		for ; next < uint64(len(run)) && bytes > 0; next++ {
			e := run[next]
			lacked, bytes, heads[e.Segment] = append(lacked, e), bytes-e.Bytes(), e.Number
		}
	}
	return lacked
}

// From returns a segment's entries from a number on. It reports false if the copy has given up the first of them.
func (c *Copy) From(segment, number uint64) (entries []Entry, ok bool) {
	run := c.run(segment)
	if run == nil || number < run[0].Number {
		return nil, run == nil
	}
	return run[min(number-run[0].Number, uint64(len(run))):], true
}

// Trim forgets the entries that are settled. The last of a segment stays while that is on record, to show how far the copy has come.
func (c *Copy) Trim(r *pb.OracleRecord) {
	settled := timeline.Chain(r.Timelines).Settled()
	for i, run := range c.runs {
		n := firstAbove(run, settled)
		if slices.ContainsFunc(r.Segments, func(s *pb.LogSegment) bool { return s.Id == run[0].Segment }) {
			n = min(n, len(run)-1)
		}
		if c.forget(run[:n]); n > 0 {
			c.runs[i] = slices.Clone(run[n:])
		}
	}
	c.runs = slices.DeleteFunc(c.runs, func(run []Entry) bool { return len(run) == 0 })
}

// firstAbove returns the index of the first entry that may have a stamp above ts.
func firstAbove(run []Entry, ts timestamp.TS) int {
	i, _ := slices.BinarySearchFunc(run, ts+1, func(e Entry, ts timestamp.TS) int { return cmp.Compare(e.Fence, ts) })
	return i
}

// firstRecord returns the lowest number that an entry has in the files, or limit if that is lower.
func (c *Copy) firstRecord(limit uint64) uint64 {
	for _, run := range c.runs {
		limit = min(limit, run[0].record)
	}
	return limit
}

// snapshot returns a copy that may be read while c changes.
func (c *Copy) snapshot() *Copy { return &Copy{runs: slices.Clone(c.runs), bytes: c.bytes} }

// Verdicts answers questions about transactions that can get no stamp from now on. The copy is that of the oracle of
// an epoch, and all that it has stamped of them is durable. Recovered says that no other node has more of the earlier segments.
func (c *Copy) Verdicts(r *pb.OracleRecord, epoch uint64, recovered bool, names []sequence.Name) []sequence.Verdict {
	verdicts := make([]sequence.Verdict, len(names))
	for i := range verdicts {
		verdicts[i].Unsure = true // Unless a segment speaks for it.
	}
	first := timeline.Chain(r.Timelines).First()
	for _, s := range r.Segments {
		stamps, limit := map[sequence.Name]timestamp.TS{}, cmp.Or(timestamp.TS(s.Limit), timestamp.Max)
		covers := func(name sequence.Name) bool { return name.Start > timestamp.TS(s.After) && name.Start <= limit }
		key := func(name sequence.Name) sequence.Name { return name }
		if s.Epoch == 0 { // Capture has offered its batches.
			key = sequence.Name.Tag
		}
		for _, name := range names {
			if covers(name) {
				stamps[key(name)] = 0
			}
		}
		if len(stamps) == 0 {
			continue
		}
		run, whole := c.run(s.Id), s.Epoch == epoch || s.Ended && c.Head(s.Id) >= s.Last
		if !whole && !recovered {
			for i, name := range names {
				if covers(name) {
					verdicts[i] = sequence.Verdict{Later: true}
				}
			}
			continue
		}
		var settled timestamp.TS
		if len(run) > 0 && run[0].Number > 1 {
			settled = run[0].After
		}
		for s.Ended && len(run) > 0 && run[len(run)-1].Number > s.Last {
			run = run[:len(run)-1]
		}
		findStamps(run, limit, stamps)
		for i, name := range names {
			if commit := stamps[key(name)]; covers(name) {
				verdicts[i] = sequence.Verdict{Commit: commit, Unsure: name.Start < first || !whole || commit == 0 && name.Start < settled}
			}
		}
	}
	return verdicts
}

// findStamps fills in those of some transactions. One beyond the limit is from a disk whose history a restore has given up.
func findStamps(run []Entry, limit timestamp.TS, stamps map[sequence.Name]timestamp.TS) {
	from, to := timestamp.Max, timestamp.TS(0)
	for name := range maps.Keys(stamps) {
		from, to = min(from, name.Start), max(to, name.Start)
	}
	wanted := func(name sequence.Name) bool { _, asked := stamps[name]; return asked }
	for _, e := range run[firstAbove(run, from):] {
		if e.Fence <= limit {
			e.Find(from, to, wanted, func(name sequence.Name, commit timestamp.TS) { stamps[name] = commit })
		}
	}
}
