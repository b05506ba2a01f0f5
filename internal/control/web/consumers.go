package web

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxConsumers are listed, the furthest behind first.
const maxConsumers = 50

// A consumer is all the feeds and the hold of one name, or one unnamed feed.
type consumer struct {
	Name         string `json:"name"`
	Address      string `json:"address"` // Of an unnamed one.
	Feeds        int    `json:"feeds"`
	LagMs        int64  `json:"lag_ms"`
	BacklogBytes uint64 `json:"backlog_bytes"`
	// CatchUpMs is nil unless the consumer has caught up, or is gaining.
	CatchUpMs *int64 `json:"catch_up_ms"`
	// AboveHorizonMs is of the point it would resume from; nil without a horizon.
	AboveHorizonMs *int64 `json:"above_horizon_ms"`
	HoldMs         *int64 `json:"hold_ms"` // Until its hold lapses; nil without one.
	// Sink names the sink that it belongs to, if any. Then Tone judges its lag, by that sink's interval.
	Sink string `json:"sink,omitempty"`
	Tone string `json:"tone,omitempty"`

	resume timestamp.TS
	trails bool // One of its feeds is behind its capture node, not just waiting with it, or its acknowledgement is overdue.
}

type consumerID struct{ name, address string }

func (r Reading) consumers() map[consumerID]consumer {
	all := map[consumerID]consumer{}
	for _, node := range r.Captures {
		for _, feed := range node.Readers {
			id := consumerID{name: feed.Consumer}
			if id.name == "" {
				id.address = feed.Address
			}
			c := all[id]
			c.Feeds++
			c.trails = c.trails || node.Checkpoint.Sub(feed.Checkpoint) > late
			c.BacklogBytes += feed.BacklogBytes
			if lag := r.lag(feed.Checkpoint, r.CaptureAges[node.Address]).Milliseconds(); lag >= c.LagMs {
				c.LagMs, c.resume = lag, feed.Checkpoint
			}
			all[id] = c
		}
	}
	for _, hold := range r.Consumers {
		id := consumerID{name: hold.Name}
		c := all[id]
		// A feed's checkpoint is only what was sent. A consumer that hangs has acknowledged nothing of that.
		if overdue := overdueTone(hold.OverdueSeconds, hold.IntervalSeconds) != "good"; c.Feeds == 0 || overdue {
			c.LagMs, c.trails = max(c.LagMs, r.lag(hold.Checkpoint, 0).Milliseconds()), c.trails || overdue
		}
		c.resume, c.HoldMs = hold.Checkpoint, millis(hold.Expires.Sub(r.Now))
		if hold.Sink != "" {
			c.Sink, c.Tone = hold.Sink, overdueTone(hold.OverdueSeconds, hold.IntervalSeconds)
		}
		all[id] = c
	}
	return all
}

// consumers judges the time to catch up by how fast lag has lately fallen. The
// backlog over the read rate would leave out what is written meanwhile.
func (h *history) consumers(last Reading) []consumer {
	first := last
	if len(h.recent) > 0 {
		first = h.recent[0]
	}
	before, now := first.consumers(), last.consumers()
	for id, c := range now {
		c.Name, c.Address = id.name, id.address
		if gained := before[id].LagMs - c.LagMs; c.Feeds > 0 && !c.trails {
			c.CatchUpMs = millis(0)
		} else if gained > 0 {
			c.CatchUpMs = millis(time.Duration(float64(last.Now.Sub(first.Now)) * float64(c.LagMs) / float64(gained)))
		}
		if last.Horizon != 0 {
			c.AboveHorizonMs = millis(c.resume.Sub(last.Horizon))
		}
		now[id] = c
	}
	// By whole seconds, so that healthy rows do not change places.
	list := slices.AppendSeq([]consumer{}, maps.Values(now))
	slices.SortFunc(list, func(a, b consumer) int {
		return cmp.Or(cmp.Compare(b.LagMs/1000, a.LagMs/1000), cmp.Compare(a.Address, b.Address), cmp.Compare(a.Name, b.Name))
	})
	return list[:min(len(list), maxConsumers)]
}
