package store

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestAFullStoreRefusesValuesAndTakesDeletes(t *testing.T) {
	s := &store{}
	s.full.Store(true)
	for op, refused := range map[kvrpcpb.Op]bool{kvrpcpb.Op_Put: true, kvrpcpb.Op_Insert: true, kvrpcpb.Op_Del: false} {
		var refusal string
		s.Submit([]*replica.Request{{
			Command: txn.Prewrite(&kvrpcpb.PrewriteRequest{StartVersion: 2, Mutations: []*kvrpcpb.Mutation{{Op: op, Key: []byte("k")}}}),
			Done:    func(reply any, _ error) { refusal = reply.(*kvrpcpb.PrewriteResponse).Errors[0].Retryable },
		}})
		if strings.Contains(refusal, "nearly full") != refused {
			t.Errorf("%s is answered with %q", op, refusal)
		}
	}
}
