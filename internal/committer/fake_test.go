package committer

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/region"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A fake is a cluster of three stores over one map, in which a test can lose any answer and see what was really committed.
type fake struct {
	pdpb.UnimplementedPDServer
	stores []*metapb.Store

	mu      sync.Mutex
	rand    *rand.Rand
	ranges  []*fakeRange
	txns    map[uint64]*fakeTxn // By start.
	mishaps float64             // The chance of each kind, for each request.
	frozen  [4]sync.RWMutex     // A store reads nothing while its own is locked.
	// These count what has arrived.
	parts, probes, lookUps int
}

type fakeRange struct {
	*pb.Range
	leader uint64 // Or zero.
}

type fakeTxn struct {
	locked  map[string]bool // By anchor.
	outcome *kvrpcpb.PrewriteResponse
	waiting []func(*kvrpcpb.PrewriteResponse)
}

func startFake(t *testing.T, bounds ...string) (*fake, *Client) {
	f := &fake{rand: rand.New(rand.NewPCG(1, 1)), txns: map[uint64]*fakeTxn{}}
	f.ranges = []*fakeRange{{&pb.Range{Id: 1, Version: 1}, 1}}
	for _, bound := range bounds {
		f.split(len(f.ranges)-1, []byte(bound))
	}
	for id := uint64(1); id <= 3; id++ {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { f.converse(id, w) }))
		t.Cleanup(store.Close)
		f.stores = append(f.stores, &metapb.Store{Id: id, Address: store.Listener.Addr().String()})
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pdpb.RegisterPDServer(server, f)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	control, err := pdconn.Open(t.Context(), []string{listener.Addr().String()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(control.Close)
	c := New(Config{Control: control})
	t.Cleanup(c.Close)
	return f, c
}

func (f *fake) with(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fake) split(i int, key []byte) {
	r := f.ranges[i]
	r.Version++
	f.ranges = slices.Insert(f.ranges, i+1, &fakeRange{&pb.Range{Id: uint64(len(f.ranges) + 1), Start: key, End: r.End, Version: r.Version}, r.leader%3 + 1})
	r.End = key
}

func (r *fakeRange) region() *metapb.Region {
	described := region.Of(r.Range, 0)
	described.Peers = []*metapb.Peer{region.Peer(1, 0), region.Peer(2, 0), region.Peer(3, 0)}
	return described
}

func (f *fake) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	return &pdpb.GetMembersResponse{}, nil
}

func (f *fake) GetAllStores(context.Context, *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	return &pdpb.GetAllStoresResponse{Stores: f.stores}, nil
}

func (f *fake) ScanRegions(_ context.Context, req *pdpb.ScanRegionsRequest) (*pdpb.ScanRegionsResponse, error) {
	from, _ := region.Key(req.GetStartKey())
	reply := &pdpb.ScanRegionsResponse{}
	f.with(func() {
		f.lookUps++
		for _, r := range f.ranges {
			if r.Span().EndsAfter(from) && len(reply.Regions) < int(req.GetLimit()) {
				reply.Regions = append(reply.Regions, &pdpb.Region{Region: r.region(), Leader: region.Peer(r.leader, 0)})
			}
		}
	})
	return reply, nil
}

func (f *fake) GetRegion(ctx context.Context, req *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	found, err := f.ScanRegions(ctx, &pdpb.ScanRegionsRequest{StartKey: req.RegionKey, Limit: 1})
	return &pdpb.GetRegionResponse{Region: found.Regions[0].Region, Leader: found.Regions[0].Leader}, err
}

func (f *fake) converse(store uint64, w http.ResponseWriter) {
	conn, _, _ := http.NewResponseController(w).Hijack()
	defer conn.Close()
	fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
	for in := bufio.NewReader(conn); ; {
		id, request, err := readReply(in) // The two have one form.
		if err != nil {
			return
		}
		f.frozen[store].RLock()
		f.with(func() {
			f.serve(store, commitcall.Kind(request.Outcome), request.Body, func(outcome commitcall.Outcome, body []byte) {
				if f.mishap() { // The answer is lost.
					conn.Close()
				}
				frame := append(commitcall.BeginFrame(nil, id, outcome), body...)
				commitcall.EndFrame(frame)
				_, _ = conn.Write(frame)
			})
		})
		f.frozen[store].RUnlock()
	}
}

func (f *fake) mishap() bool { return f.rand.Float64() < f.mishaps }

// route also splits the range or moves its leader, now and then.
func (f *fake) route(store uint64, c *kvrpcpb.Context, first, last []byte) *errorpb.Error {
	i := slices.IndexFunc(f.ranges, func(r *fakeRange) bool { return r.Id == c.GetRegionId() })
	r := f.ranges[i]
	if f.mishap() && r.Span().Contains(last) && string(r.Start) != string(last) {
		f.split(i, last)
	}
	if f.mishap() {
		r.leader = r.leader%3 + 1
	}
	switch {
	case r.leader != store && (r.leader == 0 || f.rand.IntN(2) == 0):
		return &errorpb.Error{Message: "no leader is known", NotLeader: &errorpb.NotLeader{}}
	case r.leader != store:
		return &errorpb.Error{NotLeader: &errorpb.NotLeader{Leader: region.Peer(r.leader, 0)}}
	case r.Version != c.GetRegionEpoch().GetVersion():
		return &errorpb.Error{EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: []*metapb.Region{r.region()}}}
	case !r.Span().Contains(first) || !r.Span().Contains(last):
		panic("a request has keys outside its range")
	}
	return nil
}

func refusal(why string) *kvrpcpb.PrewriteResponse {
	return &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Retryable: why}}}
}

func (f *fake) serve(store uint64, kind commitcall.Kind, body []byte, reply func(commitcall.Outcome, []byte)) {
	if kind != commitcall.Part {
		var probe kvrpcpb.ScanLockRequest
		var response kvrpcpb.ScanLockResponse
		if kind == commitcall.ScanLock && probe.Unmarshal(body) == nil {
			f.probes++
			response.RegionError = f.route(store, probe.Context, probe.StartKey, probe.StartKey)
		}
		reply(commitcall.Answered, encode(nil, &response))
		return
	}
	f.parts++
	part, _ := commitcall.DecodePart(body)
	answer := func(r *kvrpcpb.PrewriteResponse) {
		if outcome := commitcall.OutcomeOf(r); outcome == commitcall.Committed {
			reply(outcome, binary.BigEndian.AppendUint64(nil, r.OnePcCommitTs))
		} else {
			reply(outcome, encode(nil, r))
		}
	}
	last := part.PrimaryLock
	for _, m := range part.Mutations {
		last = m.Key
	}
	if e := f.route(store, part.Context, part.PrimaryLock, last); e != nil {
		answer(&kvrpcpb.PrewriteResponse{RegionError: e})
	} else {
		f.take(part, answer)
	}
}

func (f *fake) take(part *kvrpcpb.PrewriteRequest, answer func(*kvrpcpb.PrewriteResponse)) {
	txn := f.txns[part.StartVersion]
	if txn == nil {
		txn = &fakeTxn{locked: map[string]bool{}}
		f.txns[part.StartVersion] = txn
		time.AfterFunc(2*time.Second, func() { f.with(func() { txn.end(refusal(sequence.Dropped)) }) })
	}
	switch anchor := string(part.PrimaryLock); {
	case f.mishap(): // This says nothing of an earlier copy.
		answer(refusal("the store is overloaded"))
		if !txn.locked[anchor] {
			txn.end(refusal(sequence.Dropped))
		}
		return
	case len(part.Mutations) > 0:
		txn.locked[anchor] = true
	case !txn.locked[anchor]:
		txn.end(refusal(sequence.Dropped))
	}
	if txn.waiting = append(txn.waiting, answer); len(txn.locked) == len(part.Secondaries) || txn.outcome != nil {
		txn.end(&kvrpcpb.PrewriteResponse{OnePcCommitTs: part.StartVersion + 1})
	}
}

// end tells those who wait of the first outcome that it was given.
func (txn *fakeTxn) end(outcome *kvrpcpb.PrewriteResponse) {
	if txn.outcome == nil {
		txn.outcome = outcome
	}
	for _, answer := range txn.waiting {
		answer(txn.outcome)
	}
	txn.waiting = nil
}
