package lean

import (
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
)

// This is how TiKV's Go client backs off after ServerIsBusy. It takes no notice
// of the refusal's backoff_ms, and so neither does this client.
const (
	firstBusyPause = 2 * time.Second
	maxBusyPause   = 10 * time.Second
)

// backOff sends a call again some time after a store has refused it as too busy.
// Each call waits by itself. Parking it with the others of its range, as when
// the leader is unknown, would spare the store a load that real clients send.
func (c *Client) backOff(call *call, refusal *errorpb.ServerIsBusy) {
	if call.scout {
		c.trust(call.route)
	}
	t := call.txn
	t.result.Busy++
	t.result.Reason = refusal.GetReason()
	pause := t.BusyPause
	if pause == 0 {
		pause = jittered(firstBusyPause, maxBusyPause, call.busy)
	}
	call.busy, call.redirects = call.busy+1, 0
	if t.anchors != nil {
		c.partRefusedAsBusy(call, pause)
		return
	}
	if call.kind == prewrite && t.overdue(c.now.Add(pause)) {
		c.after(t.Deadline.Sub(c.now), func() { c.giveUp(call) })
		return
	}
	c.after(pause, func() { c.dispatch(call) })
}

// giveUp ends a prewrite whose transaction's deadline has come.
func (c *Client) giveUp(call *call) {
	t := call.txn
	if t.anchors != nil { // An earlier copy may have committed, and otherwise the other parts must hear of its end.
		call.cancel()
		c.dispatch(call)
		return
	}
	if call.lost { // An earlier copy may have taken the locks.
		t.locked = append(t.locked, call.share)
	}
	t.refused = true
	t.pending--
	if t.pending == 0 {
		c.phaseEnded(t, prewrite)
	}
}
