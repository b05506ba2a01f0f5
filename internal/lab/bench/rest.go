package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// settleBeforeRest lets the stores save what the load has left in their journals.
	settleBeforeRest = 3 * time.Second
	restTime         = 10 * time.Second
)

// hush ends the probes of the oracle's clock, whose timestamps would keep the stores from resting.
func (st *stage) hush(context.Context) error {
	st.stopProbes()
	return nil
}

// noteRest measures a cluster that has no clients. It reads the nodes' metrics only at the two
// ends of that time, since a reading in each second would be much of what a store then does.
func (st *stage) noteRest(ctx context.Context) error {
	web := rpc.HTTPClient(st.certs)
	defer web.CloseIdleConnections()
	meters, err := st.nodeMeters(ctx, web)
	if err != nil {
		return err
	}
	sleep.For(ctx, settleBeforeRest)
	began := time.Now()
	readMeters(ctx, meters, restTime)
	segments := machineSegments()
	if !sleep.For(ctx, restTime) {
		return ctx.Err()
	}
	segments, elapsed := machineSegments()-segments, time.Since(began).Seconds()
	used := readMeters(ctx, meters, restTime)
	store := used["store"]
	if store == nil {
		return fmt.Errorf("no store gave its metrics within %s", restTime)
	}
	storeSeconds := elapsed * float64(store.Nodes)
	st.note("at rest, thousandths of a core for each store", 1000*store.CPUSeconds/storeSeconds)
	st.note("at rest, frames a second from each store to its peers", store.Counters["rangefeed_store_peer_frames_total"]/storeSeconds)
	st.note("at rest, bytes a second to each store's engine", store.Counters["rangefeed_store_disk_written_bytes_total"]/storeSeconds)
	if st.cluster != nil && segments > 0 {
		st.note("at rest, all of this machine's TCP segments a second, for each store", segments/restTime.Seconds()/float64(store.Nodes))
	}
	for _, role := range []string{"control", "capture"} {
		if u := used[role]; u != nil {
			st.note("at rest, cores for all of "+role, u.CPUSeconds/elapsed)
		}
	}
	return nil
}

// machineSegments returns how many TCP segments this machine has sent, or 0 if its kernel does not say.
func machineSegments() float64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	counts, err := self.Snmp()
	if err != nil || counts.OutSegs == nil {
		return 0
	}
	return *counts.OutSegs
}
