package kv

import (
	"bytes"
	"context"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/committer"
)

// maxQuickKeys bounds a read that shares the connections of commits, which its reply would otherwise hold up.
const maxQuickKeys = 64

// tryGet reads a few keys for a fraction of what TiKV's client costs. It reports false if it meets a lock or any other obstacle, with which that client can deal.
func (db *DB) tryGet(ctx context.Context, ts Timestamp, keys [][]byte) (map[string][]byte, bool) {
	if len(keys) > maxQuickKeys {
		return nil, false
	}
	sorted := slices.SortedFunc(slices.Values(keys), bytes.Compare)
	responses, ok := db.parts.TryReads(ctx, committer.Read{Kind: commitcall.BatchGet, Keys: sorted, Request: func(keys [][]byte) committer.Message {
		return &kvrpcpb.BatchGetRequest{Keys: keys, Version: uint64(ts)}
	}})
	values := make(map[string][]byte, len(keys))
	for _, encoded := range responses {
		var response kvrpcpb.BatchGetResponse
		if response.Unmarshal(encoded) != nil || response.Error != nil {
			return nil, false
		}
		for _, pair := range response.Pairs {
			if pair.Error != nil {
				return nil, false
			}
			if values[string(pair.Key)] = pair.Value; pair.Value == nil {
				values[string(pair.Key)] = []byte{}
			}
		}
	}
	return values, ok
}

// ask has a key's leader answer a request that has no effect, by the commit call if nothing is in its way.
func ask[T any, Response interface {
	*T
	Unmarshal([]byte) error
}](c *courier, key []byte, kind commitcall.Kind, request committer.Message) (Response, error) {
	read := committer.Read{Kind: kind, Keys: [][]byte{key}, Request: func([][]byte) committer.Message { return request }}
	if encoded, ok := c.db.parts.TryReads(c.backoff.GetCtx(), read); ok {
		response := Response(new(T))
		return response, response.Unmarshal(encoded[0])
	}
	command := map[commitcall.Kind]tikvrpc.CmdType{commitcall.ScanLock: tikvrpc.CmdScanLock, commitcall.Prewrite: tikvrpc.CmdPrewrite}[kind]
	reply, err := c.deliver(key, func(func([]byte) bool) *tikvrpc.Request { return tikvrpc.NewRequest(command, request) })
	response, _ := reply.(Response)
	return response, err
}
