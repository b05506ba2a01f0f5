package clients

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
)

const (
	largeBatch = 250
	largeTTL   = 3 * time.Second
	// These are the stores' default limits for one transaction. A store takes three such.
	maxTxnKeys, maxTxnBytes = 32 << 10, 32 << 20
)

// A bulkLoad is several large transactions at once.
type bulkLoad struct {
	kind string
	keys []int // For each transaction.
	// Every putEvery-th write is a put that locks rowBytes, and the rest are deletes.
	putEvery, rowBytes int
	// So many commit their primaries. The clients of the others die.
	committing int
}

var (
	// What strains a store is the number of locks, so most of these writes are deletes.
	// Every consumer gets them, and no snapshot has to carry them.
	manyLocks = bulkLoad{kind: largeWriter, keys: slices.Repeat([]int{5000}, 8), putEvery: 32, rowBytes: 1060, committing: 2}
	// Two are exactly at both limits. The third fills the store but for what other writers hold.
	largestAllowed = bulkLoad{kind: largestWriter, keys: []int{maxTxnKeys, maxTxnKeys, 30_000}, putEvery: 1, rowBytes: maxTxnBytes / maxTxnKeys, committing: 3}
)

func (k keyspace) large(kind string, i int) string { return k.key("%s/%s/%05d", kind, k.process, i) }

// interleave runs a load whose transactions' keys alternate in one range. That splits when all
// have their locks. Then one commits, and others commit only their primaries. It returns the
// bytes that they locked, and why any of them could not take its locks.
func (w *Workload) interleave(ctx context.Context, dice *rand.Rand, load bulkLoad) (locked int, _ error) {
	txns, refusals := len(load.keys), make([]error, len(load.keys))
	key := func(i int) string { return w.keys.large(load.kind, i) }
	reshape := func(verb string, body map[string]any) {
		if w.cfg.Reshape {
			_ = w.ask(ctx, pick(dice, w.cfg.Control...), "/v1/ranges/"+verb, body, nil) // The transactions matter more.
		}
	}
	reshape("merge", map[string]any{"key_base64": []byte(key(0))}) // This undoes the last time's split.
	var prewrites, clients sync.WaitGroup
	split := make(chan struct{})
	for client, first := range dice.Perm(txns) {
		mutations := make([]mutation, load.keys[client])
		for i := range mutations {
			mutations[i].key = key(first + i*txns)
			if i%load.putEvery == 0 { // A lock's size includes its own key and its primary's.
				mutations[i].value = w.value(dice, load.rowBytes-2*len(mutations[i].key))
			}
			locked += len(mutations[i].key) + len(mutations[i].value)
		}
		prewrites.Add(1)
		prewritten := sync.OnceFunc(prewrites.Done)
		clients.Go(func() {
			defer prewritten()
			refusals[client] = errNoTimestamp
			w.runManual(ctx, load.kind, mutations, true, func(t *manualTxn) {
				t.slack = largeTTL
				t.prewriteInBatches()
				refusals[client] = t.err
				prewritten()
				for t.err == nil && ctx.Err() == nil && !closed(split) {
					t.live(lockTTL / 4)
				}
				if client < load.committing {
					t.commitPrimary(0, callTimeout)
				}
				if client == 0 && t.record.Outcome == history.Committed {
					t.commitInBatches()
				}
			})
		})
	}
	prewrites.Wait()
	reshape("split", map[string]any{"keys_base64": asBytes([]string{key(txns * load.keys[0] / 2)})})
	close(split)
	clients.Wait()
	return locked, errors.Join(refusals...)
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// inBatches sends a request for each batch of the mutations, which must be in
// key order. It stops at the first that fails or is refused.
func (t *manualTxn) inBatches(build func([]mutation) *tikvrpc.Request) (*kvrpcpb.KeyError, error) {
	for left, n := t.mutations, 0; len(left) > 0; left = left[n:] {
		reply, err := t.w.send(t.ctx, left[0].key, func(end string) *tikvrpc.Request {
			n = sort.Search(min(len(left), largeBatch), func(i int) bool { return end != "" && left[i].key >= end })
			return build(left[:n])
		})
		if refusal := rawtxn.Refusal(reply); refusal != nil || err != nil {
			return refusal, err
		}
	}
	return nil, nil
}

func (t *manualTxn) prewriteInBatches() {
	beatAt := t.w.Now() + lockTTL
	refusal, err := t.inBatches(func(batch []mutation) *tikvrpc.Request {
		if t.w.Now() > beatAt {
			t.heartbeat()
			beatAt = t.w.Now() + lockTTL
		}
		return tikvrpc.NewRequest(tikvrpc.CmdPrewrite, t.prewriteOf(batch...))
	})
	if t.err = err; refusal != nil {
		t.err = errors.New(refusal.String())
	}
}

func (t *manualTxn) commitInBatches() {
	refusal, _ := t.inBatches(func(batch []mutation) *tikvrpc.Request { // The stores finish what this does not.
		req := &kvrpcpb.CommitRequest{StartVersion: t.start(), CommitVersion: uint64(t.record.CommitTS)}
		for _, m := range batch {
			req.Keys = append(req.Keys, []byte(m.key))
		}
		return tikvrpc.NewRequest(tikvrpc.CmdCommit, req)
	})
	t.expectNone(refusal)
}
