package committer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/rangefeed/rangefeed/internal/commitcall"
)

const (
	// A search pauses for up to maxProbePause. After eagerTries, which outlast an election, it pauses for latePause.
	maxProbePause, eagerTries, latePause = 50 * time.Millisecond, 40, 400 * time.Millisecond
	// After probeTimeout the next replica is asked. The answer still counts if it comes.
	probeTimeout   = 700 * time.Millisecond
	triesPerLookUp = 8
	// A search rests once nobody has asked for its route in wantedFor.
	wantedFor = 2 * time.Second
)

// usable reports whether a call for key can be sent on r. If not, it has the leader searched for.
func (c *Client) usable(r *route, key []byte) bool {
	if r.search == nil && r.region != nil && c.linkTo(r.peer.GetStoreId()).usable() {
		return true
	}
	c.doubt(r, key, "")
	return false
}

func (c *Client) doubt(r *route, key []byte, obstacle string) {
	if r.search == nil {
		r.search = &search{found: make(chan struct{})}
	}
	r.key, r.wantedAt, r.obstacle = bytes.Clone(key), c.now, cmp.Or(obstacle, r.obstacle)
	if !r.running && !r.retired {
		r.running = true
		c.searchSoon(r)
	}
}

func (c *Client) searchSoon(r *route) {
	s, pause := r.search, backOff(r.tries, maxProbePause)
	if s.probe = nil; s.tries > eagerTries {
		pause = latePause
	}
	c.after(pause, func() {
		if r.search == s {
			c.searchOn(r)
		}
	})
}

// searchOn takes the next step in finding a route's leader.
func (c *Client) searchOn(r *route) {
	s := r.search
	s.waiting = slices.DeleteFunc(s.waiting, func(call *call) bool { return call.ended || call.parked != r })
	if s.running = len(s.waiting) > 0 || c.now.Sub(s.wantedAt) < wantedFor; !s.running {
		return
	}
	s.tries++
	if r.region == nil && len(s.waiting) > 0 {
		s.key = s.waiting[s.tries%len(s.waiting)].key
	}
	switch {
	case r.region == nil || (s.stale || s.tries%triesPerLookUp == 0) && c.futile.TokensAt(c.now) >= 1:
		key := s.key
		c.futile.ReserveN(c.now, 1)
		c.spawn(func() {
			err := c.lookUp(c.ctx, key, r) // Without control, the replicas that are known must do.
			c.do(func() {
				if r.search != s {
					return
				}
				if s.stale = false; err != nil && r.region == nil {
					s.obstacle = err.Error()
				}
				c.sendProbe(r)
			})
		})
	default:
		c.sendProbe(r)
	}
}

// A probe asks a replica for the locks on one key. That has no effect, and only a leader answers it.
type probe struct {
	call
	search *search
}

// sendProbe asks the replica that was last named as leader, or else the next.
func (c *Client) sendProbe(r *route) {
	peers := r.region.GetPeers()
	if !r.hinted || !c.linkTo(r.peer.GetStoreId()).usable() {
		at := slices.IndexFunc(peers, func(p *metapb.Peer) bool { return p.GetStoreId() == r.peer.GetStoreId() })
		for i := range peers {
			if r.aim(peers[(at+1+i)%len(peers)]); c.linkTo(r.peer.GetStoreId()).usable() {
				break
			}
		}
	}
	if r.hinted = false; r.region == nil {
		c.searchSoon(r)
		return
	}
	if l := c.linkTo(r.peer.GetStoreId()); !l.usable() {
		r.obstacle = l.obstacle
		c.searchSoon(r)
		return
	}
	p := &probe{search: r.search}
	p.errand, p.key, p.route, r.probe = p, r.key, r, p
	c.send(&p.call)
	c.after(probeTimeout, func() { p.hindered(c) })
}

func (p *probe) request(b, context []byte) (commitcall.Kind, []byte) {
	return commitcall.ScanLock, encode(appendContext(b, context), &kvrpcpb.ScanLockRequest{MaxVersion: 1, StartKey: p.key, EndKey: append(slices.Clip(p.key), 0), Limit: 1})
}

func (p *probe) hindered(c *Client) {
	if p.ended = true; p.route.search == p.search && p.search.probe == p {
		c.searchSoon(p.route)
	}
}

func (p *probe) answered(c *Client, reply Reply) {
	r := p.route
	if r.search != p.search {
		return
	}
	switch e, ok := regionErrorOf(reply); {
	case !ok:
	case e == nil || e.GetServerIsBusy() != nil:
		r.aim(p.peer)
		c.trust(r)
	default:
		r.obstacle = e.GetMessage()
		if c.heed(&p.call, e) && r.search == p.search && r.probe == p && p.redirects == 0 {
			c.sendProbe(r)
			if r.probe != nil {
				r.probe.redirects++
			}
		}
	}
	p.hindered(c)
}

// heed learns what it can from a region error, and reports whether the call now has a better way to go.
func (c *Client) heed(call *call, e *errorpb.Error) bool {
	r := call.route
	for _, region := range e.GetEpochNotMatch().GetCurrentRegions() {
		c.learn(region, call.peer.GetStoreId())
	}
	if r.retired || r.peer != call.peer {
		return true
	}
	if hint := e.GetNotLeader().GetLeader(); hint.GetStoreId() != 0 && hint.GetStoreId() != r.peer.GetStoreId() && c.linkTo(hint.GetStoreId()).usable() {
		if r.aim(cmp.Or(peerOn(r.region, hint.GetStoreId()), hint)); r.search != nil {
			r.hinted = true
		}
		return true
	}
	if e.GetStoreNotMatch().GetActualStoreId() != 0 { // Its address has passed to another.
		c.linkTo(call.peer.GetStoreId()).hangUp()
	}
	if e.GetNotLeader() == nil {
		c.doubt(r, call.key, e.GetMessage())
		r.stale = true
	}
	return false
}

func (r *route) aim(peer *metapb.Peer) {
	if r.peer != peer {
		r.peer, r.context = peer, nil
	}
}

// trust ends a search, and lets the calls go on that have waited for it.
func (c *Client) trust(r *route) {
	s := r.search
	if r.search = nil; s == nil {
		return
	}
	close(s.found)
	for _, call := range s.waiting {
		if call.parked == r && !call.ended {
			c.release(call)
		}
	}
}

// contextOf returns the context of a call, encoded.
func (c *Client) contextOf(call *call) []byte {
	r := call.route
	if r.peer == call.peer && r.context != nil {
		return r.context
	}
	context := encode(nil, &kvrpcpb.Context{
		RegionId: r.region.GetId(), RegionEpoch: r.region.GetRegionEpoch(), Peer: call.peer,
		ClusterId: c.cfg.Control.Header().GetClusterId(), ResourceGroupTag: c.cfg.OwnerTag, RequestSource: c.cfg.OwnerSource,
	})
	if r.peer == call.peer {
		r.context = context
	}
	return context
}
