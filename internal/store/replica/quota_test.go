package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// hog sends, all at once and on one connection, the prewrites of a transaction that never ends.
// It returns the keys that were locked, and the last refusal.
func (c *rig) hog(connection *txn.Client, batches, batchKeys, valueBytes int) (locked int, refusal *kvrpcpb.KeyError) {
	start, waiting := uint64(c.now()), batches
	name := func(i int) []byte { return fmt.Appendf(nil, "%d/%05d", start, i) }
	for b := range batches {
		req := &kvrpcpb.PrewriteRequest{PrimaryLock: name(0), StartVersion: start, MinCommitTs: start + 1, LockTtl: 1 << 40}
		for i := range batchKeys {
			req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: name(b*batchKeys + i), Value: make([]byte, valueBytes)})
		}
		c.nodes[1].host.Submit(&Request{Command: txn.Prewrite(req), Client: connection, Done: func(reply any, err error) {
			c.must(err)
			waiting--
			if errs := reply.(*kvrpcpb.PrewriteResponse).Errors; len(errs) > 0 {
				refusal = errs[0]
			} else {
				locked += batchKeys
			}
		}})
	}
	c.until("the prewrites are answered", func() bool { return waiting == 0 })
	return locked, refusal
}

func TestATransactionIsRefusedAtItsLimitAndToldWhichThatIs(t *testing.T) {
	c := newRig(t, 3)
	c.nodes[1].host.quota.Limit = txn.Size{Keys: 1000, Bytes: 1 << 20}
	if locked, refusal := c.hog(nil, 101, 10, 0); locked != 1000 || !strings.Contains(refusal.GetAbort(), "1000 keys") || !strings.Contains(refusal.GetAbort(), "--max-txn-keys") {
		t.Errorf("it locked %d keys, and was told: %v", locked, refusal)
	}
	if locked, refusal := c.hog(nil, 11, 1, 100_000); locked != 10 || !strings.Contains(refusal.GetAbort(), "1048576 bytes") || !strings.Contains(refusal.GetAbort(), "--max-txn-size") {
		t.Errorf("it locked %d values, and was told: %v", locked, refusal)
	}
}

func TestTheDefaultsTakeEightTransactionsOfTenThousandKilobyteRows(t *testing.T) {
	c := newRig(t, 3)
	for range 8 {
		if _, refusal := c.hog(nil, 40, 250, 1024); refusal != nil {
			t.Fatal(refusal)
		}
	}
}

func TestAClientThatFillsTheStoreLocksOutNoOrdinaryWriter(t *testing.T) {
	const limit = 1024
	c := newRig(t, 3)
	host, greedy, ordinary := c.nodes[1].host, &txn.Client{}, &txn.Client{}
	host.quota.Limit = txn.Size{Keys: limit, Bytes: 1 << 20}
	var refusal *kvrpcpb.KeyError
	for _, keys := range []int{limit, 100, 4, 1} { // Ever smaller transactions find every gap.
		for refusal = nil; refusal == nil; {
			_, refusal = c.hog(greedy, 1, keys, 0)
		}
	}
	if !strings.Contains(refusal.Retryable, "3072 keys") || !strings.Contains(refusal.Retryable, "--max-txn-keys") {
		t.Errorf("it was told: %v", refusal)
	}
	// In time the ordinary writer uses many times its share of the reserve.
	for range limit / 4 {
		tx := c.client()
		tx.primary = "k"
		var reply *kvrpcpb.PrewriteResponse
		req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte("k"), StartVersion: uint64(tx.start), LockTtl: 3000, Mutations: []*kvrpcpb.Mutation{{Key: []byte("k")}}}
		host.Submit(&Request{Command: txn.Prewrite(req), Client: ordinary, Done: func(r any, _ error) { reply, _ = r.(*kvrpcpb.PrewriteResponse) }})
		c.until("the prewrite is answered", func() bool { return reply != nil })
		if len(reply.Errors) > 0 {
			t.Fatal(reply)
		}
		tx.commit("k", c.now())
	}
	// Even on a new connection each time, nobody takes more than the reserve.
	for refusal = nil; refusal == nil; {
		_, refusal = c.hog(nil, 1, 4, 0)
	}
	if held := c.nodes[1].locks(); held > 4*limit || held <= 4*limit-4 {
		t.Errorf("the store holds %d locks", held)
	}
}
