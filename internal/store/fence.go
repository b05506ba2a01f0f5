package store

import "time"

const (
	// A busy store's probes ride on frames that are sent anyway, so it takes a fence
	// for about every second sync, within these bounds.
	minFenceInterval   = 5 * time.Millisecond
	maxBusyInterval    = 10 * time.Millisecond
	syncsPerFence      = 2
	busySyncsPerSecond = 100
	// For a quiet store each fence is a frame to each peer and one back.
	quietIntervalPerPeer = 5 * time.Millisecond
	maxQuietInterval     = 60 * time.Millisecond
	// Each fence is also a message to the oracle and to every capture node, and
	// those hear from all stores.
	fenceIntervalPerStore = 125 * time.Microsecond
)

func fenceInterval(syncsPerSecond float64, peers, stores int) time.Duration {
	interval := min(time.Duration(syncsPerFence*float64(time.Second)/max(syncsPerSecond, 1)), maxBusyInterval)
	interval = max(interval, minFenceInterval, time.Duration(stores)*fenceIntervalPerStore)
	if syncsPerSecond < busySyncsPerSecond {
		interval = max(interval, min(time.Duration(peers)*quietIntervalPerPeer, maxQuietInterval))
	}
	return interval
}

// fenceForever sets the pace of watermarks, and so the floor of checkpoint lag.
func (s *store) fenceForever() {
	var interval time.Duration
	var syncs uint64
	for pacedAt := time.Now(); ; {
		began := time.Now()
		fence, err := s.link.Timestamp(s.ctx)
		if err != nil {
			return
		}
		s.do(func() { s.host.Fence(fence) })
		if stats, elapsed := s.stats.Load(), began.Sub(pacedAt); interval == 0 || elapsed >= 2*reportInterval {
			view, _ := s.link.View()
			interval = fenceInterval(float64(stats.Syncs-syncs)/max(elapsed.Seconds(), 1), len(stats.Peers), len(view.Stores))
			syncs, pacedAt = stats.Syncs, began
		}
		if !s.pause(interval - time.Since(began)) {
			return
		}
	}
}
