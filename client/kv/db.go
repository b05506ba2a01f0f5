package kv

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv"
	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/committer"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/window"
)

const (
	// closeGrace is how long Close waits for two-phase commits to release their other keys.
	closeGrace = 10 * time.Second
	// defaultLinger lets the parts of many callers share a message.
	defaultLinger = time.Millisecond
)

// A Timestamp is the same as client.Timestamp.
type Timestamp = timestamp.TS

// A Protocol is a way to commit.
type Protocol = sequence.Protocol

// The protocols. Transactions of both may share keys.
const (
	// Sequenced commits in one call to each range, with a timestamp that the oracle sends to the stores.
	Sequenced = sequence.Sequenced
	// TwoPhase commits as TiKV's clients do.
	TwoPhase = sequence.TwoPhase
)

// A DB runs transactions. It is safe for concurrent use.
type DB struct {
	stock  *txnkv.Client
	parts  *committer.Client
	starts starts
	advice *pdconn.Advice
	// Reads have a window of their own, since their speed says nothing of the commits'.
	commits, reads *window.Window
	wide           *semaphore.Weighted // See wideRoom.
	losers         losers
	setbackTime    time.Duration
	// tidying counts what two-phase commits still do in the background.
	tidying sync.WaitGroup
}

// Connect connects to a cluster. It waits for a control node until ctx ends. The caller closes the DB.
func Connect(ctx context.Context, cfg Config) (*DB, error) {
	if cfg.Commit != "" {
		if err := cfg.Commit.Set(cfg.Commit.String()); err != nil {
			return nil, err
		}
	}
	stock, conn, parts, err := open(ctx, cfg)
	if err != nil {
		return nil, err
	}
	db := &DB{stock: stock, starts: starts{conn: conn}, advice: conn.Advice(ctx, cfg.Commit), commits: window.New(), reads: window.New(), setbackTime: setbackTime}
	db.wide = semaphore.NewWeighted(wideRoom)
	parts.Linger, parts.Fallback = cmp.Or(cfg.Linger, defaultLinger), db.askOlderStore
	db.parts = committer.New(parts)
	return db, nil
}

// Warm learns where all ranges are, and connects to their stores. It is never needed, but spares the first calls that wait.
func (db *DB) Warm(ctx context.Context) error { return db.parts.Warm(ctx) }

// Stats describe a DB's work.
type Stats struct {
	// Window is how many transactions may be under way just now. Others wait unsent.
	Window int
	// Shed counts the times that a transaction has had to wait because the cluster was overloaded.
	Shed uint64
	// Messages counts those to and from stores that have carried sequenced commits.
	Messages uint64
	// Fault is set if the stores have ever given different outcomes for one transaction, which is a bug.
	Fault error
}

// Stats returns the counts since Connect.
func (db *DB) Stats() Stats {
	sent := db.parts.Stats()
	db.starts.mu.Lock()
	defer db.starts.mu.Unlock()
	return Stats{Window: db.commits.Places(), Shed: db.starts.shed, Messages: sent.Messages, Fault: sent.Fault}
}

// TiKV returns TiKV's client on the same connections, as Open does. Its transactions commit in two phases.
func (db *DB) TiKV() *txnkv.Client { return db.stock }

// Close ends the connections, once the transactions that have returned have released their keys.
func (db *DB) Close() error {
	tidy := make(chan struct{})
	go func() {
		db.tidying.Wait()
		close(tidy)
	}()
	select {
	case <-tidy:
	case <-time.After(closeGrace): // The stores release them in the end.
	}
	db.parts.Close()
	return db.stock.Close()
}

// A Write puts a value, which may be empty, or deletes a key.
type Write struct {
	Key, Value []byte
	Delete     bool
}

// Write commits some writes as one transaction that reads nothing, and so never fails with a conflict.
// It is the fastest way to commit. Of two writes of one key, the later counts. Its errors are those of Txn.Commit.
func (db *DB) Write(ctx context.Context, writes ...Write) (Timestamp, error) {
	return db.retryConflicts(ctx, func(txn *Txn) (Timestamp, error) {
		for _, w := range writes {
			if err := txn.write(w); err != nil {
				return 0, err
			}
		}
		return txn.Commit(ctx)
	})
}

// Update calls do with a new transaction, and commits that unless do fails. After a conflict, or a restart of
// the whole cluster, it begins again, until ctx ends. So do must have no effect outside the transaction.
// It waits behind others that have lost a conflict on the same key. In an overload it waits before it calls do, and may fail with ErrOverloaded.
func (db *DB) Update(ctx context.Context, do func(*Txn) error) (Timestamp, error) {
	return db.retryConflicts(ctx, func(txn *Txn) (Timestamp, error) {
		err := txn.begin(db.starts.admitted(ctx, 2))
		if err != nil {
			return 0, err
		}
		if err = do(txn); err == nil {
			err = db.losers.yield(txn)
		}
		if err != nil {
			return 0, err
		}
		return txn.Commit(ctx)
	})
}

// BatchGet returns the present values of those keys that have one, all as of one timestamp.
func (db *DB) BatchGet(ctx context.Context, keys ...[]byte) (map[string][]byte, error) {
	return inWindow(ctx, db.reads.Enter, func(*window.Place) (map[string][]byte, error) {
		ts, err := db.starts.any(ctx, 1)
		if err != nil {
			return nil, err
		}
		return db.batchGet(ctx, ts, keys)
	})
}

// IsConflict reports whether a transaction has failed only because of another, or of a restart. It has written nothing, and may be run again.
func IsConflict(err error) bool {
	if _, unknown := errors.AsType[*UnknownError](err); unknown || err == nil {
		return false
	}
	return tikverr.IsErrWriteConflict(err) || strings.Contains(err.Error(), commitcall.RestartedText)
}
