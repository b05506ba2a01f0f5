package replica

import (
	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// These say about how many microseconds of the loop each thing takes. They need only be
// right within a factor of two or so: they bound a turn, and decide nothing else.

// messageWork is for a message from a peer, and what Raft makes of it.
const messageWork admission.Work = 5

// lockCopies is how often a large transaction's prewrite is written: in the Raft log, and
// as saved locks. Its commit is written once.
const lockCopies = 2

func requestWork(keys int) admission.Work { return admission.Work(3 + keys/2) }

func readWork(view *txn.Range) admission.Work {
	return admission.Work(10*view.Seeks + view.Examined/32)
}

// proposalWork includes applying the effects, since that must fit into a turn too.
func proposalWork(e *txn.Effects) admission.Work { return 8 + applyWork(len(e.Writes), e.Bytes) }

func applyWork(writes, bytes int) admission.Work { return admission.Work(2*writes + bytes/256) }

func bytesWritten(e *txn.Effects) int {
	if e.Locks() {
		return lockCopies * e.Bytes
	}
	return e.Bytes
}
