package quorum

import (
	"context"
	"slices"
	"time"
)

const (
	// A disk is judged by the last pacedSaves of the identity, each of which syncs twice. That is three seconds or more.
	pacedSaves = 6
	// It is slow if each took slowSave, and slowFactor times as long as any of a peer's.
	slowSave, slowFactor = 200 * time.Millisecond, 4
)

// A pace is how long a node's latest saves took, the oldest first. It is a pure core.
type pace struct {
	took  [pacedSaves]time.Duration
	began time.Time // Zero unless a save is under way.
}

func (p *pace) end(now time.Time) {
	copy(p.took[:], p.took[1:])
	p.took[pacedSaves-1], p.began = now.Sub(p.began), time.Time{}
}

// slowest counts a save that is under way too. It returns 0 until there have been enough.
func (p *pace) slowest(now time.Time) time.Duration {
	switch {
	case p.took[0] == 0:
		return 0
	case p.began.IsZero():
		return slices.Max(p.took[:])
	}
	return max(slices.Max(p.took[:]), now.Sub(p.began))
}

// outpacedBy returns the quickest peer if this node's disk alone is slow, or else "". With a second node
// slow or absent, every write waits for a slow disk whoever leads. A peer that hears fewer stores would be no better.
func (p *pace) outpacedBy(me hello, peers []hello) (peer string) {
	own := slices.Min(p.took[:])
	if own < slowSave || len(peers) < 2 || len(peers) != len(me.Peers)-1 {
		return ""
	}
	least := own
	for _, h := range peers {
		if !h.Serving || h.SlowestSave == 0 || slowFactor*h.SlowestSave > own || h.Hears < me.Hears {
			return ""
		}
		if h.SlowestSave < least {
			peer, least = h.Peer, h.SlowestSave
		}
	}
	return peer
}

// timeSave notes that a save begins.
func (q *Quorum) timeSave() (end func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pace.began = time.Now()
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.pace.end(time.Now())
	}
}

// OutpacedBy returns the peer that should lead in this node's place because this node's disk alone is slow, or "".
func (q *Quorum) OutpacedBy() (peer string) {
	me, peers := q.hello(), q.freshHellos()
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.pace.outpacedBy(me, peers)
}

// MakeWay passes etcd's lead to a peer, if this node has it, and reports whether another node now leads.
// It is more patient than StepDown, since a slow disk delays each message of the hand-over.
func (q *Quorum) MakeWay(ctx context.Context, peer string) bool {
	if m, err := q.servingMember(); err == nil && q.Leads() {
		_ = passLead(ctx, m.Server, peer, passOnTimeout) // It is as good if the third node wins.
	}
	return q.HasLeader() && !q.Leads()
}
