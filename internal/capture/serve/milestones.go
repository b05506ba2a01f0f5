package serve

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A snapshot keeps at most maxMilestones range boundaries to measure its progress by, and milestoneKeyBytes of each.
const maxMilestones, milestoneKeyBytes = 2048, 256

// milestones measure a snapshot by the ranges as they were when it was first asked.
type milestones struct {
	*feed
	measuredAt    time.Time
	list          []milestone
	ranges, bytes uint64
}

// A milestone is some neighbouring ranges, which end where the next begins.
type milestone struct {
	start         []byte
	ranges, bytes uint64
}

func (f *feed) newMilestones() *milestones { return &milestones{feed: f, measuredAt: time.Now()} }

// due reports whether it is time to measure again.
func (m *milestones) due(ctx context.Context) bool {
	if time.Since(m.measuredAt) < m.cfg.Heartbeat/2 {
		return false
	}
	if m.ranges == 0 {
		m.find(ctx)
	}
	m.measuredAt = time.Now()
	return true
}

func (m *milestones) find(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, m.cfg.Heartbeat)
	defer cancel()
	var ranges []*pb.RangeState
	for _, sp := range m.req.Keys.Spans() {
		found, err := m.cfg.Control.Ranges(ctx, sp)
		if err != nil {
			return // Without them, progress is only a position.
		}
		ranges = append(ranges, found...)
	}
	// Neighbouring prefixes may share a range.
	ranges = slices.CompactFunc(ranges, func(a, b *pb.RangeState) bool { return a.GetRange().Span().Equal(b.GetRange().Span()) })
	for group := range slices.Chunk(ranges, len(ranges)/maxMilestones+1) {
		start := group[0].GetRange().GetStart()
		stone := milestone{start: bytes.Clone(start[:min(len(start), milestoneKeyBytes)]), ranges: uint64(len(group))}
		for _, r := range group {
			stone.bytes += max(r.GetBytes(), 1) // A size that has not been reported yet is 0.
		}
		m.list, m.ranges, m.bytes = append(m.list, stone), m.ranges+stone.ranges, m.bytes+stone.bytes
	}
}

// inKeyOrder measures a snapshot that has sent every row up to a key.
func (m *milestones) inKeyOrder(after []byte) *client.Progress {
	p := &client.Progress{After: after, Ranges: m.ranges}
	for i := 1; i < len(m.list) && bytes.Compare(m.list[i].start, after) < 0; i++ {
		p.RangesDone += m.list[i-1].ranges
	}
	return p
}

// inAnyOrder measures a snapshot that has some keys left. A key does not say how much of its range lies before it.
// So the fraction goes by the bytes sent, but is at least that of the finished ranges, and at most that of those begun.
func (m *milestones) inAnyOrder(left span.Set, sentBytes uint64) client.Progress {
	p, read := client.Progress{Ranges: m.ranges}, m.req.Keys.Without(left.Spans()...)
	var finished, begun uint64
	for i, stone := range m.list {
		sp := span.Span{Start: stone.start}
		if i+1 < len(m.list) {
			sp.End = m.list[i+1].start
		}
		if left.Intersect(sp).Empty() {
			finished, p.RangesDone = finished+stone.bytes, p.RangesDone+stone.ranges
		} else if !read.Intersect(sp).Empty() {
			begun += stone.bytes
		}
	}
	passed := sentBytes * uint64(max(m.req.Partition.Of, 1))
	// The sizes are estimates, so only the end says that all is done.
	const almost = 0.999
	p.Fraction = min(float64(min(max(passed, finished), finished+begun))/float64(max(m.bytes, 1)), almost)
	return p
}
