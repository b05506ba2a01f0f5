package quorum

import (
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// barrenTicks is how far every node's age may rise while a leader commits nothing. A sound one commits
	// at least once in compactInterval. Ages rise only as disks are written, so a slow machine takes longer.
	barrenTicks = 8
	// yieldTimeout is how long such a leader keeps silent if no peer takes over. It is several election timeouts.
	yieldTimeout = 2 * time.Second
)

// A drought finds a leader that commits nothing although all nodes are at work. That happens if its
// heartbeats arrive and its entries do not, as with a wrong MTU. It is a pure core.
type drought struct {
	committed uint64
	began     map[string]age // Each node's, when it was first seen serving under that commit index.
}

// observe takes this node's hello and those of the peers that have just answered. It reports whether
// this node should give up the lead. That is never so unless all the others are there to elect a successor.
func (d *drought) observe(committed uint64, me hello, peers []hello) (barren bool) {
	if d.began == nil || !me.Leads || committed != d.committed {
		*d = drought{committed, map[string]age{}}
	}
	waited := 0
	for _, h := range append(peers, me) {
		if began, seen := d.began[h.Peer]; !seen || !h.Serving || h.Age.Admitted != began.Admitted {
			d.began[h.Peer] = h.Age
		} else if h.Age.Ticks >= began.Ticks+barrenTicks {
			waited++
		}
	}
	return len(me.Peers) > 2 && waited == len(me.Peers)
}

// keepYielding has a leader that cannot commit fall silent, so that its peers elect one of themselves. StepDown
// would not do, since a transfer waits for a follower to catch up. To Raft the silence is a broken network. So unlike
// a member that was stopped, this one needs nobody's leave to go on.
func (q *Quorum) keepYielding(ctx context.Context, m *member) {
	succeeded := func() bool { return slices.ContainsFunc(q.freshHellos(), func(h hello) bool { return h.Leads }) }
	for d := (drought{}); sleep.For(ctx, tickInterval/2); {
		if !d.observe(m.Server.CommittedIndex(), q.hello(), q.freshHellos()) {
			continue
		}
		q.cfg.Log.Warn("this control node leads etcd and can commit nothing, although its peers answer, so it lets them elect another; check the MTU of its network")
		m.Server.PauseSending()
		for began := time.Now(); !succeeded() && time.Since(began) < yieldTimeout && sleep.For(ctx, retryPause); {
		}
		m.Server.ResumeSending()
		d = drought{}
	}
}
