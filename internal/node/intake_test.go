package node

import (
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/net/http2"

	"github.com/rangefeed/rangefeed/internal/version"
)

const laggingMethod = "/tikvpb.Tikv/BatchRaft"

// While lagging is locked, BatchRaft is as a handler that gets no CPU.
var lagging sync.RWMutex

// BatchRaft reads to the end, in pieces that span frames.
func (echo) BatchRaft(stream tikvpb.Tikv_BatchRaftServer) error {
	lagging.RLock()
	readFull := Requests(stream.Context())
	lagging.RUnlock()
	for piece := make([]byte, 50_000); ; {
		if err := readFull(piece); err == io.EOF || err == io.ErrUnexpectedEOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// sendAhead opens calls, and sends each a frame in turn until their windows are full.
func (p *rawPeer) sendAhead(calls int, sent *atomic.Int64) error {
	streams, frame := make([]uint32, calls), make([]byte, frameBytes)
	for i := range streams {
		streams[i] = p.open(laggingMethod)
	}
	for left := storeWindowBytes / frameBytes; left > 0; left-- {
		for _, stream := range streams {
			_ = p.WriteData(stream, left == 1, frame)
			if err := p.flush(); err != nil {
				return err
			}
			sent.Add(1)
		}
	}
	return nil
}

func TestAStoreLeavesInTheSocketsWhatItsHandlersAreNotReadyFor(t *testing.T) {
	const connections, calls, mostBytes = 3, 100, 300 << 20
	n := start(t, Config{})
	before := liveHeap()
	var wg sync.WaitGroup
	defer wg.Wait()
	lagging.Lock()
	defer lagging.Unlock()
	var sent atomic.Int64
	for range connections {
		p := dialRaw(t, n)
		wg.Go(func() {
			err := p.sendAhead(calls, &sent)
			for i := 0; i < calls && err == nil; i++ {
				var code string
				if code, err = p.awaitEnd(); code != "0" {
					t.Errorf("a call ended with the code %q", code)
				}
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	for last := int64(-1); sent.Load() > last; time.Sleep(300 * time.Millisecond) {
		last = sent.Load()
	}
	if held := liveHeap() - before; held > mostBytes {
		t.Errorf("the store holds %d MiB", held>>20)
	}
	if err := checkHealth(t.Context(), dial(t, n, nil)); err != nil {
		t.Errorf("another client got %v", err)
	}
}

func TestAClientIsChargedForRequestsThatWaitForTheirHandler(t *testing.T) {
	const calls = 100
	n := start(t, Config{Role: "control"})
	lagging.Lock()
	defer lagging.Unlock()
	p := dialRaw(t, n)
	for range calls {
		p.fillWindow(p.open(laggingMethod))
	}
	last := p.open(healthCheck)
	p.send(last, nil, true)
	_ = p.flush() // The read fails too.
	if _, err := p.awaitEnd(); err != nil {
		t.Fatal(err)
	}
	if charged := n.limiter.clientBytes(); charged < calls*(windowBytes-frameBytes) {
		t.Errorf("each call is charged %d bytes", charged/calls)
	}
}

// gRPC keeps each frame apart, unless it has about a thousand tiny ones in a row.
func TestAClientIsChargedForTheFramesOfRequestsThatWait(t *testing.T) {
	const calls = 200
	for _, c := range []struct{ frames, bytesEach int }{{900, prefixBytes}, {900, 65}, {300, 210}} {
		t.Run(fmt.Sprint(c.bytesEach), func(t *testing.T) {
			n := start(t, Config{Role: "control"})
			lagging.Lock()
			defer lagging.Unlock()
			before, p := liveHeap(), dialRaw(t, n)
			for range calls {
				for stream, i := p.open(laggingMethod), 0; i < c.frames; i++ {
					p.send(stream, make([]byte, c.bytesEach-prefixBytes), false)
				}
			}
			p.send(p.open(healthCheck), nil, true)
			_ = p.flush() // The read fails too.
			if _, err := p.awaitEnd(); err != nil {
				t.Fatal(err)
			}
			if held, charged := liveHeap()-before, n.limiter.clientBytes(); held > charged {
				t.Errorf("each call holds %d KiB, and is charged %d", held/calls>>10, charged/calls>>10)
			}
		})
	}
}

// gRPC keeps a frame's padding, which takes nothing of the window, and rounds its buffer up.
func TestAClientIsChargedForThePaddingAndTheBuffersOfFramesThatWait(t *testing.T) {
	const calls = 100
	for _, c := range []struct{ frames, data, padding int }{{900, 1, 255}, {900, 60, 255}, {80, 769, 255}, {60, 1025, 0}, {15, 4097, 0}} {
		t.Run(fmt.Sprint(c.data), func(t *testing.T) {
			n := start(t, Config{Role: "control"})
			lagging.Lock()
			defer lagging.Unlock()
			before, p := liveHeap(), dialRaw(t, n)
			for range calls {
				stream, requests := p.open(laggingMethod), make([]byte, c.frames*c.data)
				binary.BigEndian.PutUint32(requests[1:], uint32(len(requests)-prefixBytes))
				for data := range slices.Chunk(requests, c.data) {
					_ = p.WriteDataPadded(stream, false, data, make([]byte, c.padding))
				}
				_ = p.flush() // The read fails too.
			}
			p.send(p.open(healthCheck), nil, true)
			_ = p.flush()
			if _, err := p.awaitEnd(); err != nil {
				t.Fatal(err)
			}
			if held, charged := liveHeap()-before, n.limiter.clientBytes(); held > charged {
				t.Errorf("each call holds %d KiB, and is charged %d", held/calls>>10, charged/calls>>10)
			}
		})
	}
}

func TestAnIdleStreamIsChargedForItsGoroutineToo(t *testing.T) {
	const calls = 4000
	inUse := func() int64 {
		heap := liveHeap()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return heap + int64(stats.StackInuse)
	}
	n := start(t, Config{Role: "control"})
	before, p := inUse(), dialRaw(t, n)
	for range calls {
		p.send(p.open("/grpc.health.v1.Health/Watch"), nil, true)
		_ = p.flush() // The read fails too.
		if _, err := p.awaitHeaders(); err != nil {
			t.Fatal(err)
		}
	}
	if held, charged := inUse()-before, n.limiter.clientBytes(); held > charged {
		t.Errorf("each call holds %d bytes, and is charged %d", held/calls, charged/calls)
	}
}

func TestAStreamIsNotChargedForRequestsThatItsHandlerHasTaken(t *testing.T) {
	n := start(t, Config{Role: "control", Limits: Limits{ClientBytes: 1 << 20}})
	stream, err := tikvpb.NewTikvClient(dial(t, n, nil)).BatchCommands(t.Context())
	for i := 0; i < 4000 && err == nil; i++ {
		err = stream.Send(&tikvpb.BatchCommandsRequest{RequestIds: make([]uint64, 1000)})
	}
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "nothing is counted", func() bool { return n.limiter.unreadBytes.Load() == 0 })
}

// With a limit of one byte, anything that stayed on the count would stop the connection for good.
func TestOnlyWhatAHandlerWillReadMakesAConnectionWait(t *testing.T) {
	data := make([]byte, 100)
	for name, send := range map[string]func(*rawPeer){
		"half a request": func(p *rawPeer) { _ = p.WriteData(p.open(laggingMethod), false, data) },
		"padding": func(p *rawPeer) {
			for stream, i := p.open(laggingMethod), 0; i < 1000; i++ {
				_ = p.WriteDataPadded(stream, false, data, make([]byte, 255))
			}
		},
		"a call that is reset": func(p *rawPeer) {
			stream := p.open(laggingMethod)
			p.fillWindow(stream)
			_ = p.WriteRSTStream(stream, http2.ErrCodeCancel)
			p.fillWindow(stream)
		},
		"a handler that returns": func(p *rawPeer) { p.fillWindow(p.open("/tikvpb.Tikv/Raft")) },
		"an unknown method":      func(p *rawPeer) { p.fillWindow(p.open("/x/y")) },
		"a malformed method":     func(p *rawPeer) { p.fillWindow(p.open("x")) },
		"an unknown encoding":    func(p *rawPeer) { p.fillWindow(p.open(healthCheck, "grpc-encoding", "x")) },
		"a refused call":         func(p *rawPeer) { p.fillWindow(p.open(healthCheck, version.Header, "9/8-9")) },
		"a passed deadline":      func(p *rawPeer) { p.fillWindow(p.open(laggingMethod, "grpc-timeout", "0n")) },
		"a stream with no call":  func(p *rawPeer) { p.fillWindow(1 << 20) },
		"a watch":                func(p *rawPeer) { p.send(p.open("/grpc.health.v1.Health/Watch"), nil, true) },
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, Config{Limits: Limits{UnreadBytes: 1, RequestTimeout: time.Hour}})
			p := dialRaw(t, n)
			for range 10 {
				send(p)
			}
			last := p.open(healthCheck)
			p.send(last, nil, true)
			for err := p.flush(); ; {
				var h *http2.MetaHeadersFrame
				if err == nil {
					h, err = p.awaitHeaders()
				}
				if err != nil {
					t.Fatal(err)
				} else if h.StreamID == last {
					break
				}
			}
			eventually(t, "nothing is counted", func() bool { return n.limiter.unreadBytes.Load() == 0 })
		})
	}
}
