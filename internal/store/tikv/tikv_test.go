package tikv

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/region"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

type (
	request  = tikvpb.BatchCommandsRequest_Request
	response = tikvpb.BatchCommandsResponse_Response
)

func batchOf(requests ...*request) *tikvpb.BatchCommandsRequest {
	batch := &tikvpb.BatchCommandsRequest{Requests: requests}
	for i := range requests {
		batch.RequestIds = append(batch.RequestIds, uint64(i))
	}
	return batch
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

// rollbackOf returns a rollback of so many bytes of the longest keys.
func rollbackOf(size int) *kvrpcpb.BatchRollbackRequest {
	req := &kvrpcpb.BatchRollbackRequest{StartVersion: 5}
	for i := range size / change.MaxKeyBytes {
		req.Keys = append(req.Keys, fmt.Appendf(nil, "%0*d", change.MaxKeyBytes, i))
	}
	return req
}

func TestTheLargestTransactionCanBeRolledBackInOneRequest(t *testing.T) {
	if refusal := rollback(rollbackOf(txn.DefaultLimit().Bytes)).invalid; refusal != nil {
		t.Fatal(refusal)
	}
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
	asserting, filed, checking := putOf(k, k), putOf(k, k), putOf(k, k)
	asserting.AssertionLevel, asserting.Mutations[0].Assertion = kvrpcpb.AssertionLevel_Fast, kvrpcpb.Assertion_NotExist
	filed.TxnFileChunks = []uint64{1}
	checking.PessimisticActions = append(checking.PessimisticActions, kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK)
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
		{checking, "use optimistic mode"},
		{asserting, "assertions are not served"},
		{filed, "send the mutations themselves"},
		{&kvrpcpb.GetRequest{Key: k}, "cannot read at timestamp 0"},
		{&kvrpcpb.BatchGetRequest{Keys: [][]byte{k}}, "cannot read at timestamp 0"},
		{&kvrpcpb.ScanRequest{Limit: 1}, "cannot read at timestamp 0"},
		{&kvrpcpb.ScanRequest{Limit: 1, Version: 9, SampleStep: 2}, "scan without a step"},
		{&kvrpcpb.GetRequest{Key: k, Version: 9, NeedCommitTs: true}, "take them from the feed"},
		{&kvrpcpb.GetRequest{Key: k, Version: 9, Context: &kvrpcpb.Context{IsolationLevel: kvrpcpb.IsolationLevel_RCCheckTS}}, "read at snapshot isolation"},
		{&kvrpcpb.GetRequest{Key: k, Version: 9, Context: &kvrpcpb.Context{ApiVersion: kvrpcpb.APIVersion_V2}}, "use V1"},
		{&kvrpcpb.DeleteRangeRequest{}, "delete them in transactions"},
		{&kvrpcpb.FlushRequest{}, "begin an ordinary one"},
		{exotic, "Rollback is not served"},
		{&kvrpcpb.PrewriteRequest{PrimaryLock: k}, "take one from the oracle"},
		{&kvrpcpb.PrewriteRequest{StartVersion: 5}, "keys must have"},
		{&kvrpcpb.GetRequest{}, "keys must have"},
		{&kvrpcpb.CommitRequest{Keys: [][]byte{k}, StartVersion: 5, CommitVersion: 5}, "after its prewrites"},
		{&kvrpcpb.CommitRequest{Keys: [][]byte{k}, StartVersion: 5, CommitVersion: uint64(timestamp.Max)}, "after its prewrites"},
		{&kvrpcpb.ResolveLockRequest{TxnInfos: []*kvrpcpb.TxnInfo{{Txn: 5, Status: 4}}}, "after its prewrites"},
		{&kvrpcpb.ResolveLockRequest{StartVersion: 5, Keys: [][]byte{largest}}, "keys must have"},
		{&kvrpcpb.ScanRequest{EndKey: largest}, "the bounds of a scan"},
		{&kvrpcpb.ScanLockRequest{StartKey: largest}, "the bounds of a scan"},
		{rollbackOf(maxRollbackBytes + change.MaxKeyBytes), "send it in batches"},
		{&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{k}}, "take one from the oracle"},
		{&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: k, LockTs: uint64(timestamp.Max)}, "take one from the oracle"},
		{&kvrpcpb.PessimisticLockRequest{}, "only optimistic transactions"},
		{&kvrpcpb.RawPutRequest{}, "transactional API"},
	} {
		s := newStore()
		replies, err := s.batch(t, batchOf(wrap(c.req)))
		if err != nil || !strings.Contains(replies[0].String(), c.want) || s.submitted.Load() > 0 {
			t.Errorf("%T: got %.200v, %v, want %q", c.req, replies[0], err, c.want)
		}
	}
	if reply, err := newStore().client(t).KvPrewrite(t.Context(), putOf(bytes.Repeat(k, change.MaxKeyBytes), largest)); err != nil || reply.Errors != nil {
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
			s.silent = true
			close(s.stopped)
		}
		if reply, err := s.client(t).KvCommit(t.Context(), req); err == nil {
			t.Errorf("%v became %v", fail, reply)
		}
		// In a batch the one request gets what the Go client takes for no answer, and the others are served.
		replies, err := s.batch(t, batchOf(wrap(req), wrap(&tikvpb.BatchCommandsEmptyRequest{TestId: 7})))
		var right bool
		switch commit := replies[0].GetCommit(); {
		case fail == nil:
			right = err != nil && replies[0] == nil
		case err != nil || replies[1].GetEmpty().GetTestId() != 7:
		case errors.Is(fail, txn.ErrForgotten):
			right = commit.GetRegionError().GetRaftEntryTooLarge() != nil && commit.Error == nil
		default:
			right = replies[0] != nil && replies[0].Cmd == nil
		}
		if !right {
			t.Errorf("in a batch, %v became %v, %v", fail, replies, err)
		}
	}
}

func TestEveryKindIsAnsweredInKindBatchedUnaryAndCompressed(t *testing.T) {
	for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
		requests := append(oneOfEach(nil), wrap(putOf([]byte("large"), make([]byte, 1<<20))))
		batched := newStore()
		batched.options = options
		replies, err := batched.batch(t, batchOf(append(requests, wrap(&tikvpb.BatchCommandsEmptyRequest{TestId: 7}), wrap(&kvrpcpb.GCRequest{}))...))
		if n := uint64(len(requests)); err != nil || replies[n].GetEmpty().GetTestId() != 7 || replies[n+1] == nil || replies[n+1].Cmd != nil {
			t.Fatalf("got %v, %v", replies, err)
		}
		unary := newStore()
		conn := unary.dial(t)
		for i, req := range requests {
			in, want := reflect.ValueOf(req.Cmd).Elem(), reflect.ValueOf(replies[uint64(i)].Cmd).Elem()
			name := in.Type().Field(0).Name
			got := reflect.New(want.Field(0).Type().Elem()).Interface()
			err := conn.Invoke(t.Context(), "/tikvpb.Tikv/Kv"+name, in.Field(0).Interface(), got, options...)
			if err != nil || want.Type().Field(0).Name != name || fmt.Sprint(got) != fmt.Sprint(want.Field(0)) {
				t.Errorf("%s got %v, %v alone and %v in a batch", name, got, err, replies[uint64(i)])
			}
		}
		batched.awaitNothingHeld(t)
		unary.awaitNothingHeld(t)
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
	var current atomic.Pointer[store]
	conn := serve(f, DefaultLimits(), current.Load).dial(f)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		current.Store(newStore())
		defer close(current.Load().stopped)
		replies, err := exchange(t, conn, mem.BufferSlice{mem.SliceBuffer(encoded)})
		var batch tikvpb.BatchCommandsRequest
		if batch.Unmarshal(encoded) != nil {
			return
		}
		for _, id := range batch.RequestIds {
			if replies[id] == nil && err == nil {
				t.Fatalf("request %d was never answered", id)
			}
		}
	})
}

func TestOnlyAPeerOfTheCurrentTimelineIsServed(t *testing.T) {
	for timeline, fits := range map[uint64]func(*errorpb.Error) bool{
		5: func(e *errorpb.Error) bool { return e.GetRegionNotFound() != nil },
		6: func(e *errorpb.Error) bool { return e == nil },
		7: func(e *errorpb.Error) bool { return e.GetStoreNotMatch() != nil },
	} {
		requests := oneOfEach(&kvrpcpb.Context{RegionId: 7, Peer: region.Peer(1, timeline)})
		replies, err := newStore().batch(t, batchOf(requests...))
		for i := range requests {
			if err != nil || !fits(regionErrorIn(replies[uint64(i)])) {
				t.Errorf("a request of timeline %d got %v, %v", timeline, replies[uint64(i)], err)
			}
		}
	}
}
