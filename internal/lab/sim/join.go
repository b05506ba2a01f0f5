package sim

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/join"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file is the shell of capture's real join, and models the streams of parts and of decisions.

// joining is a capture node's state in a run with a log.
type joining struct {
	join *join.Core // Nil in other runs, and where the log may be lost.
	mode pb.DecisionLog_Mode
	// deaf is positive while the node misses batches. Those that it gets arrive in order, by batchAt.
	deaf      int
	batchAt   time.Duration
	lastFence timestamp.TS
	unread    []func() // What has arrived while it was paused.
}

func (c *capture) startJoin() {
	if w := c.w; w.setting != nil && !w.forgets {
		c.join, c.unread, c.lastFence = join.New(pick(w, 4<<10, 1<<20, 1<<20, 1<<20)), nil, 0
	}
}

func (w *world) cutFromLog(*machine) func() {
	c := pick(w, w.captures...)
	w.note("log: capture misses batches", c.index)
	c.deaf++
	return func() { c.deaf-- }
}

// offer implements replica.Config.Offer. Now and then a part is discarded.
func (p *process) offer(serial uint64, part *txn.Effects) {
	w, incarnation := p.w, p.disk.incarnation
	for _, s := range p.streams {
		if s.closed || !w.reachable(s.c.index, p.index) || !w.healed && w.oneIn(200) {
			continue
		}
		changes := part.AppendChanges(nil)
		frame, err := join.ReadFrame(p.store, &pb.PartsFrame{Incarnation: incarnation, First: serial, Sizes: []uint32{uint32(len(changes))}, Changes: changes})
		must(err)
		w.carry(p.index, s.c.index, changes, func() { s.c.feed(func() { s.c.join.Parts(frame) }) })
	}
}

func (c *capture) sendBatch(b *sequence.Batch, from *office) {
	if w := c.w; c.deaf == 0 {
		c.batchAt = max(c.batchAt, w.now+w.latency())
		w.after(c.batchAt-w.now, func() { c.feed(func() { c.takeBatch(b, from) }) })
	}
}

func (c *capture) takeBatch(b *sequence.Batch, from *office) {
	for _, b := range append(from.bridge(c.lastFence, b.After), b) {
		c.join.Batch(b)
		c.lastFence = max(c.lastFence, b.Fence)
	}
}

func (c *capture) feed(input func()) {
	if c.join != nil {
		c.unread = append(c.unread, input)
		c.advanceJoin()
	}
}

func (c *capture) arrived(changes change.Block) {
	if c.join != nil {
		objectToDifference(c.join.Arrived(changes))
	}
}

func (c *capture) advanceJoin() {
	if c.join == nil || c.paused {
		return
	}
	for _, input := range c.unread {
		input()
	}
	if c.unread = nil; c.w.oneIn(20) {
		c.mode = c.w.setting.Mode
	}
	step, err := c.join.Advance(c.core, c.mode != pb.DecisionLog_MODE_ON)
	objectToDifference(err)
	c.w.count("join: held by "+step.Hold.String(), 1)
	c.w.count("join: bytes ahead of the stores", len(step.Changes))
	if c.waiting.Add(step.Changes); step.Checkpoint > c.sealed {
		if step.Checkpoint > step.Frontier.Add(join.MaxLead) {
			object("a lead is false: the checkpoint is %s ahead of the frontier", step.Checkpoint.Sub(step.Frontier))
		}
		c.w.count("join: checkpoints ahead of the frontier", 1)
		c.seal(step.Checkpoint)
	}
}

func objectToDifference(err error) {
	if err != nil {
		object("a join is false: %v", err)
	}
}
