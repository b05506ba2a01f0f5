package agent

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// RefuseEmptyValue returns the error for a reply that has an empty value which TiKV's Go client would call missing, or nil.
func RefuseEmptyValue(reply any) *kvrpcpb.KeyError {
	refusal := func(subject string) *kvrpcpb.KeyError {
		return &kvrpcpb.KeyError{Abort: subject + " has an empty value, which Get and BatchGet of TiKV's client cannot return: " +
			"read it with Iter, or with a kv.DB that is no older than the stores"}
	}
	switch reply := reply.(type) {
	case *kvrpcpb.GetResponse:
		if reply != nil && reply.RegionError == nil && reply.Error == nil && !reply.NotFound && len(reply.Value) == 0 {
			return refusal("the key")
		}
	case *kvrpcpb.BatchGetResponse:
		for _, pair := range reply.GetPairs() {
			if pair.Error == nil && len(pair.Value) == 0 {
				return refusal(fmt.Sprintf("the key %.64q", pair.Key))
			}
		}
	}
	return nil
}
