package kv

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
)

// readLocked replaces the locks in a page of a scan by the values that lie under them.
// The stock scanner would do that too, but it then leaves out a key whose value is empty.
// A lock with no value under it is left to the scanner, since a shorter page would end the scan.
func readLocked(ctx context.Context, db *tikv.KVStore, ts uint64, page *kvrpcpb.ScanResponse) {
	var read func(key []byte) ([]byte, bool, error)
	for _, pair := range page.GetPairs() {
		lock := pair.GetError().GetLocked()
		if lock == nil {
			continue
		}
		if read == nil {
			read = readerAt(ctx, db, ts)
		}
		value, found, err := read(lock.GetKey())
		if err != nil {
			// As the request's error, it would be taken for the store's fault.
			page.Error = &kvrpcpb.KeyError{Abort: err.Error()}
			return
		}
		if found {
			*pair = kvrpcpb.KvPair{Key: lock.GetKey(), Value: value}
		}
	}
}

// readerAt returns a function that reads each key once, and tells an empty value from none.
func readerAt(ctx context.Context, db *tikv.KVStore, ts uint64) func(key []byte) (value []byte, found bool, err error) {
	var last *kvrpcpb.GetResponse
	snapshot := db.GetSnapshot(ts)
	snapshot.SetRPCInterceptor(interceptor.NewRPCInterceptor("empty values", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(store string, req *tikvrpc.Request) (*tikvrpc.Response, error) {
			resp, err := next(store, req)
			if err == nil && req.Type == tikvrpc.CmdGet {
				last, _ = resp.Resp.(*kvrpcpb.GetResponse)
			}
			return resp, err
		}
	}))
	return func(key []byte) ([]byte, bool, error) {
		if _, err := snapshot.Get(takingEmptyValues(ctx, func([]byte) {}), key); err != nil && !tikverr.IsErrNotFound(err) {
			return nil, false, err
		}
		return last.GetValue(), !last.GetNotFound(), nil
	}
}
