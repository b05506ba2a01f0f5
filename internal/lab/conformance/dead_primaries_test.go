package conformance

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestARangeWithoutAQuorumStopsNoWritesToOtherRanges(t *testing.T) {
	s := startSite(t, cluster.Config{Stores: 5, Captures: 1})
	s.killUntilNamed(2)
	// A commit over a key below "m" and one above leaves just this behind when it fails.
	lockSecondary := func(name string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		primary, secondary := []byte("a/"+name), []byte("z/"+name)
		txn := must(s.db.Begin())
		for _, key := range [][]byte{primary, secondary} {
			if err := txn.Set(key, key); err != nil {
				return err
			}
		}
		committer := must(transaction.TxnProbe{KVTxn: txn}.NewCommitter(1))
		return committer.PrewriteMutations(ctx, committer.MutationsOfKeys([][]byte{secondary}))
	}
	for round := range 3 { // One round does not always leave every share used up.
		var wg sync.WaitGroup
		for worker := range 64 {
			wg.Go(func() {
				for i := range 100 { // Some may be shed, which says nothing of the share.
					if err := lockSecondary(fmt.Sprint(round, "/", worker, "/", i)); err != nil && strings.Contains(err.Error(), "its share") {
						return
					}
				}
			})
		}
		wg.Wait()
		for i := range 20 { // Each of the client's connections has a share of its own.
			// A store needs a few seconds to tell a dead range from a slow one. The range stays dead throughout.
			s.eventually("the sound range takes a write", func() bool {
				txn := must(s.db.Begin())
				s.must(txn.Set(fmt.Append(nil, "z/alone/", round, "/", i), []byte("sound")))
				return txn.Commit(s.context()) == nil
			})
		}
	}
}
