package kv

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/agent"
)

type emptyValuesKey struct{}

// takingEmptyValues marks the reads of a caller that looks into the replies itself.
func takingEmptyValues(ctx context.Context) context.Context {
	return context.WithValue(ctx, emptyValuesKey{}, true)
}

// refuseEmptyValues makes any other get of an empty value fail. The stock client would call the key missing.
func refuseEmptyValues(ctx context.Context, reply any) {
	refusal := agent.RefuseEmptyValue(reply)
	if refusal == nil || ctx.Value(emptyValuesKey{}) != nil {
		return
	}
	switch reply := reply.(type) {
	case *kvrpcpb.GetResponse:
		reply.Error = refusal
	case *kvrpcpb.BatchGetResponse:
		reply.Error = refusal
	}
}
