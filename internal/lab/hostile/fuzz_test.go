package hostile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// callTime ends the calls that would stream or wait for ever.
const callTime = 20 * time.Millisecond

// A raw message is sent as it is.
type raw []byte

func (r *raw) Marshal() ([]byte, error) { return *r, nil }
func (r *raw) Unmarshal([]byte) error   { return nil }

// past stands for site.before in a seed, so that a saved input means the same in each run.
const past = 0x0707070707070707

func requests() map[string]proto.Message {
	v2 := protoadapt.MessageV2Of
	k, keys := []byte("k"), &pb.FeedKeys{Start: []byte("a"), End: []byte("x"), Partition: &pb.FeedPartition{Index: 1, Of: 2}}
	encoded, middle := codec.EncodeBytes(nil, k), &pb.Range{Id: 2, Start: []byte("b"), End: []byte("m"), Version: 2, ConfVersion: 1, Voters: []uint64{pb.ReplicaID(1, 1)}}
	region := &kvrpcpb.Context{RegionId: 2, RegionEpoch: &metapb.RegionEpoch{Version: 2, ConfVer: 1}}
	return map[string]proto.Message{
		"Feed/Read": &pb.FeedRequest{
			Version: pb.FeedVersion, From: new(uint64(past)), Until: new(uint64(1 << 62)), Keys: keys,
			Before: true, Snapshot: true, SnapshotAfter: k, KeyOrder: true, Consumer: "c",
		},
		"Feed/Describe":       &pb.FeedDescribeRequest{Keys: keys},
		"Feed/Audit":          &pb.FeedAuditRequest{From: past, Until: past, Keys: keys},
		"Feed/Ack":            &pb.FeedAckRequest{Name: "c", Ts: past},
		"PD/Tso":              v2(&pdpb.TsoRequest{Count: 1}),
		"PD/GetRegion":        v2(&pdpb.GetRegionRequest{RegionKey: encoded}),
		"PD/GetPrevRegion":    v2(&pdpb.GetRegionRequest{RegionKey: encoded}),
		"PD/GetStore":         v2(&pdpb.GetStoreRequest{StoreId: 1}),
		"PD/ScanRegions":      v2(&pdpb.ScanRegionsRequest{StartKey: encoded, EndKey: encoded, Limit: 1}),
		"PD/BatchScanRegions": v2(&pdpb.BatchScanRegionsRequest{Ranges: []*pdpb.KeyRange{{EndKey: encoded}, {}}}),
		"Tikv/KvGet":          v2(&kvrpcpb.GetRequest{Context: region, Key: k, Version: past}),
		"Tikv/KvScan":         v2(&kvrpcpb.ScanRequest{Context: region, StartKey: k, Limit: 9, Version: 1 << 62, Reverse: true}),
		"Tikv/KvScanLock":     v2(&kvrpcpb.ScanLockRequest{Context: region, StartKey: k, MaxVersion: 1 << 62}),
		"Tikv/KvPrewrite": v2(&kvrpcpb.PrewriteRequest{
			Context: region, Mutations: []*kvrpcpb.Mutation{{Key: []byte("j")}}, PrimaryLock: []byte("y"), StartVersion: past, LockTtl: 1, MinCommitTs: 1,
		}),
		"Tikv/KvCheckTxnStatus": v2(&kvrpcpb.CheckTxnStatusRequest{Context: region, PrimaryKey: k, LockTs: past, CallerStartTs: past, RollbackIfNotExist: true}),
		"Tikv/KvCleanup":        v2(&kvrpcpb.CleanupRequest{Context: region, Key: k, StartVersion: past}),
		"Tikv/KvBatchRollback":  v2(&kvrpcpb.BatchRollbackRequest{Context: region, Keys: [][]byte{k, k}, StartVersion: past}),
		"Control/Join":          &pb.JoinRequest{Build: pb.NewBuild(version.Supported()), StoreId: 9, PreviousId: 9, Address: "127.0.0.1:1", Token: 1},
		"Control/ListRanges":    &pb.ListRangesRequest{Start: k, End: k, Limit: 1},
		"Control/Attend": &pb.Report{
			Greeting: &pb.Greeting{},
			Capture:  &pb.CaptureState{Info: &pb.CaptureInfo{Address: "127.0.0.1:1", Shards: 2}, HeldBy: &pb.Laggard{}},
		},
		"ControlPeer/Place":  &pb.PlaceRequest{Verb: pb.PlaceRequest_VERB_TRANSFER},
		"Peer/Push":          &pb.PushRequest{Pushes: []*pb.PushRequest_Push{{Start: past, Primary: k, Abandoned: true}, {}}},
		"Peer/Snapshot":      &pb.SnapshotChunk{Header: &pb.SnapshotHeader{Image: &pb.RangeImage{Range: middle, Index: 9}}},
		"Placement/SplitKey": &pb.SplitKeyRequest{RangeId: 2},
	}
}

func FuzzNoCallCrashesANode(f *testing.F) {
	s, seeds := start(f), requests()
	conns := map[string][]*grpc.ClientConn{} // Of the nodes that have each method.
	for _, n := range s.nodes {
		conn, err := rpc.Dial(n.Addr, nil)
		check(f, err)
		defer conn.Close()
		for service, info := range n.GRPC.GetServiceInfo() {
			for _, m := range info.Methods {
				conns["/"+service+"/"+m.Name] = append(conns["/"+service+"/"+m.Name], conn)
			}
		}
	}
	for _, method := range slices.Sorted(maps.Keys(conns)) {
		short := method[strings.LastIndex(method, ".")+1:]
		request, err := proto.Marshal(seeds[short])
		check(f, err)
		delete(seeds, short)
		f.Add(method, request)
	}
	if len(seeds) > 0 {
		f.Fatalf("nobody serves %v", slices.Collect(maps.Keys(seeds)))
	}
	f.Fuzz(func(t *testing.T, method string, request []byte) {
		request = bytes.ReplaceAll(request, binary.AppendUvarint(nil, past), binary.AppendUvarint(nil, uint64(s.before)))
		for _, conn := range conns[method] {
			ctx, cancel := context.WithTimeout(t.Context(), callTime)
			stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
			if err == nil {
				err = errors.Join(stream.SendMsg((*raw)(&request)), stream.CloseSend())
			}
			for err == nil {
				err = stream.RecvMsg(new(raw))
			}
			cancel()
		}
	})
}

func FuzzNoHTTPRequestCrashesANodeOrIsItsFault(f *testing.F) {
	s := start(f)
	for _, seed := range []string{
		"GET /v1/feed?from=PAST&until=2100-01-01T00:00:00Z&start=a&end_base64=eg==&partition=1/2&order=key&before=true&consumer=c",
		"GET /v1/feed?from=PAST&snapshot=true&snapshot_after=a&prefix=k",
		"GET /v1/audit?from=PAST&until=PAST&prefix=k&partition=0/3",
		"GET /v1/ranges?start=a&end=z", "GET /v1/status", "GET /v1/now", "GET /v1/consumers/c", "DELETE /v1/consumers/c", "GET /", "GET /overview", "GET /assets/x",
		`POST /v1/consumers/c/ack {"ts":"PAST"}`,
		`POST /v1/ranges/split {"keys":["c",""],"scatter":true}`, `POST /v1/ranges/merge {"key":"c"}`,
		`POST /v1/ranges/move {"key":"c","from":1,"to":2}`, `POST /v1/ranges/transfer {"key_base64":"Yw==","to":2}`,
		`POST /v1/gc {"horizon":"1","force":true}`, `POST /v1/transactions/abort {"txn":"PAST"}`,
		`POST /v1/stores/drain {"store":1}`, `POST /v1/stores/undrain {"store":1}`, `POST /v1/stores/remove {"store":9}`,
		"POST /peer/frames",
	} {
		parts := strings.SplitN(seed+" ", " ", 3)
		path, query, _ := strings.Cut(parts[1], "?")
		f.Add(parts[0], path, query, parts[2])
	}
	f.Fuzz(func(t *testing.T, method, path, query, body string) {
		if strings.Contains(path, "debug") {
			return // The profiler would fight the fuzzer's own instruments.
		}
		fill := strings.NewReplacer("PAST", s.before.String()).Replace
		for _, n := range s.nodes[:3] {
			ctx, cancel := context.WithTimeout(t.Context(), callTime)
			defer cancel()
			url := fmt.Sprintf("http://%s/%s?%s", n.Addr, strings.TrimPrefix(path, "/"), fill(query))
			req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(fill(body)))
			if err != nil {
				return
			}
			if resp, err := http.DefaultTransport.RoundTrip(req); err == nil {
				said, _ := io.ReadAll(resp.Body) // A feed ends with the context.
				if resp.Body.Close(); resp.StatusCode == http.StatusInternalServerError {
					t.Fatalf("%s: %s", resp.Status, said)
				}
			}
		}
	})
}
