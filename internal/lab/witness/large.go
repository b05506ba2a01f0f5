package witness

import (
	"context"
	"errors"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// What strains a store is the number of locks, so most of these writes are deletes.
// Every consumer gets them, and no snapshot has to carry them.
const (
	largeTxns      = 8
	largeKeysEach  = 5000
	largeBatch     = 250
	largePutEvery  = 32
	largeValueSize = 1000
	largeTTL       = 3 * time.Second
)

func (k keyspace) large(i int) string { return k.key("large/%s/%05d", k.process, i) }

// interleave runs several large transactions at once, whose keys alternate in one
// range. That splits when all have their locks. Then one commits, one commits only its
// primary, and the clients of the others die. It returns the bytes that they locked.
func (w *Witness) interleave(ctx context.Context, dice *rand.Rand) (locked int) {
	reshape := func(verb string, body map[string]any) {
		if w.cfg.Reshape {
			_ = w.ask(ctx, pick(dice, w.cfg.Control...), "/v1/ranges/"+verb, body, nil) // The transactions matter more.
		}
	}
	reshape("merge", map[string]any{"key_base64": []byte(w.keys.large(0))}) // This undoes the last time's split.
	var prewrites, clients sync.WaitGroup
	split := make(chan struct{})
	for client, first := range dice.Perm(largeTxns) {
		mutations := make([]mutation, largeKeysEach)
		for i := range mutations {
			if mutations[i].key = w.keys.large(first + i*largeTxns); i%largePutEvery == 0 {
				mutations[i].value = w.value(dice, largeValueSize)
			}
			locked += len(mutations[i].key) + len(mutations[i].value)
		}
		prewrites.Add(1)
		prewritten := sync.OnceFunc(prewrites.Done)
		clients.Go(func() {
			defer prewritten()
			w.byHand(ctx, largeWriter, mutations, true, func(t *handTxn) {
				t.slack = largeTTL
				t.prewriteInBatches()
				prewritten()
				for t.err == nil && ctx.Err() == nil && !closed(split) {
					t.live(lockTTL / 4)
				}
				if client < 2 {
					t.commitPrimary(0, callTimeout)
				}
				if client == 0 && t.record.Outcome == history.Committed {
					t.commitInBatches()
				}
			})
		})
	}
	prewrites.Wait()
	reshape("split", map[string]any{"keys_base64": asBytes([]string{w.keys.large(largeTxns * largeKeysEach / 2)})})
	close(split)
	clients.Wait()
	return locked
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
func (t *handTxn) inBatches(build func([]mutation) *tikvrpc.Request) (*kvrpcpb.KeyError, error) {
	for left, n := t.mutations, 0; len(left) > 0; left = left[n:] {
		reply, err := t.w.send(t.ctx, left[0].key, func(end string) *tikvrpc.Request {
			n = sort.Search(min(len(left), largeBatch), func(i int) bool { return end != "" && left[i].key >= end })
			return build(left[:n])
		})
		if refusal := refusalIn(reply); refusal != nil || err != nil {
			return refusal, err
		}
	}
	return nil, nil
}

func (t *handTxn) prewriteInBatches() {
	refusal, err := t.inBatches(func(batch []mutation) *tikvrpc.Request {
		return tikvrpc.NewRequest(tikvrpc.CmdPrewrite, t.prewriteOf(batch...))
	})
	if t.err = err; refusal != nil {
		t.err = errors.New(refusal.String())
	}
}

func (t *handTxn) commitInBatches() {
	refusal, _ := t.inBatches(func(batch []mutation) *tikvrpc.Request { // The stores finish what this does not.
		req := &kvrpcpb.CommitRequest{StartVersion: t.start(), CommitVersion: uint64(t.record.CommitTS)}
		for _, m := range batch {
			req.Keys = append(req.Keys, []byte(m.key))
		}
		return tikvrpc.NewRequest(tikvrpc.CmdCommit, req)
	})
	t.expectNone(refusal)
}
