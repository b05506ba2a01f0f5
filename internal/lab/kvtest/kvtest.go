// Package kvtest commits the transactions that a test needs, however slow its machine is.
package kvtest

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	storetxn "github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// stalled is how long a transaction must have taken before the stores may take its writer for dead. It is the stock client's time to live.
const stalled = 3 * time.Second

// maxStalls keeps a transaction that is always too slow from being tried for ever.
const maxStalls = 5

var rolledBack = regexp.MustCompile("TxnLockNotFound|SelfRolledBack")

// Commit commits what write does, and returns the timestamp. It begins again if the stores have restarted, or
// have rolled back a transaction that stalled. Any other failure is returned, and so is the rollback of a quick one.
func Commit(ctx context.Context, db *txnkv.Client, write func(*txnkv.KVTxn) error) (timestamp.TS, error) {
	for stalls := 0; ; {
		began := time.Now()
		txn, err := db.Begin()
		if err == nil {
			err = write(txn)
		}
		if err != nil {
			return 0, err
		}
		err = txn.Commit(ctx)
		if stalls < maxStalls && time.Since(began) >= stalled && rolledBack.MatchString(fmt.Sprint(err)) {
			stalls++
		} else if !storetxn.Restarted(err) {
			return timestamp.TS(transaction.TxnProbe{KVTxn: txn}.GetCommitTS()), err
		}
	}
}
