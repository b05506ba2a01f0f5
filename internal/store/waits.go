package store

import (
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A waitMeter divides the time between two rises of the watermark among the steps that it waited for. Only the loop uses it.
type waitMeter struct {
	step   pb.Wait
	since  time.Time
	micros [pb.StoreWaits]uint64
	latest uint64 // The highest watermark so far.
}

// await ends one wait, and begins the next.
func (m *waitMeter) await(step pb.Wait, now time.Time) {
	m.micros[m.step] += uint64(now.Sub(m.since).Microseconds())
	m.step, m.since = step, now
}

// label gives a watermark its waits, if it has risen.
func (m *waitMeter) label(w *pb.Watermark, now time.Time) {
	if w.Ts > m.latest {
		m.await(m.step, now)
		micros := m.micros
		w.WaitedMicros, m.latest = micros[:], w.Ts
		clear(m.micros[:])
	}
}
