package replica

import (
	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// These say about how many microseconds of the loop each thing takes. They need only be
// right within a factor of two or so: they bound a turn, and decide nothing else.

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

// A range with over largeLockBytes of locks is amid large transactions, which would take all of
// the pace for bulk writes for seconds on end. At that pace they made the commits of the stores'
// other ranges several times slower, so their bytes count largeWeight times.
const largeLockBytes, largeWeight = 1 << 20, 3

// needlessKeyBytes is what a key of a needless rollback counts for beside its length. Short keys cost
// far more in time than in bytes, and here no prewrite has paid for them.
const needlessKeyBytes = 512

// pacedBytes is what effects on t use up of the pace for bulk writes.
func pacedBytes(class admission.Class, e *txn.Effects, t *txn.Table) int {
	bytes := e.Bytes
	if e.Locks() {
		bytes *= lockCopies
	}
	if class == admission.BulkNeedless {
		bytes += needlessKeyBytes * len(e.Writes)
	}
	if t.Size().Bytes > largeLockBytes {
		bytes *= largeWeight
	}
	return bytes
}
