package txn

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func TestATransactionBelowTheHorizonIsToldThatANewOneMaySucceed(t *testing.T) {
	l := newLeader(t)
	l.Horizon = 50
	key := []byte("k")
	out, _ := l.run(Prewrite(&kvrpcpb.PrewriteRequest{Mutations: []*kvrpcpb.Mutation{{Key: key}}, PrimaryLock: key, StartVersion: 10, MinCommitTs: 11}))
	if !SaysBeginAgain(out.Reply) {
		t.Errorf("got %v, %v", out.Reply, out.Err)
	}
}
