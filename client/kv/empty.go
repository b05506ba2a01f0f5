package kv

import (
	"context"
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

type emptyValuesKey struct{}

// takingEmptyValues marks the reads of a caller that looks into the replies itself.
func takingEmptyValues(ctx context.Context) context.Context {
	return context.WithValue(ctx, emptyValuesKey{}, true)
}

// refuseEmptyValues makes any other get of an empty value fail. The stock client would call the key missing.
func refuseEmptyValues(ctx context.Context, reply any) {
	if ctx.Value(emptyValuesKey{}) != nil {
		return
	}
	refusal := func(subject string) *kvrpcpb.KeyError {
		return &kvrpcpb.KeyError{Abort: subject + " has an empty value, which Get and BatchGet of TiKV's client cannot return: read it with Iter, or with a kv.DB"}
	}
	switch reply := reply.(type) {
	case *kvrpcpb.GetResponse:
		if reply != nil && reply.RegionError == nil && reply.Error == nil && !reply.NotFound && len(reply.Value) == 0 {
			reply.Error = refusal("the key")
		}
	case *kvrpcpb.BatchGetResponse:
		for _, pair := range reply.GetPairs() {
			if pair.Error == nil && len(pair.Value) == 0 {
				reply.Error = refusal(fmt.Sprintf("the key %.64q", pair.Key))
				return
			}
		}
	}
}
