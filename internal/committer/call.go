package committer

import (
	"cmp"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/rangefeed/rangefeed/internal/commitcall"
)

// maxRedirects is how often a call follows a store's word on who leads, before it waits for a probe.
const maxRedirects = 3

// A call is one request on its way to the leader of a key's range.
type call struct {
	errand errand
	key    []byte

	route *route
	peer  *metapb.Peer // That it was last meant for.
	link  *link        // That has it queued or in flight.
	id    uint64       // It is zero unless the call is in flight.
	bytes int
	// parked is the route for whose leader it waits. It may be in flight meanwhile, at a store that is in doubt.
	parked    *route
	sweeps    int // Since it was sent.
	redirects int
	lost      bool // A copy has gone unanswered, and may have had its effect.
	ended     bool // It is not to be sent again.
	obstacle  string
}

// An errand is what a call is for.
type errand interface {
	// request appends the body. It is called for each copy, with the context that names the call's route.
	request(b, context []byte) (commitcall.Kind, []byte)
	answered(*Client, Reply)
	// hindered is called when the call would have to be sent again, or wait for a leader. It may end the call.
	hindered(*Client)
}

// hindrance says what the call has last met.
func (call *call) hindrance() string {
	switch {
	case call.parked != nil:
		return cmp.Or(call.parked.obstacle, call.obstacle)
	case call.link != nil:
		return cmp.Or(call.link.obstacle, call.obstacle)
	}
	return call.obstacle
}

// dispatch sends a call again, or parks it.
func (c *Client) dispatch(call *call) {
	if call.errand.hindered(c); call.ended {
		return
	}
	if call.route = c.routes.find(call.key); c.usable(call.route, call.key) {
		c.send(call)
	} else {
		call.route.park(call)
	}
}

// watch parks a call that is in flight, until a probe has found out whether its store still leads.
func (c *Client) watch(call *call, obstacle string) {
	if call.parked != nil {
		return
	}
	if call.errand.hindered(c); !call.ended {
		r := c.routes.find(call.key)
		c.doubt(r, call.key, obstacle)
		r.park(call)
	}
}

// release takes on a call whose route has a leader again.
func (c *Client) release(call *call) {
	if call.parked = nil; call.id == 0 {
		c.dispatch(call)
		return
	}
	r := c.routes.find(call.key)
	switch {
	case !c.usable(r, call.key):
		r.park(call)
	case r.peer.GetStoreId() != call.link.store:
		c.unanswered(call)
	}
}

// unanswered gives up the copy that is in flight, and sends another.
func (c *Client) unanswered(call *call) {
	call.link.land(call)
	call.lost, call.parked = true, nil
	c.dispatch(call)
}

// misrouted takes a store's word that it does not serve a call's range.
func (c *Client) misrouted(call *call, e *errorpb.Error) {
	call.obstacle = e.GetMessage()
	if call.redirects++; !c.heed(call, e) || call.redirects > maxRedirects {
		c.doubt(c.routes.find(call.key), call.key, call.obstacle)
	}
	if call.errand.hindered(c); call.redirects <= maxRedirects {
		c.dispatch(call)
	} else { // A leader may answer probes and yet take no parts.
		c.after(backOff(call.redirects-maxRedirects, maxResendPause), func() { c.dispatch(call) })
	}
}
