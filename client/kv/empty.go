package kv

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/agent"
)

type emptyValuesKey struct{}

// takingEmptyValues lets a caller get empty values. It is told the key of each in a batch, since the stock client leaves those out.
func takingEmptyValues(ctx context.Context, found func(key []byte)) context.Context {
	return context.WithValue(ctx, emptyValuesKey{}, found)
}

// refuseEmptyValues makes any other get of an empty value fail. The stock client would call the key missing.
func refuseEmptyValues(ctx context.Context, reply any) {
	refusal := agent.RefuseEmptyValue(reply)
	if refusal == nil {
		return
	}
	if found, ok := ctx.Value(emptyValuesKey{}).(func([]byte)); ok {
		batch, _ := reply.(*kvrpcpb.BatchGetResponse)
		for _, pair := range batch.GetPairs() {
			if pair.Error == nil && len(pair.Value) == 0 {
				found(pair.Key)
			}
		}
		return
	}
	switch reply := reply.(type) {
	case *kvrpcpb.GetResponse:
		reply.Error = refusal
	case *kvrpcpb.BatchGetResponse:
		reply.Error = refusal
	}
}
