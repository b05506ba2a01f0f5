package txn

import (
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
)

// AppendChanges appends the changes that the commit of these locks will make, with a timestamp of zero.
func (e *Effects) AppendChanges(b change.Block) change.Block {
	for _, w := range e.Writes {
		if w.kind.IsChange() {
			b = b.Append(change.Change{Key: w.Key, Value: w.value, Delete: w.kind == mvcc.Delete})
		}
	}
	return b
}
