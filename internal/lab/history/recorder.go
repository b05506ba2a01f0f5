package history

import (
	"sync"
	"time"
)

// A Recorder lets concurrent clients share one History and its clock.
type Recorder struct {
	epoch time.Time

	mu      sync.Mutex
	history History
}

// NewRecorder starts the clock of a new history.
func NewRecorder(process string) *Recorder {
	return &Recorder{epoch: time.Now(), history: History{Process: process}}
}

// Now reads the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.epoch) }

// TrustClocks records that the cluster has had this machine's clock throughout.
func (r *Recorder) TrustClocks() { r.Update(func(h *History) { h.Epoch = r.epoch }) }

// Since returns the interval from call until now.
func (r *Recorder) Since(call time.Duration) Interval { return Interval{call, r.Now()} }

// Update runs change with the history to itself.
func (r *Recorder) Update(change func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}

// History returns what was recorded. Call it once every client has stopped.
func (r *Recorder) History() *History { return &r.history }
