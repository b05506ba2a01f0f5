package node

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/net/http2"

	"github.com/rangefeed/rangefeed/internal/lab/stall"
)

const frameBytes = 16 << 10

// fillWindow sends whole requests, which nobody is going to read.
func (p *rawPeer) fillWindow(stream uint32) {
	for range windowBytes/frameBytes - 1 {
		p.send(stream, make([]byte, frameBytes-prefixBytes), false)
	}
}

// Raft answers once, and ends without reading. Any reply will do.
func (echo) Raft(stream tikvpb.Tikv_RaftServer) error {
	return stream.SendMsg(new(tikvpb.BatchCommandsEmptyResponse))
}

// clogged returns a peer for which the node's write is waiting.
func clogged(t *testing.T, n *Node) *rawPeer {
	p := dialClogged(t, n)
	eventually(t, "the node's write waits", func() bool {
		return slices.ContainsFunc(n.limiter.clients(), func(c *conn) bool { return c.outbox.stall.Load() > 0 })
	})
	return p
}

// gRPC keeps a call, with all that is still sent to it, until it has written the call's end.
func TestCallsThatHaveEndedCannotBeMadeToHoldMemory(t *testing.T) {
	const mostBytes = 3 * testClientBytes
	shut := func(t *testing.T, n *Node) *rawPeer {
		return dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize})
	}
	unknown := func(p *rawPeer) error {
		p.fillWindow(p.open("/x/y"))
		return p.flush()
	}
	for _, c := range []struct {
		name, role string
		dial       func(*testing.T, *Node) *rawPeer
		call       func(*rawPeer) error
		calls      int
	}{
		{"errors behind an unread socket of a store", "store", clogged, unknown, mostBytes / (32 << 10)},
		{"errors behind an unread socket of control", "control", clogged, unknown, mostBytes / (32 << 10)},
		{"requests after the last, behind an unread socket", "store", clogged, func(p *rawPeer) error {
			stream := p.open(healthCheck)
			p.send(stream, nil, true)
			_ = p.flush()                    // The next fails too.
			time.Sleep(5 * time.Millisecond) // gRPC resets a call whose handler is still running.
			for range storeWindowBytes/windowBytes - 1 {
				p.fillWindow(stream)
			}
			return p.flush()
		}, mostBytes / (1 << 20)},
		{"health replies behind a shut window", "store", shut, func(p *rawPeer) error {
			p.send(p.open(healthCheck), nil, true)
			_ = p.flush() // The read fails too.
			_, err := p.awaitHeaders()
			return err
		}, mostBytes / (1 << 10)},
		{"a stream's replies behind a shut window", "control", shut, func(p *rawPeer) error {
			stream := p.open("/tikvpb.Tikv/Raft")
			_ = p.flush() // The read fails too.
			_, err := p.awaitHeaders()
			p.fillWindow(stream)
			return err
		}, mostBytes / (32 << 10)},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := start(t, Config{Role: c.role, Limits: Limits{ClientBytes: testClientBytes}})
			before, p := liveHeap(), c.dial(t, n)
			for range c.calls {
				if c.call(p) != nil {
					break
				}
			}
			if held := liveHeap() - before; held > mostBytes {
				t.Errorf("the node holds %d MiB, and has charged %d", held>>20, n.limiter.clientBytes()>>20)
			}
		})
	}
}

// A client that reads as fast as its link allows, but always has more to read, keeps the writer waiting just as this one does.
func TestAClientWhoseRepliesFillItsLinkIsNotChargedForRequestsThatWereRead(t *testing.T) {
	const requestBytes = 1 << 20
	encoded, _ := (&kvrpcpb.ScanRequest{StartKey: make([]byte, requestBytes)}).Marshal()
	request := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
	n := start(t, Config{Role: "store", Limits: Limits{ClientBytes: testClientBytes}})
	p := clogged(t, n)
	c := n.limiter.clients()[0]
	for range 4 * testClientBytes / requestBytes {
		p.send(p.open(healthCheck), nil, true) // As a store's real calls are, it is served as a stream.
		stream := p.open("/tikvpb.Tikv/KvScan")
		for frame := range slices.Chunk(request, frameBytes) {
			_ = p.WriteData(stream, false, frame)
		}
		_ = p.WriteData(stream, true, nil)
		if err := p.flush(); err != nil || c.dropped.Load() {
			t.Fatalf("the client was dropped: %v", err)
		}
	}
}

// The runtime drops timers that were stopped once they are many, so the client keeps others running.
func TestADeadlineDoesNotKeepTheRepliesOfAClosedConnection(t *testing.T) {
	const running, connections, replyBytes = 4000, 20, 8 << 20
	n := start(t, Config{Role: "control", Limits: Limits{Stall: time.Hour, RequestTimeout: time.Hour}})
	call := func(p *rawPeer, method, timeout string, request []byte) {
		p.send(p.open(method, "grpc-timeout", timeout), request, true)
		_ = p.flush() // The read fails too.
		if _, err := p.awaitHeaders(); err != nil {
			t.Fatal(err)
		}
	}
	stays := dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize})
	for range running {
		call(stays, "/grpc.health.v1.Health/Watch", "1H", nil)
	}
	before := liveHeap()
	for range connections {
		p := dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize})
		call(p, "/tikvpb.Tikv/KvScan", "2H", scanOf(replyBytes))
		call(p, "/grpc.health.v1.Health/Watch", "2H", nil)
		call(stays, "/grpc.health.v1.Health/Watch", "3H", nil)
		p.conn.Close()
	}
	eventually(t, "they are closed", func() bool { return n.limiter.open() == 1 })
	watch := stall.Start(t)
	eventually(t, "their replies are free", func() bool { return liveHeap() < before+2*replyBytes })
	if took := watch.Elapsed(); took > 5*time.Second { // Other timers bring a sweep about in the end.
		t.Errorf("that took %s", took)
	}
}
