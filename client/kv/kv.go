// Package kv runs transactions on a Rangefeed cluster.
//
// [Connect] returns a [DB], which commits in one call where the cluster asks for that, and in two phases otherwise.
//
//	db, err := kv.Connect(ctx, kv.Config{Control: []string{"127.0.0.1:7400"}})
//	...
//	ts, err := db.Write(ctx, kv.Write{Key: []byte("load/17"), Value: []byte("open")})
//	...
//	ts, err = db.Update(ctx, func(txn *kv.Txn) error {
//		state, _, err := txn.Get(ctx, []byte("load/17"))
//		if err != nil || string(state) != "open" {
//			return err
//		}
//		return txn.Set([]byte("load/17"), []byte("booked"))
//	})
//
// # Overloads
//
// A DB keeps only as many calls under way as end within the best time that it has seen, plus 0.5 to 1.5 s by their deadlines. Others wait
// unsent, and a burst is served in order. If calls go on coming faster than they can end, the newest go first, and those that have
// waited for a quarter of the time to their deadline, or for ten seconds, fail with [ErrOverloaded]. They have written nothing.
//
// # TiKV's client
//
// [Open] returns TiKV's own Go client, which always commits in two phases. A DB uses it for those commits
// and for some reads, so what follows about failures and global variables holds for both.
//
// The client is unmodified, and txnkv.NewClient works as well. What Open adds
// is speed in failures: with its defaults the client needs 14 to 31 seconds to
// get past a store that has fallen silent, and from here about a second.
// A write of over 128 KiB, which would have to begin again, takes up to three.
// It also recovers from an overload, where the client alone may commit nothing
// for as long as its callers go on trying. For that, Begin waits while the process
// has more than it can work on, and a Commit that an overloaded
// cluster refuses takes from half a second to ten, the longer the more others wait.
// While a range has no quorum, or no store up, the rollbacks of its failed transactions do not pile up.
// No other writer can commit its transactions, even without certificates or with the same one.
// And a writer that gives one start timestamp two primaries cannot make it panic.
// Test for a deadline with errors.Is, since errors.Cause may give a cancellation.
//
//	db, err := kv.Open(ctx, kv.Config{Control: []string{"127.0.0.1:7400"}})
//	...
//	txn, err := db.Begin()
//	...
//	err = txn.Set([]byte("load/17"), []byte("booked"))
//	...
//	err = txn.Commit(ctx)
//
// The client keeps its backoffs, its timers and its logger in global variables, so the
// first Open changes them for the whole process. Its health checks read their
// certificates from one too, so the clients that are open in a process at one time
// must all trust the same authority, or all use plaintext. Open refuses any other.
// Their time limit is another, which follows the round trip to the farthest store. The
// client reads it without a lock, so the race detector may report that where one is over 100 ms.
//
// The protocol allows empty values, and the client cannot write them. Its Get and
// BatchGet fail when they meet one, so read such keys with Iter. Give IterReverse an
// upper bound: without one it fails on a cluster of several ranges.
package kv

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/config/retry"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap"

	"github.com/rangefeed/rangefeed/internal/committer"
	"github.com/rangefeed/rangefeed/internal/pdconn"
)

// Config says where the cluster is.
type Config struct {
	// Control lists the control nodes. One that answers is enough to learn of the others.
	Control []string
	// CA, Cert and Key are the paths of PEM files, for a cluster that uses TLS.
	CA, Cert, Key string
	// Commit, if set, is the protocol that a DB uses in place of the one that the cluster asks for. Open ignores it.
	Commit Protocol
	// Linger is the least time between two messages of a DB to a store that has yet to answer. The default is 1 ms.
	Linger time.Duration
}

// Open connects TiKV's client to a cluster. It waits for a control node until ctx ends.
// The caller closes the client.
func Open(ctx context.Context, cfg Config) (*txnkv.Client, error) {
	db, _, _, err := open(ctx, cfg)
	return db, err
}

// open also returns what the commit call needs, to be made as the same writer.
func open(ctx context.Context, cfg Config) (_ *txnkv.Client, _ *pdconn.Conn, parts committer.Config, _ error) {
	g := newGate()
	tuneClient()
	security := config.NewSecurity(cfg.CA, cfg.Cert, cfg.Key, nil)
	tlsConfig, err := security.ToTLSConfig()
	if err != nil {
		return nil, nil, parts, fmt.Errorf("load certificates: %w", err)
	}
	source, err := ownerSource(tlsConfig)
	if err != nil {
		return nil, nil, parts, fmt.Errorf("load certificates: %w", err)
	}
	release, err := healthChecks.claim(security)
	if err != nil {
		return nil, nil, parts, err
	}
	dialling := currentFiles(security, tlsConfig)
	conn, err := pdconn.Open(ctx, cfg.Control, nil, dialling)
	if err != nil {
		release()
		return nil, nil, parts, err
	}
	control, err := newControl(conn, cfg, dialling, g, release)
	if err != nil {
		conn.Close()
		release()
		return nil, nil, parts, fmt.Errorf("connect to control: %w", err)
	}
	encoded := tikv.NewCodecPDClient(tikv.ModeTxn, control)
	stores := newStores(dialDirectly(tikv.NewRPCClient(tikv.WithSecurity(security), tikv.WithCodec(encoded.GetCodec()))), dialling)
	stores.gate, stores.source, stores.authority, stores.controlTrip = g, source, cfg.CA, controlTrip(ctx, conn)
	store, err := tikv.NewKVStore(fmt.Sprintf("rangefeed-%d", conn.Header().GetClusterId()), encoded, horizon{tikv.NewMockSafePointKV(), conn}, stores)
	if err != nil {
		control.Close()
		return nil, nil, parts, errors.Join(fmt.Errorf("reach the oracle: %w", err), stores.Close())
	}
	stores.db.Store(store)
	if parts = (committer.Config{Control: conn, OwnerTag: stores.owner, OwnerSource: source}); tlsConfig != nil {
		parts.TLS = security.ToTLSConfig
	}
	return &txnkv.Client{KVStore: store}, conn, parts, nil
}

// Elections here take well under a second, so no backoff may sleep for long.
var tuneClient = sync.OnceFunc(func() {
	const baseMillis, capMillis = 10, 100
	for _, b := range []*retry.Config{
		retry.BoTiKVRPC, retry.BoPDRPC, retry.BoRegionMiss, retry.BoRegionScheduling, retry.BoStaleCmd,
		retry.BoTiKVServerBusy, retry.BoTxnLock, retry.BoTxnLockFast, retry.BoTxnNotFound,
	} {
		b.SetBackoffFnCfg(retry.NewBackoffFnCfg(baseMillis, capMillis, retry.EqualJitter))
	}
	tikv.SetStoreLivenessTimeout(probeTimeout)
	config.UpdateGlobal(func(c *config.Config) { c.StoresRefreshInterval = storesRefreshSeconds })
	// All that matters comes back as an error; the log narrates every retry.
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevelAt(zap.FatalLevel)})
})
