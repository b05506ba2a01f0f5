package conformance

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// mtuPatience is four times as long as an oracle tries to write its mark.
const mtuPatience = 12 * time.Second

// An mtuProxy can make a connection hang at its first request or reply that is larger than a packet, as a wrong MTU does.
type mtuProxy struct {
	net.Listener
	losesRequests, losesReplies atomic.Bool
}

func newMTUProxy(t *testing.T, target string) *mtuProxy {
	p := &mtuProxy{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	var wg sync.WaitGroup
	t.Cleanup(func() { p.Close(); wg.Wait() })
	wg.Go(func() {
		for {
			in, err := p.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", target)
			if err != nil {
				in.Close()
				continue
			}
			hangUp := func() { in.Close(); out.Close() }
			context.AfterFunc(t.Context(), hangUp)
			wg.Go(func() { defer hangUp(); passPackets(out, in, &p.losesRequests) })
			wg.Go(func() { defer hangUp(); passPackets(in, out, &p.losesReplies) })
		}
	})
	return p
}

func passPackets(to, from net.Conn, losesLarge *atomic.Bool) {
	const packetBytes = 1400
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		if n > packetBytes && losesLarge.Load() {
			_, _ = io.Copy(io.Discard, from)
			return
		}
		if _, failed := to.Write(buf[:n]); err != nil || failed != nil {
			return
		}
	}
}

func TestAnOracleWhoseLargePacketsAreLostGetsASuccessor(t *testing.T) {
	proxies := map[*cluster.Node]*mtuProxy{}
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1, Customize: func(n *cluster.Node) {
		if n.Role == cluster.Control {
			proxies[n] = newMTUProxy(t, n.PeerListen)
			n.PeerAdvertise = proxies[n].Addr().String()
		}
	}})
	const ack = `POST /v1/consumers/%0200d/ack {"ts":"%d"}`
	for i := range 10 { // Their record is then larger than a packet.
		s.call(s.capture, ack, i, s.now()).is(200)
	}
	at := s.now()
	for _, n := range s.Controls {
		leads := strings.Contains(s.text(n.PeerListen, "/rangefeed/hello"), `"leads":true`)
		proxies[n].losesReplies.Store(leads)
		proxies[n].losesRequests.Store(!leads)
	}
	for began := time.Now(); s.call(s.capture, ack, 10, at).status != http.StatusOK; {
		if time.Since(began) > mtuPatience {
			t.Fatalf("two control nodes are sound, and control wrote nothing in %s", mtuPatience)
		}
	}
}
