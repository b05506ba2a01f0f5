package oracle

import (
	"context"
	"errors"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// makeWayEvery is so long that a successor which turns out to reach no peer may always resign again.
	makeWayEvery = 2 * resignEvery
	// makeWayRetry follows a hand-over that failed. etcd takes no writes during one.
	makeWayRetry = 10 * time.Second
)

var errSlowDisk = errors.New("its disk is much slower than those of the other control nodes")

// keepMakingWay has a node whose disk alone is slow give up etcd's lead, and then its epoch. Each mark waits
// for the disks of both the leader and the holder, and is nearly used up by the time that a slow one has it.
func (o *Oracle) keepMakingWay(ctx context.Context) {
	q := o.cfg.Quorum
	for pause := raiseInterval; sleep.For(ctx, pause); {
		pause = raiseInterval
		peer := q.OutpacedBy()
		if peer == "" || !q.Leads() && !o.Active() {
			continue
		}
		if pause = makeWayRetry; !q.MakeWay(ctx, peer) {
			continue // As etcd's leader it would only claim the next epoch too.
		}
		pause = makeWayEvery
		o.cfg.Log.Warn("this control node's disk is much slower than the others', so it lets them lead; replace the disk")
		if t := o.term.Load(); t != nil {
			t.depose(errSlowDisk)
		}
	}
}
