package lockquota

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// oneTable is the Tables of a store with one range. It counts how often that is looked up.
type oneTable struct {
	table *txn.Table
	looks int
}

func (o *oneTable) Table(uint64) *txn.Table { o.looks++; return o.table }
func (o *oneTable) Holders() []*txn.Holder  { return o.table.Holders() }

// Writers that have gone may have left tens of thousands, and each look hashes a primary.
func TestTheTransactionsOfAnIdleWriterAreNotLookedAtInEveryTick(t *testing.T) {
	id := txn.ID{Start: 1, Primary: "k"}
	table := &oneTable{table: &txn.Table{}}
	applier := &txn.Applier{Engine: engine.NewMemory()}
	prewrite := txn.Prewrite(&kvrpcpb.PrewriteRequest{StartVersion: 1, PrimaryLock: []byte("k"), Mutations: []*kvrpcpb.Mutation{{Key: []byte("k"), Value: []byte("v")}}})
	applier.Apply(table.table, prewrite.Eval(&txn.Range{Table: table.table, Applier: applier}).Effects, 0, nil)
	left := &opening{start: id.Start, claims: []claim{{start: id.Start, mark: markOf(id)}}}
	q := Quota{tables: table, open: openLimit{silent: func(string) bool { return false }, writers: map[txn.Writer]*share{1: {opened: []*opening{left}}}}}
	c := &q.open
	run := func(d time.Duration) {
		for end := c.now + d; c.now < end; {
			q.Tick(c.now + 20*time.Millisecond)
		}
	}
	if run(10 * time.Second); table.looks > 5 || len(c.writers) != 1 {
		t.Errorf("it was looked at %d times, and %d writers are remembered", table.looks, len(c.writers))
	}
	table.table = nil
	if run(writerMemory); len(c.writers) != 0 {
		t.Error("the writer is remembered after its transaction has ended")
	}
}
