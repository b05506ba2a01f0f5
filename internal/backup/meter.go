package backup

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
)

// reportInterval is the least time between two lines of progress.
const reportInterval = 2 * time.Second

// A Meter logs the progress of one step after another, and the time that is left. It is safe for concurrent use.
type Meter struct {
	Log *slog.Logger

	mu              sync.Mutex
	what            string
	done, total     uint64
	began, reported time.Time
}

// Begin starts a step. Its total may be an estimate.
func (m *Meter) Begin(what string, totalBytes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.what, m.done, m.total, m.began, m.reported = what, 0, totalBytes, time.Now(), time.Now()
	m.Log.Info(what, "size", humanize.Bytes(totalBytes))
}

// Add notes that some more is done.
func (m *Meter) Add(bytes uint64) { m.Revise(bytes, bytes) }

// Revise is Add for work whose size has turned out to differ from what the total had expected.
func (m *Meter) Revise(bytes, expected uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.total = m.total - min(expected, m.total-m.done) + bytes
	if m.done += bytes; time.Since(m.reported) < reportInterval || m.done == 0 {
		return
	}
	m.reported = time.Now()
	perSecond := float64(m.done) / time.Since(m.began).Seconds()
	m.Log.Info(m.what, "done", fmt.Sprintf("%d%%", 100*m.done/m.total), "of", humanize.Bytes(m.total),
		"rate", humanize.Bytes(uint64(perSecond))+"/s", "time_left", (time.Duration(float64(m.total-m.done)/perSecond+1) * time.Second).String())
}
