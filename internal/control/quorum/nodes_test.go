package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A testNode is a Quorum that can be stopped, and opened again.
type testNode struct {
	*Quorum
	t    *testing.T
	cfg  Config
	stop func()
	// silent keeps the node's hellos from its peers.
	silent atomic.Bool
}

var portsTaken atomic.Int32

// freeAddress returns an address that stays free while its node is stopped: on an IP of this
// process's own where the system has one, and on a port that the system does not hand out.
func freeAddress() string {
	pid := os.Getpid()
	for {
		port := fmt.Sprint(10_000 + portsTaken.Add(1))
		for _, host := range []net.IP{net.IPv4(127, byte(pid>>16)+64, byte(pid>>8), byte(pid)), net.IPv4(127, 0, 0, 1)} {
			if l, err := net.Listen("tcp", net.JoinHostPort(host.String(), port)); err == nil {
				defer l.Close()
				return l.Addr().String()
			}
		}
	}
}

func newNode(t *testing.T, peer string, peers []string) *testNode {
	n := &testNode{t: t, cfg: Config{
		Dir: t.TempDir(), Address: peer, Peers: peers, PeerListen: peer, Clock: time.Now,
		Log:       slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", peer),
		WatchDisk: func() func() { return func() {} },
	}}
	n.cfg.Stuck = func() error {
		if n.silent.Load() {
			return errors.New("it is silent")
		}
		return nil
	}
	return n
}

// startThree returns three nodes that serve.
func startThree(t *testing.T) []*testNode {
	peers := []string{freeAddress(), freeAddress(), freeAddress()}
	var nodes []*testNode
	for _, peer := range peers {
		nodes = append(nodes, newNode(t, peer, peers))
	}
	startAll(nodes...)
	return nodes
}

// startAll starts nodes, and waits until they serve.
func startAll(nodes ...*testNode) {
	for _, n := range nodes {
		n.start()
	}
	for _, n := range nodes {
		check(n.t, n.Sync(bounded(n.t)))
	}
}

func stopAll(nodes ...*testNode) {
	for _, n := range nodes {
		n.stop()
	}
}

func (n *testNode) start() {
	q, err := Open(n.cfg)
	check(n.t, err)
	q.SetListener(hearsAll{q})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := q.Run(ctx); err != nil {
			n.t.Error(err)
		}
	})
	n.Quorum, n.stop = q, func() { cancel(); running.Wait() }
	n.t.Cleanup(n.stop)
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}
