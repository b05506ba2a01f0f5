package hostile

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// readBesideTwoFates has a writer give each of its starts two primaries, commit one and roll back the other.
// Two readers of db then meet one secondary each.
func readBesideTwoFates(tg target, db *txnkv.Client) {
	for round := 0; round < 40 && !tg.Failed(); round++ {
		key := func(prefix string) string { return fmt.Sprint(prefix, "/", round) }
		kept := tg.begin(key("a-kept"))
		undone := handTxn{tg, kept.start, key("t-undone")}
		kept.mustLock(kept.primary, key("m-kept"))
		undone.mustLock(undone.primary, key("m-undone"))
		kept.mustCommit()
		tg.mustAccept(undone.rollBack(undone.primary))
		at := tg.now()
		var readers sync.WaitGroup
		for key, want := range map[string]string{key("m-kept"): "v", key("m-undone"): ""} {
			readers.Go(func() {
				defer func() {
					if p := recover(); p != nil {
						tg.Errorf("in round %d the reader of %s panicked: %v", round, key, p)
					}
				}()
				got, err := db.GetSnapshot(at).Get(tg.Context(), []byte(key))
				if string(got.Value) != want {
					tg.Errorf("the reader of %s got %q, %v", key, got.Value, err)
				}
			})
		}
		readers.Wait()
	}
}

func TestTwoFatesOfOneStartDoNotCrashAReaderFromOurPackage(t *testing.T) {
	tg := startTarget(t)
	readBesideTwoFates(tg, tg.db)
}

func TestTwoFatesOfOneStartDoNotCrashTheStockClient(t *testing.T) {
	if knownbug.Expected(t, "A writer that gives one start timestamp two primaries can crash TiKV's Go client in other processes", "unexpected txn status saved to cache") {
		return
	}
	tg := startTarget(t)
	db, err := txnkv.NewClient(tg.cluster.ControlAddrs())
	check(t, err)
	defer db.Close()
	readBesideTwoFates(tg, db)
}
