package client

import (
	"errors"
	"slices"
	"time"
)

const (
	// trailingBy is how far a node whose checkpoint still advances must trail its twin before a reader leaves it.
	trailingBy = 200 * time.Millisecond
	// While checkpoints come late, the pause between two looks at the twin doubles up to maxTwinPause.
	maxTwinPause = 5 * time.Second
)

var errTrailing = errors.New("the node's checkpoint trails that of another node of its shard")

// A lateness says when a stream should compare its node with the other nodes of that shard, its twins.
// A stream whose checkpoints are as fresh as ever asks nothing, and so does one that is catching up.
type lateness struct {
	// leastAge is of any checkpoint on arrival. It includes the difference between the clocks.
	leastAge time.Duration
	seen     bool
	pause    time.Duration
	lookAt   time.Time
}

// due notes a checkpoint's arrival, and reports whether to look at the twins now.
func (l *lateness) due(checkpoint Timestamp, now time.Time) bool {
	age := now.Sub(checkpoint.Time())
	if !l.seen || age < l.leastAge {
		l.leastAge, l.seen = age, true
	}
	if age-l.leastAge < trailingBy {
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

// leaveIfTrailing fails the stream if a twin is well ahead of its node. It compares what the nodes
// say of themselves, so a slow reader, or a checkpoint that is late everywhere, causes no reconnect.
func (s *stream) leaveIfTrailing() {
	// All checkpoints may leap between two nodes' answers, but hardly twice in a row.
	s.probe(errTrailing, func() bool { return s.trailsTwin() && s.trailsTwin() }) //nolint:staticcheck // Each call asks anew.
}

func (s *stream) trailsTwin() bool {
	trails := func(nodes []captureNode) bool {
		own := slices.IndexFunc(nodes, func(n captureNode) bool { return n.address == s.address })
		return own >= 0 && slices.ContainsFunc(nodes, func(n captureNode) bool {
			return n.shard == nodes[own].shard && n.timeline == nodes[own].timeline && !n.suspect && n.checkpoint > nodes[own].checkpoint.Add(trailingBy)
		})
	}
	nodes, _ := s.conn.client.survey(s.ctx, s.conn.keys, s.conn.silence, trails)
	return trails(nodes)
}
