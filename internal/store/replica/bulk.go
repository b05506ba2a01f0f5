package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

const (
	// maxDebtTicks bounds how long other stores' writes can keep our own waiting.
	maxDebtTicks = 10
	// lockCopies is how often a large transaction's prewrite is written: in the
	// journal, and as saved locks. Its commit, which the checkpoint waits for, is
	// written once, and so may go faster.
	lockCopies = 2
)

// bulk paces large writes. Unpaced, one large transaction fills the memtables
// faster than they are flushed, and the engine then stalls every range of the
// store for long enough to cause elections. Small writes never wait here.
type bulk struct {
	written  int        // Bytes, less what past ticks have allowed.
	admitted int        // Bytes of bulk requests proposed in this tick.
	starved  int        // Ticks since one was released.
	waiting  []*Request // Their connections bound how many.
}

func (h *Host) bulkHasRoom() bool {
	return max(h.bulk.written, h.bulk.admitted) < h.limits.BytesPerTick
}

// holdBulk reports whether it has kept req, whose effects are e, for later.
func (h *Host) holdBulk(req *Request, e *txn.Effects) bool {
	b, bytes := &h.bulk, e.Bytes
	if bytes <= h.limits.BulkBytes {
		return false
	}
	if !req.cleared && (len(b.waiting) > 0 || !h.bulkHasRoom()) {
		b.waiting = append(b.waiting, req)
		return true
	}
	if e.Locks() {
		bytes *= lockCopies
	}
	req.cleared, b.admitted = false, b.admitted+bytes
	return false
}

// releaseBulk lets a tick's worth go. A late tick shows that the store has less
// to give than the pace assumes, so large writes then rest for as long again.
func (h *Host) releaseBulk(elapsed time.Duration) {
	b, allowed := &h.bulk, h.limits.BytesPerTick
	b.written += allowed * int(max(elapsed/TickInterval-1, 0))
	b.written, b.admitted = min(max(b.written-allowed, 0), maxDebtTicks*allowed), max(b.admitted-allowed, 0)
	b.starved++
	for len(b.waiting) > 0 && (h.bulkHasRoom() || b.starved > maxDebtTicks) {
		req := b.waiting[0]
		b.waiting[0], b.waiting, b.starved = nil, b.waiting[1:], 0
		req.cleared, req.deadline = true, h.now+maxParkedTime
		h.run(req)
	}
}
