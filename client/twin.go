package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// trailingBy is how far a node whose checkpoint still advances must trail its twin before a reader leaves it.
	trailingBy = 200 * time.Millisecond
	// While checkpoints come late, the pause between two looks at the twin doubles up to maxTwinPause.
	maxTwinPause = 5 * time.Second
	// A reader that is catching up leaves its node once it has gained nothing for catchUpPatience. A node that reads
	// from the stores of a large cluster takes seconds to gather speed, and another would have to begin again.
	catchUpPatience, maxStallPatience = 30 * time.Second, time.Hour
	// Such a node still speaks several times a second. So a message that takes longer than slowMessage shows that the link is at fault.
	slowMessage = 500 * time.Millisecond
)

var (
	errTrailing = errors.New("the node's checkpoints trail those of another node of its shard")
	errStalled  = errors.New("the node sends only heartbeats, though its own checkpoint is further on")
)

// A lateness says when a stream should compare its node with the other nodes of that shard, its twins.
// A stream whose checkpoints are as fresh as ever asks nothing, and so does one that is catching up.
type lateness struct {
	// leastAge is of any checkpoint on arrival. It includes the difference between the clocks.
	leastAge   time.Duration
	seen, late bool
	pause      time.Duration
	lookAt     time.Time
}

// due notes a checkpoint's arrival, and reports whether to look at the twins now.
func (l *lateness) due(checkpoint Timestamp, now time.Time) bool {
	age := now.Sub(checkpoint.Time())
	if !l.seen || age < l.leastAge {
		l.leastAge, l.seen = age, true
	}
	if l.late = age-l.leastAge >= trailingBy; !l.late {
		l.lookAt, l.pause = l.lookAt.Add(trailingBy-l.pause), trailingBy
		return false
	}
	if now.Before(l.lookAt) {
		return false
	}
	l.pause = min(2*l.pause, maxTwinPause)
	l.lookAt = now.Add(l.pause)
	return true
}

// timely reports whether the latest checkpoint was.
func (l *lateness) timely() bool { return !l.late }

// A delivery follows how well a stream's link carries what its node has.
type delivery struct {
	checkpoint atomic.Uint64
	// deficit is by how much that trailed a twin's at the last look. A timely checkpoint makes it zero.
	deficit atomic.Int64
	// The stream has waited so long for its node since the last look.
	waited time.Duration
	since  time.Time
	// stalled is the part of that which slow messages have taken.
	stalled time.Duration
	// best is the least deficit since the reader has been waiting for its node, which it had at bestAt. Only the looks use them.
	best   time.Duration
	bestAt time.Time
}

func (d *delivery) noteWait(wait time.Duration) {
	if d.waited += wait; wait > slowMessage {
		d.stalled += wait
	}
}

func (d *delivery) linkIsSlow() bool { return d.stalled > d.waited/2 }

// losesGround takes the deficit at a look, and reports whether the node sends too slowly for a starved reader.
func (d *delivery) losesGround(deficit time.Duration, starved, slowLink bool, now time.Time) bool {
	before := time.Duration(d.deficit.Swap(int64(deficit)))
	if !starved || before < liveWithin || deficit < d.best {
		d.best, d.bestAt = deficit, now
	}
	return starved && before > behindBy && deficit > before && (before < liveWithin || slowLink || now.Sub(d.bestAt) > catchUpPatience)
}

// catchingUp reports whether the stream is so far short of its node's checkpoint that it does not matter whether another's is a little further on.
func (s *stream) catchingUp(node Timestamp) bool {
	return !s.conn.snapshot && node.Sub(max(s.from, Timestamp(s.delivery.checkpoint.Load()))) > liveWithin
}

// leaveIfStalled fails a stream that has long brought nothing of what its node has, if there is a twin. The node may be unable to ask the
// stores for history or previous values. Each next node gets twice as long, since all of them may need that for the first step.
func (s *stream) leaveIfStalled(node Timestamp) {
	patience := s.conn.stallPatience
	if time.Since(s.gainedAt) < time.Duration(patience.Load()) || !s.conn.snapshot && !s.catchingUp(node) {
		return
	}
	s.probe(errStalled, func() bool {
		_, twin := s.compareWithTwins()
		if twin != 0 {
			patience.Store(min(2*patience.Load(), int64(maxStallPatience)))
		}
		return twin != 0
	})
}

// noteCheckpoint fails the stream if checkpoints have become late, and a twin would do better.
// A slow reader, or a checkpoint that is late everywhere, causes no reconnect.
func (s *stream) noteCheckpoint(checkpoint Timestamp) {
	d, now := &s.delivery, time.Now()
	d.checkpoint.Store(uint64(checkpoint))
	due := s.lateness.due(checkpoint, now)
	starved, slowLink := d.waited > now.Sub(d.since)*3/4, d.linkIsSlow()
	if s.lateness.timely() {
		d.deficit.Store(0)
	} else if !due {
		return
	}
	if d.waited, d.stalled, d.since = 0, 0, now; due && !s.rivalled.Load() {
		s.probe(errTrailing, func() bool {
			trails := s.trailsTwin(starved, slowLink)
			// A race opens the next stream before it ends this one, so the feed need not wait for control to admit that.
			if trails && s.raced && time.Duration(d.deficit.Load()) < liveWithin {
				s.outpaced.Store(true)
				return false
			}
			return trails
		})
	}
}

// trailsTwin reports whether the node is well behind a twin, or sends so slowly that a starved reader falls further behind.
func (s *stream) trailsTwin(starved, slowLink bool) bool {
	own, twin := s.compareWithTwins()
	if twin == 0 {
		return false
	}
	if s.delivery.losesGround(twin.Sub(Timestamp(s.delivery.checkpoint.Load())), starved, slowLink, time.Now()) {
		return true
	}
	if s.catchingUp(own) {
		return false
	}
	if twin > own.Add(trailingBy) { // All checkpoints may leap between two nodes' answers, but hardly twice in a row.
		own, twin = s.compareWithTwins()
	}
	return twin > own.Add(trailingBy)
}

// compareWithTwins returns the checkpoints of the stream's node and of its best twin, or zeros unless both answer.
func (s *stream) compareWithTwins() (own, twin Timestamp) {
	compare := func(nodes []captureNode) bool {
		i := slices.IndexFunc(nodes, func(n captureNode) bool { return n.address == s.address })
		for _, n := range nodes {
			if i >= 0 && n.address != s.address && n.shard == nodes[i].shard && n.timeline == nodes[i].timeline && !n.suspect {
				own, twin = nodes[i].checkpoint, max(twin, n.checkpoint)
			}
		}
		return twin != 0
	}
	nodes, _ := s.conn.client.survey(s.ctx, s.conn.keys, s.conn.silence, compare)
	compare(nodes)
	return own, twin
}
