package sequence

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A generation of bars takes new ones for barLife, or until it has maxBars.
const barLife, maxBars = 15 * time.Second, 1 << 18

// bars are the logged transactions that this epoch must not stamp, because a part has been told of no stamp.
// They need not be durable, since no other epoch stamps a transaction that began in this one.
type bars struct {
	young, old generation
	// forgotten stands in for the bars of earlier generations. All that began up to it is barred.
	forgotten timestamp.TS
}

type generation struct {
	names   map[Name]struct{}
	highest timestamp.TS // Of their starts.
	began   time.Duration
}

func (b *bars) add(name Name, now time.Duration) {
	if b.young.names == nil || now-b.young.began > barLife || len(b.young.names) >= maxBars {
		b.forgotten, b.old, b.young = max(b.forgotten, b.old.highest), b.young, generation{names: map[Name]struct{}{}, began: now}
	}
	b.young.names[name], b.young.highest = struct{}{}, max(b.young.highest, name.Start)
}

func (b *bars) has(name Name) bool {
	return name.Start <= b.forgotten || b.young.has(name) || b.old.has(name)
}

func (g *generation) has(name Name) bool {
	if name.Start > g.highest {
		return false
	}
	_, found := g.names[name]
	return found
}
