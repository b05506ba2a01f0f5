package lean

import (
	"cmp"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

type kind uint8

const (
	prewrite kind = iota
	commitPrimary
	commitSecondaries
	rollback
	heartbeat
	checkStatus
	cancelPart
)

// A call is one request for some keys of a transaction. Every kind is
// idempotent, and is repeated until a range's leader answers it.
type call struct {
	txn  *txn
	kind kind
	share

	bytes     int // Of the keys and values that it has the store write.
	route     *route
	context   *kvrpcpb.Context // The route's, when the call was sent.
	sentAt    time.Time
	redirects int
	busy      int  // How often a store has refused it as too busy.
	scout     bool // Whether it tries a doubted route for the calls parked there.
	lost      bool // Whether a copy went unanswered, and may have been applied.
}

// bulkBytes is zero unless the call is one that a store may keep waiting.
func (c *call) bulkBytes() int {
	if c.bytes < minBulkBytes || c.kind != prewrite && c.kind != commitSecondaries {
		return 0
	}
	return c.bytes
}

func (c *call) request(now time.Time) *tikvpb.BatchCommandsRequest_Request {
	t, r := c.txn, &tikvpb.BatchCommandsRequest_Request{}
	start, keys := uint64(t.start), t.keys[c.from:c.to]
	ttl := uint64((now.Sub(t.started) + cmp.Or(t.TTL, lockTTL)).Milliseconds())
	if t.anchors != nil {
		part := sequence.Request(t.start, sequence.Blind, t.anchors, keys[0], nil)
		if part.Context = c.context; c.kind == prewrite {
			part.Mutations = t.mutations[c.from:c.to]
		}
		r.Cmd = &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: part}
		return r
	}
	switch c.kind {
	case prewrite:
		r.Cmd = &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: &kvrpcpb.PrewriteRequest{
			Context: c.context, Mutations: t.mutations[c.from:c.to], PrimaryLock: t.keys[0],
			StartVersion: start, LockTtl: ttl, MinCommitTs: start + 1, TxnSize: uint64(len(keys)),
		}}
	case commitPrimary, commitSecondaries:
		r.Cmd = &tikvpb.BatchCommandsRequest_Request_Commit{Commit: &kvrpcpb.CommitRequest{
			Context: c.context, Keys: keys, StartVersion: start, CommitVersion: uint64(t.commit),
		}}
	case rollback:
		r.Cmd = &tikvpb.BatchCommandsRequest_Request_BatchRollback{BatchRollback: &kvrpcpb.BatchRollbackRequest{
			Context: c.context, Keys: keys, StartVersion: start,
		}}
	case heartbeat:
		r.Cmd = &tikvpb.BatchCommandsRequest_Request_TxnHeartBeat{TxnHeartBeat: &kvrpcpb.TxnHeartBeatRequest{
			Context: c.context, PrimaryLock: keys[0], StartVersion: start, AdviseLockTtl: ttl,
		}}
	case checkStatus:
		r.Cmd = &tikvpb.BatchCommandsRequest_Request_CheckTxnStatus{CheckTxnStatus: &kvrpcpb.CheckTxnStatusRequest{
			Context: c.context, PrimaryKey: keys[0], LockTs: start, CurrentTs: uint64(t.commit), RollbackIfNotExist: true,
		}}
	}
	return r
}

// An answer is what matters of a response.
type answer struct {
	misrouted *errorpb.Error
	refusals  []*kvrpcpb.KeyError
	commit    timestamp.TS // Of a part.
	status    *kvrpcpb.CheckTxnStatusResponse
}

// parseAnswer reports false for a response that fits no request of ours.
func parseAnswer(r *tikvpb.BatchCommandsResponse_Response) (answer, bool) {
	var one interface {
		GetRegionError() *errorpb.Error
		GetError() *kvrpcpb.KeyError
	}
	switch cmd := r.GetCmd().(type) {
	case *tikvpb.BatchCommandsResponse_Response_Prewrite:
		return answer{misrouted: cmd.Prewrite.GetRegionError(), refusals: cmd.Prewrite.GetErrors(), commit: timestamp.TS(cmd.Prewrite.GetOnePcCommitTs())}, true
	case *tikvpb.BatchCommandsResponse_Response_Commit:
		one = cmd.Commit
	case *tikvpb.BatchCommandsResponse_Response_BatchRollback:
		one = cmd.BatchRollback
	case *tikvpb.BatchCommandsResponse_Response_TxnHeartBeat:
		one = cmd.TxnHeartBeat
	case *tikvpb.BatchCommandsResponse_Response_CheckTxnStatus:
		one = cmd.CheckTxnStatus
	default:
		return answer{}, false
	}
	a := answer{misrouted: one.GetRegionError(), status: r.GetCheckTxnStatus()}
	if refusal := one.GetError(); refusal != nil {
		a.refusals = []*kvrpcpb.KeyError{refusal}
	}
	return a, true
}
