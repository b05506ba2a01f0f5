// Package rawtxn sends the requests of a two-phase commit one by one, so that a
// test can stop anywhere, and send what no client library would.
package rawtxn

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
)

// A Sender has the leader of key's range answer a request, and follows the range
// wherever it goes. build is told the range's end, which is empty for the last range.
//
// Its methods return the store's refusal, which is nil if the request was taken, or an error if there was no answer.
type Sender func(ctx context.Context, key string, build func(end string) *tikvrpc.Request) (reply any, err error)

// Call sends any request about one key, and returns the whole reply.
func (send Sender) Call(ctx context.Context, key string, cmd tikvrpc.CmdType, request any) (reply any, err error) {
	return send(ctx, key, func(string) *tikvrpc.Request { return tikvrpc.NewRequest(cmd, request) })
}

// Prewrite sends a prewrite whose keys lie in one range.
func (send Sender) Prewrite(ctx context.Context, req *kvrpcpb.PrewriteRequest) (*kvrpcpb.KeyError, error) {
	reply, err := send.Call(ctx, string(req.Mutations[0].Key), tikvrpc.CmdPrewrite, req)
	return Refusal(reply), err
}

// Commit commits one key.
func (send Sender) Commit(ctx context.Context, key string, start, commit uint64) (*kvrpcpb.KeyError, error) {
	reply, err := send.Call(ctx, key, tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: start, CommitVersion: commit})
	return Refusal(reply), err
}

// Rollback rolls one key back, whether or not the transaction has locked it.
func (send Sender) Rollback(ctx context.Context, key string, start uint64) (*kvrpcpb.KeyError, error) {
	reply, err := send.Call(ctx, key, tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte(key)}, StartVersion: start})
	return Refusal(reply), err
}

// Heartbeat asks for the primary's lock to live until ttlMillis after the start timestamp.
func (send Sender) Heartbeat(ctx context.Context, primary string, start, ttlMillis uint64) (*kvrpcpb.KeyError, error) {
	reply, err := send.Call(ctx, primary, tikvrpc.CmdTxnHeartBeat,
		&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte(primary), StartVersion: start, AdviseLockTtl: ttlMillis})
	return Refusal(reply), err
}

// ReadPast does what a reader at readTS does to a locked primary: it meets the
// lock, and pushes the transaction's min_commit_ts above readTS.
func (send Sender) ReadPast(ctx context.Context, primary string, start, readTS uint64) error {
	if _, err := send.Call(ctx, primary, tikvrpc.CmdGet, &kvrpcpb.GetRequest{Key: []byte(primary), Version: readTS}); err != nil {
		return err
	}
	_, err := send.Call(ctx, primary, tikvrpc.CmdCheckTxnStatus,
		&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte(primary), LockTs: start, CallerStartTs: readTS, CurrentTs: readTS})
	return err
}

// Refusal returns the first key error of any reply, or nil.
func Refusal(reply any) *kvrpcpb.KeyError {
	switch reply := reply.(type) {
	case interface{ GetError() *kvrpcpb.KeyError }:
		return reply.GetError()
	case *kvrpcpb.PrewriteResponse:
		if len(reply.Errors) > 0 {
			return reply.Errors[0]
		}
	}
	return nil
}
