package lean

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A fake is a cluster of three stores over one map, in which a test can lose
// any answer and see what was really committed.
type fake struct {
	pdpb.UnimplementedPDServer
	addrs []string // Store i+1 is at addrs[i]. Each is a control node too.

	mu       sync.Mutex
	rand     *rand.Rand
	now      timestamp.TS
	ranges   []*fakeRange
	locks    map[string]*kvrpcpb.LockInfo
	outcomes map[version]uint64 // The commit timestamp, or 0 for a rollback.
	latest   map[string]uint64
	silent   uint64                              // A store that answers nothing.
	busy     func(*kvrpcpb.PrewriteRequest) bool // Which prewrites to refuse, if set.
	mishaps  float64                             // The chance of each kind, per request.
}

type version struct {
	key   string
	start uint64
}

type fakeRange struct {
	span.Span
	id, version, leader uint64
}

type fakeStore struct {
	tikvpb.UnimplementedTikvServer
	*health.Server
	cluster *fake
	id      uint64
}

func startFake(t *testing.T) *fake {
	f := &fake{
		rand: rand.New(rand.NewPCG(1, 1)), ranges: []*fakeRange{{id: 1, version: 1, leader: 1}},
		locks: map[string]*kvrpcpb.LockInfo{}, outcomes: map[version]uint64{}, latest: map[string]uint64{},
	}
	for id := range uint64(3) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server, store := grpc.NewServer(), &fakeStore{Server: health.NewServer(), cluster: f, id: id + 1}
		pdpb.RegisterPDServer(server, f)
		tikvpb.RegisterTikvServer(server, store)
		grpc_health_v1.RegisterHealthServer(server, store)
		f.addrs = append(f.addrs, l.Addr().String())
		go func() { _ = server.Serve(l) }()
		t.Cleanup(server.Stop)
	}
	return f
}

func (f *fake) with(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fake) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	return &pdpb.GetMembersResponse{}, nil
}

func (f *fake) GetAllStores(context.Context, *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	all := &pdpb.GetAllStoresResponse{}
	for i, address := range f.addrs {
		all.Stores = append(all.Stores, &metapb.Store{Id: uint64(i + 1), Address: address})
	}
	return all, nil
}

func (f *fake) ScanRegions(_ context.Context, r *pdpb.ScanRegionsRequest) (reply *pdpb.ScanRegionsResponse, _ error) {
	from, _ := rawKey(r.GetStartKey())
	reply = &pdpb.ScanRegionsResponse{}
	f.with(func() {
		for _, fr := range f.ranges {
			if fr.EndsAfter(from) && len(reply.Regions) < int(r.GetLimit()) {
				reply.Regions = append(reply.Regions, &pdpb.Region{Region: fr.region(), Leader: &metapb.Peer{StoreId: fr.leader}})
			}
		}
	})
	return reply, nil
}

func (r *fakeRange) region() *metapb.Region {
	encode := func(key []byte) []byte {
		if len(key) == 0 {
			return nil
		}
		return codec.EncodeBytes(nil, key)
	}
	return &metapb.Region{
		Id: r.id, StartKey: encode(r.Start), EndKey: encode(r.End), RegionEpoch: &metapb.RegionEpoch{Version: r.version},
		Peers: []*metapb.Peer{{StoreId: 1}, {StoreId: 2}, {StoreId: 3}},
	}
}

func (f *fake) Tso(stream pdpb.PD_TsoServer) error {
	for {
		r, err := stream.Recv()
		if err != nil {
			return err
		}
		var last timestamp.TS
		f.with(func() { f.now = max(f.now, timestamp.At(time.Now())) + timestamp.TS(r.GetCount()); last = f.now })
		_ = stream.Send(&pdpb.TsoResponse{Count: r.GetCount(), Timestamp: &pdpb.Timestamp{Physical: int64(last >> 18), Logical: int64(last % (1 << 18))}})
	}
}

func (s *fakeStore) BatchCommands(stream tikvpb.Tikv_BatchCommandsServer) error {
	for f := s.cluster; ; {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		reply, lose := &tikvpb.BatchCommandsResponse{RequestIds: batch.GetRequestIds()}, false
		f.with(func() {
			for _, r := range batch.GetRequests() {
				if f.silent != s.id {
					reply.Responses, lose = append(reply.Responses, f.serve(s.id, r)), lose || f.mishap()
				}
			}
		})
		if lose {
			return status.Error(codes.Unavailable, "applied, but the answer is lost")
		} else if len(reply.Responses) > 0 {
			_ = stream.Send(reply)
		}
	}
}

func (f *fake) mishap() bool { return f.rand.Float64() < f.mishaps }

// route also splits the range or moves its leader, now and then.
func (f *fake) route(store uint64, c *kvrpcpb.Context, keys ...[]byte) *errorpb.Error {
	i := slices.IndexFunc(f.ranges, func(r *fakeRange) bool { return r.id == c.GetRegionId() })
	r := f.ranges[i]
	if last := keys[len(keys)-1]; f.mishap() && r.Contains(last) && !bytes.Equal(r.Start, last) {
		f.ranges = slices.Insert(f.ranges, i+1, &fakeRange{span.Span{Start: last, End: r.End}, uint64(len(f.ranges) + 1), r.version + 1, r.leader})
		r.End, r.version = last, r.version+1
	}
	for move := f.mishap(); move || r.leader == f.silent; move = false {
		r.leader = r.leader%3 + 1
	}
	switch {
	case r.leader != store && f.rand.IntN(2) == 0:
		return &errorpb.Error{NotLeader: &errorpb.NotLeader{}}
	case r.leader != store:
		return &errorpb.Error{NotLeader: &errorpb.NotLeader{Leader: &metapb.Peer{StoreId: r.leader}}}
	case r.version != c.GetRegionEpoch().GetVersion():
		return &errorpb.Error{EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: []*metapb.Region{r.region()}}}
	case !r.Contains(keys[0]) || !r.Contains(keys[len(keys)-1]):
		panic("a call has keys outside its range")
	}
	return nil
}

func (f *fake) serve(store uint64, r *tikvpb.BatchCommandsRequest_Request) *tikvpb.BatchCommandsResponse_Response {
	out := &tikvpb.BatchCommandsResponse_Response{}
	if q := r.GetPrewrite(); q != nil {
		a := &kvrpcpb.PrewriteResponse{RegionError: f.route(store, q.GetContext(), q.Mutations[0].Key, q.Mutations[len(q.Mutations)-1].Key)}
		if a.RegionError == nil && f.busy != nil && f.busy(q) {
			a.RegionError = &errorpb.Error{ServerIsBusy: &errorpb.ServerIsBusy{Reason: "overloaded", BackoffMs: 1}}
		}
		if out.Cmd = (&tikvpb.BatchCommandsResponse_Response_Prewrite{Prewrite: a}); a.RegionError == nil {
			a.Errors = f.prewrite(q)
		}
	} else if q := r.GetCommit(); q != nil {
		a := &kvrpcpb.CommitResponse{RegionError: f.route(store, q.GetContext(), q.GetKeys()...)}
		if out.Cmd = (&tikvpb.BatchCommandsResponse_Response_Commit{Commit: a}); a.RegionError == nil {
			a.Error = f.commit(q)
		}
	} else if q := r.GetBatchRollback(); q != nil {
		a := &kvrpcpb.BatchRollbackResponse{RegionError: f.route(store, q.GetContext(), q.GetKeys()...)}
		if out.Cmd = (&tikvpb.BatchCommandsResponse_Response_BatchRollback{BatchRollback: a}); a.RegionError == nil {
			f.finish(q.GetKeys(), q.GetStartVersion(), 0)
		}
	} else if q := r.GetCheckTxnStatus(); q != nil {
		a := &kvrpcpb.CheckTxnStatusResponse{RegionError: f.route(store, q.GetContext(), q.GetPrimaryKey())}
		if out.Cmd = (&tikvpb.BatchCommandsResponse_Response_CheckTxnStatus{CheckTxnStatus: a}); a.RegionError == nil {
			a.CommitVersion = f.outcomes[version{string(q.GetPrimaryKey()), q.GetLockTs()}]
			f.finish([][]byte{q.GetPrimaryKey()}, q.GetLockTs(), a.CommitVersion)
		}
	}
	return out
}

func (f *fake) prewrite(q *kvrpcpb.PrewriteRequest) []*kvrpcpb.KeyError {
	for _, m := range q.GetMutations() {
		_, ended := f.outcomes[version{string(m.Key), q.StartVersion}]
		if l := f.locks[string(m.Key)]; l != nil && l.LockVersion != q.StartVersion {
			return []*kvrpcpb.KeyError{{Locked: new(*l)}}
		} else if ended || f.latest[string(m.Key)] > q.StartVersion {
			return []*kvrpcpb.KeyError{{Conflict: &kvrpcpb.WriteConflict{}}}
		}
	}
	for _, m := range q.GetMutations() {
		if f.locks[string(m.Key)] == nil {
			f.locks[string(m.Key)] = &kvrpcpb.LockInfo{Key: m.Key, PrimaryLock: q.PrimaryLock, LockVersion: q.StartVersion, LockTtl: q.LockTtl}
		}
	}
	return nil
}

// commit now and then finds its primary pushed or rolled back.
func (f *fake) commit(q *kvrpcpb.CommitRequest) *kvrpcpb.KeyError {
	first := string(q.Keys[0])
	if ts, ended := f.outcomes[version{first, q.StartVersion}]; ended && ts > 0 {
		f.finish(q.Keys, q.StartVersion, ts)
		return nil
	} else if ended {
		return &kvrpcpb.KeyError{Retryable: "rolled back"}
	}
	switch l := f.locks[first]; {
	case string(l.PrimaryLock) != first:
		if f.outcomes[version{string(l.PrimaryLock), q.StartVersion}] != q.CommitVersion {
			panic("a secondary was committed before its primary, or at another timestamp")
		}
	case q.CommitVersion < l.MinCommitTs || f.mishap():
		l.MinCommitTs = max(l.MinCommitTs, q.CommitVersion+1)
		return &kvrpcpb.KeyError{CommitTsExpired: &kvrpcpb.CommitTsExpired{}}
	case f.mishap():
		f.finish(q.Keys[:1], q.StartVersion, 0)
		return &kvrpcpb.KeyError{Retryable: "rolled back"}
	}
	f.finish(q.Keys, q.StartVersion, q.CommitVersion)
	return nil
}

func (f *fake) finish(keys [][]byte, start, commit uint64) {
	for _, k := range keys {
		key := string(k)
		if old, ended := f.outcomes[version{key, start}]; ended && old != commit {
			panic("a transaction ended in two ways")
		}
		f.outcomes[version{key, start}], f.latest[key] = commit, max(f.latest[key], commit)
		if f.locks[key].GetLockVersion() == start {
			delete(f.locks, key)
		}
	}
}
