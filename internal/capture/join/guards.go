package join

import (
	"bytes"
	"container/heap"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// guardBytes is about what a guard takes beside its keys.
const guardBytes = 80

// A guard says that some keys may get commits which are not in the log. It lets the join go as far as its own
// timestamp, or as far as those keys are resolved. It is over once they are resolved to its end.
type guard struct {
	keys span.Span
	// allows is as far as it let the join go when it was last looked at.
	allows, end timestamp.TS
}

func (g *guard) bytes() int { return guardBytes + len(g.keys.Start) + len(g.keys.End) }

// guards are kept with the strictest first, so that a look at one usually shows that the join must wait.
type guards struct {
	heap  strictestFirst
	bytes int
}

func (gs *guards) add(logged sequence.Guard, stamp timestamp.TS) {
	keys := span.Span{Start: bytes.Clone(logged.Span.Start), End: bytes.Clone(logged.Span.End)}
	g := &guard{keys: keys, allows: stamp, end: stamp.Add(logged.Life)}
	heap.Push(&gs.heap, g)
	gs.bytes += g.bytes()
}

func (gs *guards) dropFirst() { gs.bytes -= heap.Pop(&gs.heap).(*guard).bytes() }

func (gs *guards) expire(frontier timestamp.TS) {
	for len(gs.heap) > 0 && gs.heap[0].end <= frontier {
		gs.dropFirst()
	}
}

// limit returns the highest timestamp up to most that all guards allow.
func (gs *guards) limit(most timestamp.TS, f Frontier) timestamp.TS {
	for len(gs.heap) > 0 && gs.heap[0].allows < most {
		switch g, resolved := gs.heap[0], f.Resolved(gs.heap[0].keys); {
		case resolved >= g.end:
			gs.dropFirst()
		case resolved > g.allows:
			g.allows = resolved
			heap.Fix(&gs.heap, 0)
		default:
			return g.allows
		}
	}
	return most
}

type strictestFirst []*guard

func (h strictestFirst) Len() int           { return len(h) }
func (h strictestFirst) Less(i, j int) bool { return h[i].allows < h[j].allows }
func (h strictestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *strictestFirst) Push(g any)        { *h = append(*h, g.(*guard)) }

func (h *strictestFirst) Pop() any {
	last := len(*h) - 1
	g := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return g
}
