package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// stopRounds has whoever needs a turn wait, as if the scheduler's round took for ever.
func stopRounds(t *testing.T, n *Node) (resume func()) {
	turns, all := n.limiter.turns, int64(roundBytes*runtime.GOMAXPROCS(0))
	turns.allowance.Rate.SetBurst(0)
	if err := turns.throttle.Round.Acquire(t.Context(), all); err != nil {
		t.Fatal(err)
	}
	return func() { turns.throttle.Round.Release(all) }
}

// expectWait fails unless await, which reads c, returns only after resume.
func expectWait(t *testing.T, c net.Conn, resume func(), await func() error) {
	t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	if err := await(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the node did not wait for a turn: %v", err)
	}
	resume()
	_ = c.SetReadDeadline(time.Now().Add(time.Minute))
	if err := await(); err != nil {
		t.Fatal(err)
	}
}

func TestEveryKindOfFloodTakesTurnsOnEveryNode(t *testing.T) {
	const frames = 2 * turnBytes / anyFrameBytes
	floods := map[string]func(*rawPeer){
		"calls":    func(p *rawPeer) { p.send(p.open(healthCheck), nil, true) },
		"refusals": func(p *rawPeer) { p.open("/no.such/Method") },
		"resets":   func(p *rawPeer) { _ = p.WriteRSTStream(p.open(healthCheck), http2.ErrCodeCancel) },
		"pings":    func(p *rawPeer) { _ = p.WritePing(true, [8]byte{}) },
		"settings": func(p *rawPeer) { _ = p.WriteSettings() },
	}
	for _, role := range []string{"control", "store", "capture"} {
		for name, write := range floods {
			t.Run(role+"/"+name, func(t *testing.T) {
				n := start(t, Config{Role: role})
				resume := stopRounds(t, n)
				p := dialRaw(t, n)
				for range frames {
					write(p)
				}
				last := p.open(healthCheck)
				p.send(last, nil, true)
				if err := p.flush(); err != nil {
					t.Fatal(err)
				}
				expectWait(t, p.conn, resume, func() error {
					for {
						if h, err := p.awaitHeaders(); err != nil || h.StreamID == last {
							return err
						}
					}
				})
			})
		}
		t.Run(role+"/HTTP", func(t *testing.T) {
			n := start(t, Config{Role: role})
			resume := stopRounds(t, n)
			c := connect(t, n)
			fmt.Fprint(c, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
			expectWait(t, c, resume, func() error {
				_, err := c.Read(make([]byte, 1))
				return err
			})
		})
	}
}

func TestALoneCallDoesNotWaitForTheTurnsOfAFlood(t *testing.T) {
	n := start(t, Config{Role: "control"})
	p := dialRaw(t, n)
	call := func() {
		p.send(p.open(healthCheck), nil, true)
		_ = p.conn.SetReadDeadline(time.Now().Add(time.Minute))
		err := p.flush()
		if err == nil {
			_, err = p.awaitEnd()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	call()
	defer stopRounds(t, n)()
	call()
}

func TestAnHTTPRequestTakesAWholeTurnHoweverShort(t *testing.T) {
	n := start(t, Config{})
	stopRounds(t, n)
	n.limiter.turns.throttle.Round.Release(turnBytes - 1)
	c := connect(t, n)
	fmt.Fprint(c, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	expectWait(t, c, func() { n.limiter.turns.throttle.Round.Release(1) }, func() error {
		_, err := c.Read(make([]byte, 1))
		return err
	})
}

// Each call's headers are charged 8 KiB from the moment that they are read.
func TestCallsThatWaitForATurnAreNotReadAndDoNotOutliveTheirConnection(t *testing.T) {
	const calls = 1000
	n := start(t, Config{})
	resume := stopRounds(t, n)
	p := dialRaw(t, n)
	for range calls {
		p.send(p.open(healthCheck), nil, true)
	}
	if err := p.flush(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a call waits for its turn", func() bool { return !n.limiter.turns.throttle.Round.TryAcquire(0) })
	if bytes := n.limiter.clientBytes(); bytes > calls*refusalBytes/4 {
		t.Errorf("the client is charged %d bytes", bytes)
	}
	c := n.limiter.clients()[0]
	n.limiter.drop(c, "the test says so")
	if err := c.intake.beginFrame(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a dropped connection has yet another frame: %v", err)
	}
	resume()
}

// TiKV's Go client sends all of a connection's requests on one call, and its commits must not wait.
func TestAStoreCountsLittleForFurtherRequestsOfOneCall(t *testing.T) {
	turns := func(calls uint32) (n int) {
		var count frameCount
		for i := range uint32(1024) {
			if count.add(http2.FrameHeader{Type: http2.FrameData, StreamID: 1 + i%calls*2, Length: 16 << 10}) {
				n++
			}
		}
		return n
	}
	if one, two := turns(1), turns(2); one > 10 || two != 1024 {
		t.Errorf("1,024 full frames take %d turns on one call, and %d on two", one, two)
	}
}

// A backlogged listener has connections waiting, none of which says anything.
type backlogged struct {
	net.Listener
	left, accepted atomic.Int64
}

func (b *backlogged) Accept() (net.Conn, error) {
	if b.left.Add(-1) < 0 {
		return nil, net.ErrClosed
	}
	b.accepted.Add(1)
	ours, theirs := net.Pipe()
	return ours, theirs.Close()
}

func TestAFloodOfConnectionsLetsOtherGoroutinesRun(t *testing.T) {
	// The scheduler can run a goroutine several times before another.
	const conns, most = 1000, 25 * roundConns
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var listener backlogged
	listener.left.Store(conns)
	n := &Node{listener: &listener, limiter: newConnLimiter(Limits{}), Log: slog.New(slog.DiscardHandler)}
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { n.accept(t.Context(), nil) })
	for done := false; !done; runtime.Gosched() {
		done = listener.left.Load() < 0
		if accepted := listener.accepted.Swap(0); accepted > most {
			t.Errorf("%d connections were accepted between two turns of another goroutine", accepted)
		}
	}
}

// gRPC closes a connection only once it gets a core, which a flood that took no more turns would keep from it.
func TestANodeThatIsStoppingReadsNoMoreOfAFlood(t *testing.T) {
	flood := bytes.NewBufferString(http2.ClientPreface)
	for framer := http2.NewFramer(flood, nil); flood.Len() < 100*turnBytes; {
		_ = framer.WriteSettings() // A buffer takes everything.
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for _, role := range []string{"control", "store", "capture"} {
		n := start(t, Config{Role: role})
		n.limiter.turns.allowance.Rate.SetBurst(0)
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			_, _ = theirs.Write(flood.Bytes()) // It fails if the node hangs up.
		}()
		c, err := n.greet(stopped, ours)
		if err != nil {
			t.Fatal(err)
		}
		c.intake = newIntake(c)
		if read, err := io.Copy(io.Discard, c.intake); read > turnBytes || !errors.Is(err, net.ErrClosed) {
			t.Errorf("as a %s node, it read %d bytes: %v", role, read, err)
		}
		c.Close()
	}
}
