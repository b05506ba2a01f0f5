package tikv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

type (
	request  = tikvpb.BatchCommandsRequest_Request
	response = tikvpb.BatchCommandsResponse_Response
)

// A store is one range with no Raft, unless it is told to fail.
type store struct {
	txn.Range
	fail      error
	stopped   chan struct{}
	submitted int
}

func newStore() *store {
	return &store{Range: txn.Range{Table: &txn.Table{}, Applier: &txn.Applier{Engine: engine.NewMemory()}, Leeway: &txn.Leeway{}}}
}

func (s *store) ID() uint64               { return 1 }
func (s *store) Stopped() <-chan struct{} { return s.stopped }
func (s *store) server() *Server          { return &Server{Store: func() (Store, error) { return s, nil }} }

func (s *store) Submit(requests []Request) {
	for _, req := range requests {
		if s.submitted++; s.stopped == nil {
			req.Done(s.run(req.Command))
		}
	}
}

func (s *store) run(c txn.Command) (any, error) {
	out := txn.Outcome{Again: true, Err: s.fail}
	for out.Again && out.Err == nil {
		if out = c.Eval(&s.Range); out.Effects != nil {
			out.Err = s.Applier.Apply(s.Table, out.Effects, 0, func(change.Change) {})
			s.Applier.Engine.Commit()
		}
	}
	if out.Read != nil {
		return out.Read(s.Applier.Engine)
	}
	return out.Reply, out.Err
}

// A stream sends one batch, and then closes its side.
type stream struct {
	grpc.ServerStream
	ctx     context.Context
	batch   *tikvpb.BatchCommandsRequest
	replies map[uint64]*response
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) Recv() (batch *tikvpb.BatchCommandsRequest, err error) {
	if batch, s.batch = s.batch, nil; batch == nil {
		return nil, io.EOF
	}
	return batch, nil
}

func (s *stream) Send(r *tikvpb.BatchCommandsResponse) error {
	for i, id := range r.RequestIds {
		s.replies[id] = r.Responses[i]
	}
	_, err := r.Marshal()
	return err
}

func batchOf(requests ...*request) *tikvpb.BatchCommandsRequest {
	batch := &tikvpb.BatchCommandsRequest{Requests: requests}
	for i := range requests {
		batch.RequestIds = append(batch.RequestIds, uint64(i))
	}
	return batch
}

func (s *store) batch(t *testing.T, batch *tikvpb.BatchCommandsRequest) (map[uint64]*response, error) {
	rpc := &stream{ctx: t.Context(), batch: batch, replies: map[uint64]*response{}}
	err := s.server().BatchCommands(rpc)
	return rpc.replies, err
}

// wrap puts a request of any kind that is served in its envelope.
func wrap(req any) *request {
	for _, envelope := range (*request)(nil).XXX_OneofWrappers() {
		if t := reflect.TypeOf(envelope).Elem(); t.Field(0).Type == reflect.TypeOf(req) {
			cmd, in := reflect.New(t), &request{}
			cmd.Elem().Field(0).Set(reflect.ValueOf(req))
			reflect.ValueOf(in).Elem().FieldByName("Cmd").Set(cmd)
			return in
		}
	}
	panic(fmt.Sprintf("%T has no envelope", req))
}

func regionErrorIn(r *response) *errorpb.Error {
	return reflect.ValueOf(r.Cmd).Elem().Field(0).Interface().(interface{ GetRegionError() *errorpb.Error }).GetRegionError()
}

var k = []byte("k")

func putOf(key, value []byte) *kvrpcpb.PrewriteRequest {
	return &kvrpcpb.PrewriteRequest{StartVersion: 5, PrimaryLock: k, Mutations: []*kvrpcpb.Mutation{{Key: key, Value: value}}}
}

func oneOfEach(c *kvrpcpb.Context) (all []*request) {
	put := putOf(k, k)
	put.Context = c
	for _, req := range []any{
		put,
		&kvrpcpb.GetRequest{Context: c, Key: k, Version: 9},
		&kvrpcpb.ScanLockRequest{Context: c, MaxVersion: 9},
		&kvrpcpb.TxnHeartBeatRequest{Context: c, PrimaryLock: k, StartVersion: 5, AdviseLockTtl: 9},
		&kvrpcpb.CheckTxnStatusRequest{Context: c, PrimaryKey: k, LockTs: 5, CallerStartTs: 6},
		&kvrpcpb.CommitRequest{Context: c, Keys: [][]byte{k, k}, StartVersion: 5, CommitVersion: 8},
		&kvrpcpb.ResolveLockRequest{Context: c, TxnInfos: []*kvrpcpb.TxnInfo{{Txn: 5, Status: 8}}},
		&kvrpcpb.BatchRollbackRequest{Context: c, Keys: [][]byte{k, k}, StartVersion: 9},
		&kvrpcpb.BatchGetRequest{Context: c, Keys: [][]byte{k, k}, Version: 9},
		&kvrpcpb.ScanRequest{Context: c, Limit: 9, Version: 9},
	} {
		all = append(all, wrap(req))
	}
	return all
}

func TestBadInputIsRefusedWithAdviceAndNeverReachesARange(t *testing.T) {
	twice, pessimistic, exotic, huge := putOf(k, k), putOf(k, k), putOf(k, k), putOf(k, k)
	twice.Mutations = append(twice.Mutations, twice.Mutations[0])
	pessimistic.ForUpdateTs, exotic.Mutations[0].Op = 6, kvrpcpb.Op_Rollback
	largest := make([]byte, change.MaxValueBytes)
	for i := range maxPrewriteBytes / change.MaxValueBytes {
		huge.Mutations = append(huge.Mutations, &kvrpcpb.Mutation{Key: fmt.Append(nil, i), Value: largest})
	}
	for _, c := range []struct {
		req  any
		want string
	}{
		{putOf(nil, k), "keys must have 1 to 4096 bytes"},
		{putOf(make([]byte, change.MaxKeyBytes+1), k), "keys must have 1 to 4096 bytes"},
		{putOf(k, make([]byte, change.MaxValueBytes+1)), "spread it over several keys"},
		{huge, "send it in batches"},
		{twice, "names a key twice"},
		{pessimistic, "use optimistic mode"},
		{exotic, "Rollback is not served"},
		{&kvrpcpb.PrewriteRequest{PrimaryLock: k}, "take one from the oracle"},
		{&kvrpcpb.PrewriteRequest{StartVersion: 5}, "keys must have"},
		{&kvrpcpb.GetRequest{}, "keys must have"},
		{&kvrpcpb.CommitRequest{Keys: [][]byte{k}, StartVersion: 5, CommitVersion: 5}, "after its prewrites"},
		{&kvrpcpb.CommitRequest{Keys: [][]byte{k}, StartVersion: 5, CommitVersion: uint64(timestamp.Max)}, "after its prewrites"},
		{&kvrpcpb.ResolveLockRequest{TxnInfos: []*kvrpcpb.TxnInfo{{Txn: 5, Status: 4}}}, "after its prewrites"},
		{&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{k}}, "take one from the oracle"},
		{&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: k, LockTs: uint64(timestamp.Max)}, "take one from the oracle"},
		{&kvrpcpb.PessimisticLockRequest{}, "only optimistic transactions"},
		{&kvrpcpb.RawPutRequest{}, "transactional API"},
	} {
		s := newStore()
		replies, err := s.batch(t, batchOf(wrap(c.req)))
		if err != nil || !strings.Contains(replies[0].String(), c.want) || s.submitted > 0 {
			t.Errorf("%T: got %.200v, %v, want %q", c.req, replies[0], err, c.want)
		}
	}
	if reply, err := newStore().server().KvPrewrite(t.Context(), putOf(bytes.Repeat(k, change.MaxKeyBytes), largest)); err != nil || reply.Errors != nil {
		t.Errorf("the largest key and value got %v, %v", reply, err)
	}
}

func TestEachRefusalIsTheRegionErrorThatMakesAClientGoOn(t *testing.T) {
	leader := pb.ReplicaID(1, 3)
	for fail, fits := range map[error]func(*errorpb.Error) bool{
		&replica.NotLeaderError{Range: 7, Leader: leader}: func(e *errorpb.Error) bool { return e.GetNotLeader().GetLeader().GetStoreId() == 3 },
		&replica.StaleError{Ranges: []*pb.Range{{Id: 8}}}: func(e *errorpb.Error) bool { return e.GetEpochNotMatch().GetCurrentRegions()[0].Id == 8 },
		replica.ErrNoRange: func(e *errorpb.Error) bool { return e.GetRegionNotFound().GetRegionId() == 7 },
		replica.ErrBusy:    func(e *errorpb.Error) bool { return e.GetNotLeader() != nil },
		nil:                func(e *errorpb.Error) bool { return e.GetStoreNotMatch().GetActualStoreId() == 1 },
	} {
		s, c := newStore(), &kvrpcpb.Context{RegionId: 7}
		if s.fail = fail; fail == nil {
			c.Peer = &metapb.Peer{StoreId: 2}
		}
		requests := oneOfEach(c)
		replies, err := s.batch(t, batchOf(requests...))
		for i := range requests {
			if err != nil || !fits(regionErrorIn(replies[uint64(i)])) {
				t.Fatalf("%v became %v, %v", fail, replies[uint64(i)], err)
			}
		}
	}
}

// After any reply but success, a client reports that its commit has failed for certain.
func TestAnUnknownOutcomeIsNeverAReply(t *testing.T) {
	req := &kvrpcpb.CommitRequest{Keys: [][]byte{k}, StartVersion: 5, CommitVersion: 8}
	for _, fail := range []error{replica.ErrUnknown, txn.ErrForgotten, errors.New("anything new"), nil} {
		s := newStore()
		if s.fail = fail; fail == nil {
			s.stopped = make(chan struct{})
			close(s.stopped)
		}
		if reply, err := s.server().KvCommit(t.Context(), req); err == nil {
			t.Errorf("%v became %v", fail, reply)
		}
		if replies, err := s.batch(t, batchOf(wrap(req))); err == nil || len(replies) > 0 {
			t.Errorf("in a batch, %v became %v, %v", fail, replies, err)
		}
	}
}

func TestABatchLargerThanAStreamMayHaveUnansweredIsAnsweredInFull(t *testing.T) {
	requests := oneOfEach(nil)
	for range 2 * maxUnansweredWeight {
		requests = append(requests, wrap(&kvrpcpb.GetRequest{Key: k, Version: 9}))
	}
	replies, err := newStore().batch(t, batchOf(requests...))
	if last := replies[uint64(len(requests)-1)]; err != nil || len(replies) != len(requests) || string(last.GetGet().GetValue()) != "k" {
		t.Fatalf("%d of %d were answered, the last with %v; %v", len(replies), len(requests), last, err)
	}
}

// A panic in applying would stop every replica of the range, and again at each restart.
func FuzzNoRequestCrashesARange(f *testing.F) {
	for _, batch := range []*tikvpb.BatchCommandsRequest{
		batchOf(oneOfEach(&kvrpcpb.Context{CommittedLocks: []uint64{5}})...),
		batchOf(wrap(putOf(k, nil)), wrap(&kvrpcpb.ResolveLockRequest{StartVersion: 5, CommitVersion: 8, Keys: [][]byte{k, k}})),
		batchOf(&request{}, wrap(&kvrpcpb.ScanRequest{StartKey: k, Reverse: true})),
		{Requests: oneOfEach(nil)},
	} {
		encoded, err := batch.Marshal()
		if err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var batch tikvpb.BatchCommandsRequest
		if batch.Unmarshal(encoded) != nil {
			return
		}
		replies, err := newStore().batch(t, &batch)
		for _, id := range batch.RequestIds {
			if replies[id] == nil && err == nil {
				t.Fatalf("request %d was never answered", id)
			}
		}
	})
}
