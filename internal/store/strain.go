package store

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// strainWindow is how far back a report looks. Refusals and conflicts come in
	// bursts, and status would flicker if it showed only the latest moment.
	strainWindow = 3 * time.Second
	// minHotConflicts is the conflicts a second from which a key is worth naming.
	// The alert RangefeedHotKey has the same figure.
	minHotConflicts = 50
)

// A strainSample is what a store's clients had met with by one moment.
type strainSample struct {
	at      time.Time
	refused map[string]float64 // By reason, since the process began.
	hottest admission.HotKey
}

// A strainMeter turns samples into the refusals and the hot key that status shows.
type strainMeter struct {
	mu sync.Mutex
	// samples are those within the window, after the last one from before it.
	samples []strainSample
}

// add takes a sample. Each result is nil unless there was such a thing within the window.
func (m *strainMeter) add(now strainSample) (*pb.Refusals, *pb.HotKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples = append(m.samples, now)
	for len(m.samples) > 1 && now.at.Sub(m.samples[1].at) >= strainWindow {
		m.samples = m.samples[1:]
	}
	return refusalsBetween(m.samples[0], now), latestHotKey(m.samples[1:])
}

func refusalsBetween(from, to strainSample) *pb.Refusals {
	var total, most float64
	var commonest string
	for _, reason := range slices.Sorted(maps.Keys(to.refused)) {
		n := to.refused[reason] - from.refused[reason]
		total += n
		if n > most {
			most, commonest = n, reason
		}
	}
	elapsed := to.at.Sub(from.at)
	if total <= 0 || elapsed <= 0 {
		return nil
	}
	return &pb.Refusals{PerSecond: uint64(math.Ceil(total / elapsed.Seconds())), Reason: commonest}
}

func latestHotKey(samples []strainSample) *pb.HotKey {
	for _, s := range slices.Backward(samples) {
		if s.hottest.PerSecond >= minHotConflicts {
			return &pb.HotKey{Key: []byte(s.hottest.Key), ConflictsPerSecond: uint64(s.hottest.PerSecond)}
		}
	}
	return nil
}
