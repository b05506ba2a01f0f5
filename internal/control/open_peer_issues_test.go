package control_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// A firewall stands before the control nodes' peer ports. It passes every new connection.
type firewall struct {
	// A connection carries bytes only while this is what it was when that was made.
	epoch atomic.Int64
	mu    sync.Mutex
	open  []net.Conn
}

// startBehindFirewall returns a ready cluster whose control nodes reach each other only through the firewall.
func startBehindFirewall(t *testing.T, withTLS bool) (*cluster.Cluster, *firewall) {
	f := &firewall{}
	t.Cleanup(f.reset)
	return clustertest.Start(t, cluster.Config{Controls: 3, TLS: withTLS, Customize: func(n *cluster.Node) {
		if n.Role != cluster.Control {
			return
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		n.PeerAdvertise = listener.Addr().String()
		go f.serve(listener, n.PeerListen)
	}}), f
}

func (f *firewall) serve(listener net.Listener, target string) {
	for {
		in, err := listener.Accept()
		if err != nil {
			return
		}
		out, err := net.Dial("tcp", target)
		if err != nil {
			in.Close()
			continue
		}
		f.mu.Lock()
		f.open = append(f.open, in, out)
		f.mu.Unlock()
		epoch := f.epoch.Load()
		go f.carry(in, out, epoch)
		go f.carry(out, in, epoch)
	}
}

func (f *firewall) carry(from, to net.Conn, epoch int64) {
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		if f.epoch.Load() != epoch {
			return
		}
		if _, failed := to.Write(buf[:n]); err != nil || failed != nil {
			to.Close()
			return
		}
	}
}

// forget leaves the present connections open, and carries nothing more on them.
func (f *firewall) forget() { f.epoch.Add(1) }

// reset closes the present connections.
func (f *firewall) reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, conn := range f.open {
		conn.Close()
	}
	f.open = nil
}

// expectQuorum gives control three times as long as etcd means to wait on a silent stream.
func expectQuorum(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		t.Errorf("control has no quorum, though every new connection is passed: %v", err)
	}
}

func TestControlLeavesConnectionsThatHaveFallenSilent(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "Control can stay down for minutes after its nodes' connections have fallen silent") {
		return
	}
	c, f := startBehindFirewall(t, false)
	time.Sleep(time.Second) // Until its streams are up, etcd sends each message in a request of its own.
	f.forget()
	expectQuorum(t, c)
}

func TestControlRedialsThoughARenewalIsHalfCopied(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A renewal that is half copied stops control once its nodes' connections break") {
		return
	}
	c, f := startBehindFirewall(t, true)
	renewed, err := c.Issue(certs.Identity{Role: certs.Node, Name: "renewed"})
	if err != nil {
		t.Fatal(err)
	}
	// The key is not copied.
	if err := os.Rename(filepath.Join(renewed, "tls.crt"), filepath.Join(renewed, "..", "node-local", "tls.crt")); err != nil {
		t.Fatal(err)
	}
	f.reset()
	expectQuorum(t, c)
}
