package pdconn

import "time"

const (
	// maxBatchesInFlight bounds a Conn's unanswered batches of requests for timestamps.
	maxBatchesInFlight = 4
	// minBatchGap is the least time between two batches that overlap. A shorter wait is not worth another message.
	minBatchGap = 2 * time.Millisecond
)

// An Overlap decides when a batch may follow others that are still unanswered.
//
// Where the oracle is far away, that spares a request most of the wait for the batch before it. Where the
// oracle is busy, more batches would only lengthen its queue. So the quickest answer is taken for the
// distance, and only that part of the wait is overlapped. See journal/cheap-steps.md.
type Overlap struct{ quickest, latest time.Duration }

// Observe takes how long a batch waited for its answer.
func (o *Overlap) Observe(took time.Duration) {
	if o.latest = took; o.quickest == 0 || took < o.quickest {
		o.quickest = took
	}
}

// Gap returns how long after the last batch the next may be sent, or false if it must wait for an answer.
func (o *Overlap) Gap(inFlight int) (time.Duration, bool) {
	if inFlight == 0 {
		return 0, true
	}
	allowed := min(int(o.quickest/minBatchGap), maxBatchesInFlight)
	if inFlight >= allowed {
		return 0, false
	}
	queueing := o.latest - o.quickest
	return o.quickest/time.Duration(allowed) + queueing, true
}
