package web

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A sample is the worst of a second's readings, since a failover may take less.
	readingsPerSample = 4
	maxSamples        = 600
	// maxRecent readings give a consumer's pace.
	maxRecent = 6
	// reportDue is the longest that a healthy node goes between reports.
	reportDue = time.Second
	// late is the lag that needs explaining.
	late = time.Second
)

// A history is the readings so far. It is a pure core.
type history struct {
	samples []sample
	recent  []Reading // The first of each sample, oldest first.
	count   int
}

// A sample is one point of the chart. A nil lag had nothing to measure.
type sample struct {
	At        int64  `json:"at"` // Unix milliseconds.
	StoresMs  *int64 `json:"stores_ms"`
	CaptureMs *int64 `json:"capture_ms"`
}

func (h *history) add(r Reading) {
	if h.count++; h.count%readingsPerSample != 1 {
		last, next := &h.samples[len(h.samples)-1], r.sample()
		last.StoresMs, last.CaptureMs = worse(last.StoresMs, next.StoresMs), worse(last.CaptureMs, next.CaptureMs)
		return
	}
	h.samples = append(h.samples[max(0, len(h.samples)+1-maxSamples):], r.sample())
	h.recent = append(h.recent[max(0, len(h.recent)+1-maxRecent):], r)
}

func (r Reading) sample() sample {
	s := sample{At: r.Now.Time().UnixMilli()}
	if r.Oldest.Resolved != 0 {
		lag := r.rangeLag(r.Oldest)
		for _, store := range r.Stores {
			if store.Leaders > 0 {
				lag = max(lag, r.storeLag(store.ID))
			}
		}
		s.StoresMs = millis(lag)
	}
	if c := r.slowestCapture(); c != nil {
		s.CaptureMs = millis(r.captureLag(*c))
	}
	return s
}

func worse(a, b *int64) *int64 {
	if a == nil || b != nil && *b > *a {
		return b
	}
	return a
}

func millis(d time.Duration) *int64 { return new(d.Milliseconds()) }

// lag is how far behind ts was when its report arrived, age ago. Counting the
// time since then would show the interval between reports, which is longer than
// a healthy lag. Once the next report is overdue, all of that time counts.
func (r Reading) lag(ts timestamp.TS, age time.Duration) time.Duration {
	if age > reportDue {
		age = 0
	}
	return max(0, r.Now.Sub(ts)-age)
}

func (r Reading) storeLag(id uint64) time.Duration {
	w, heard := r.Watermarks[id]
	if !heard {
		return 0
	}
	// A store that wakes from a pause first repeats a watermark of ranges it has lost.
	return r.lag(max(w.TS, r.Oldest.Resolved), w.Age)
}

func (r Reading) rangeLag(s frontier.Status) time.Duration {
	lag := r.lag(s.Resolved, r.Watermarks[s.Store].Age)
	// Capture hears of a new leader before control does, and its checkpoint covers every range.
	for _, c := range r.Captures {
		lag = min(lag, r.lag(c.Checkpoint, 0))
	}
	return lag
}

func (r Reading) captureLag(c adminapi.Capture) time.Duration {
	return r.lag(c.Checkpoint, r.CaptureAges[c.Address])
}

// slowestCapture returns nil if none is up and has a checkpoint.
func (r Reading) slowestCapture() (slowest *adminapi.Capture) {
	for _, c := range r.Captures {
		if c.Up && c.Checkpoint != 0 && (slowest == nil || r.captureLag(c) > r.captureLag(*slowest)) {
			slowest = &c
		}
	}
	return slowest
}
