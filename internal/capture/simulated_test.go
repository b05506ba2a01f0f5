package capture

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const simulatedEnv = "RANGEFEED_TEST_SIMULATED_STORES"

// simulated is stores that speak the real protocol over real sockets, but only
// make changes up: there is no Raft, lock or disk behind them. They run in a
// process of their own, so that a benchmark's CPU time is capture's alone.
type simulated struct {
	pb.UnimplementedPublisherServer `json:"-"`

	Stores, Ranges   int64
	ChangesPerSecond int64 // Two to a commit, on different stores.
	Tick             time.Duration
	Begin            time.Time // Of the changes.
	address          string
}

func TestMain(m *testing.M) {
	var s simulated
	if json.Unmarshal([]byte(os.Getenv(simulatedEnv)), &s) != nil {
		os.Exit(m.Run())
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	server := grpc.NewServer(rpc.ServerOptions()...)
	pb.RegisterPublisherServer(server, &s)
	fmt.Println(listener.Addr())
	go func() { _ = server.Serve(listener) }()
	_, _ = io.Copy(io.Discard, os.Stdin) // It ends with the parent.
}

func (s *simulated) start(b *testing.B) {
	spec, _ := json.Marshal(s)
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), simulatedEnv+"="+string(spec), "GOGC=1000"), os.Stderr
	stdin, _ := cmd.StdinPipe()
	stdout, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { stdin.Close(); _ = cmd.Wait() })
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		b.Fatal(err)
	}
	s.address = strings.TrimSpace(line)
}

// simulatedDirectory stands in for control.
type simulatedDirectory struct{ *simulated }

func (s simulatedDirectory) Watch(ctx context.Context, f func(*uplink.View)) {
	view := &uplink.View{ClusterID: 1, Stores: map[uint64]*pb.StoreInfo{}}
	for id := uint64(1); id <= uint64(s.Stores); id++ {
		view.Stores[id] = &pb.StoreInfo{Id: id, Address: s.address}
	}
	f(view)
	<-ctx.Done()
}

func (simulatedDirectory) Ranges(context.Context, span.Span) ([]*pb.RangeState, error) {
	return nil, nil
}

// count returns how many changes each store has made up to a whole millisecond.
func (s *simulated) count(ms int64) int64 {
	ms = max(ms-s.Begin.UnixMilli(), 0)
	perSecond := s.ChangesPerSecond / s.Stores
	return ms/1000*perSecond + ms%1000*perSecond/1000
}

func (s *simulated) bound(i int64) []byte {
	if i == 0 || i == s.Ranges {
		return nil
	}
	return fmt.Appendf(nil, "load/%06d", i)
}

func (s *simulated) Stream(stream pb.Publisher_StreamServer) error {
	hello, err := stream.Recv()
	if err != nil {
		return err
	}
	store := int64(hello.GetHello().GetTarget().GetStore()) - 1
	frame, ids := &pb.StreamFrame{Sequence: 1}, map[string]uint64{}
	var starts [][]byte
	for i := store; i < s.Ranges; i += s.Stores {
		ids[string(s.bound(i))], starts = uint64(i+1), append(starts, fmt.Appendf(nil, "load/%06d/", i))
		frame.Events = append(frame.Events, &pb.StreamEvent{
			Kind: pb.StreamEvent_KIND_GAINED, RangeId: uint64(i + 1), Start: s.bound(i), End: s.bound(i + 1), Version: 1, Term: 1,
		})
	}
	if err := stream.Send(frame); err != nil {
		return err
	}
	frame = &pb.StreamFrame{Sequence: 2}
	for len(frame.GetEvents()) < len(ids) {
		req, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, sub := range req.GetSubscribe() {
			frame.Events = append(frame.Events, &pb.StreamEvent{
				Kind: pb.StreamEvent_KIND_LIVE, RangeId: ids[string(sub.GetStart())], Generation: sub.GetGeneration(),
			})
		}
	}

	// The store was idle until now. Each ticks at its own phase.
	time.Sleep(rand.N(s.Tick))
	sent, ticker := time.Now().UnixMilli(), time.NewTicker(s.Tick)
	defer ticker.Stop()
	var changes change.Block
	var key []byte
	const maxFrameBytes = 128 << 10
	for value := make([]byte, 250); ; {
		if len(changes) < maxFrameBytes {
			<-ticker.C
		}
		changes = changes[:0]
		for now := time.Now().UnixMilli(); sent < now-1 && len(changes) < maxFrameBytes; {
			sent++
			for i := range s.count(sent) - s.count(sent-1) {
				ts := timestamp.At(time.UnixMilli(sent)) + timestamp.TS(i*s.Stores+store/2)
				key = append(append(key[:0], starts[rand.N(len(starts))]...), "123456789"...)
				changes = changes.Append(change.Change{TS: ts, Key: key, Value: value})
			}
		}
		frame.Changes, frame.Watermark = changes, &pb.Watermark{Ts: uint64(timestamp.At(time.UnixMilli(sent+1)) - 1)}
		if err := stream.Send(frame); err != nil {
			return err
		}
		frame = &pb.StreamFrame{Sequence: frame.GetSequence() + 1}
	}
}
