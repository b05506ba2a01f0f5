package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/node"
)

// A link is a transport that sends numbered frames to a node. The test's goroutine is the loop at both ends.
type link struct {
	*Receiver
	t         *testing.T
	node      *node.Node
	transport *Transport
	inbox     chan func()
	hangUps   atomic.Int32

	greeted                bool // By a frame with the number zero.
	sent, received, polled uint64
}

func overEachLink(t *testing.T, test func(t *testing.T, l *link)) {
	t.Parallel()
	for name, security := range map[string]node.Security{"plaintext": {}, "TLS": {Certs: certstest.New(t).Path(certs.Node, "n")}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, err := node.Open(node.Config{Role: "store", Data: t.TempDir(), Listen: "127.0.0.1:0", Security: security, StuckAfter: 2 * time.Second})
			if err != nil {
				t.Fatal(err)
			}
			l := &link{t: t, node: n, inbox: make(chan func(), 16), transport: New(Config{Certs: n.Certs, Address: func(uint64) string { return n.Addr }})}
			defer l.transport.Close()
			l.Receiver = &Receiver{Decode: l.decode, Do: func(f func()) {
				select {
				case l.inbox <- f:
				case <-t.Context().Done():
				}
			}}
			n.HTTP.Route(FramesRoute, func(w http.ResponseWriter, r *http.Request) error {
				defer l.hangUps.Add(1)
				return l.Serve(w, r, Addressee{Store: 1}, thisRelease)
			})
			var wg sync.WaitGroup
			t.Cleanup(func() { wg.Wait(); n.Close() })
			wg.Go(func() { _ = n.Serve(t.Context()) })
			l.until("a connection", func() bool { // Frames are lost with each one that fails.
				l.transport.Send(1, make([]byte, 8))
				return l.greeted
			})
			test(t, l)
		})
	}
}

func (l *link) send(size int) {
	l.sent++
	l.transport.Send(1, append(binary.BigEndian.AppendUint64(nil, l.sent), bytes.Repeat([]byte{byte(l.sent)}, size)...))
}

func (l *link) decode(frame []byte) (func(), error) {
	if len(frame) < 8 {
		return nil, errors.New("it has no number")
	}
	number := binary.BigEndian.Uint64(frame)
	intact := bytes.Count(frame[8:], []byte{byte(number)}) == len(frame)-8
	return func() {
		if number == 0 {
			l.greeted = true
		} else if l.received++; number != l.received || !intact {
			l.t.Fatalf("frame %d arrived where %d was due, intact: %t", number, l.received, intact)
		}
	}, nil
}

func (l *link) poll() {
	before := l.received
	l.Poll()
	l.polled += l.received - before
}

// until takes turns until done.
func (l *link) until(what string, done func() bool) {
	l.t.Helper()
	for giveUp := time.Now().Add(time.Minute); !done(); {
		select {
		case f := <-l.inbox:
			f()
		case <-time.After(time.Millisecond):
		}
		if l.poll(); time.Now().After(giveUp) {
			l.t.Fatalf("waited in vain for %s, with %d frames of %d received", what, l.received, l.sent)
		}
	}
}

func (l *link) receiveAll() { l.until("all frames", func() bool { return l.received == l.sent }) }

func (l *link) mute() {
	l.until("a frame to be polled", func() bool {
		l.send(100)
		l.receiveAll()
		l.Mute()
		return l.polled > 0 && l.Muted()
	})
}

func TestFramesArriveWholeAndInOrderWhoeverWritesAndReadsThem(t *testing.T) {
	overEachLink(t, func(t *testing.T, l *link) {
		dice := chance.Of(t)
		for range 30 {
			l.mute()
			for range dice.IntN(100) {
				switch n := dice.IntN(100); {
				case n < 40:
					l.send(dice.IntN(2000))
				case n < 45:
					l.send(maxPolledBytes - 20 + dice.IntN(40))
				case n < 47:
					l.send(dice.IntN(5 * bufferBytes))
				case n < 75:
					l.poll()
				case n < 85:
					l.Mute()
				case len(l.inbox) > 0:
					(<-l.inbox)()
				}
			}
			l.Unmute() // The loop goes to sleep, so nothing may be left where only a poll would find it.
			l.receiveAll()
		}
	})
}

func TestSendingNeverWaitsForAPeerThatHasStoppedReading(t *testing.T) {
	overEachLink(t, func(_ *testing.T, l *link) {
		l.mute()
		for range 1000 { // More than the kernel holds, in frames that Send would write itself.
			l.send(maxPolledBytes - 100)
		}
		l.receiveAll()
	})
}

func TestAMutedConnectionThatFallsSilentIsNoLongerPolled(t *testing.T) {
	overEachLink(t, func(_ *testing.T, l *link) {
		l.mute()
		l.until("the connection to be unmuted", func() bool { return !l.Muted() })
		l.send(1)
		l.receiveAll()
	})
}

func TestAMutedConnectionStillEnds(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*link){
		"at a bad frame":           func(l *link) { l.transport.Send(1, nil) },
		"when the peer hangs up":   func(l *link) { l.transport.Close() },
		"when the node plays dead": func(l *link) { l.t.Cleanup(l.node.WatchDisk()) },
	} {
		t.Run(name, func(t *testing.T) {
			overEachLink(t, func(_ *testing.T, l *link) {
				l.mute()
				before := l.hangUps.Load()
				end(l)
				l.until("the handler to return", func() bool { return l.hangUps.Load() > before && !l.Muted() })
			})
		})
	}
}
