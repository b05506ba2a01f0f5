// Package controltest runs real control nodes inside a test's process.
package controltest

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/internal/version"
)

// patience bounds every wait. It is generous, since only a failing test uses it up.
const patience = time.Minute

// Options describe a cluster. The zero value is one node with the defaults.
type Options struct {
	Nodes int
	// Config is each node's, apart from the peer addresses.
	Config control.Config
}

// A Cluster is some control nodes. They stop when the test ends.
type Cluster struct {
	Nodes []*Node
	t     testing.TB
}

// A Node is one of them. Its fields may be changed while it is stopped.
type Node struct {
	Address, Dir string
	Config       control.Config
	// Advertise is the address that others dial, if not Address.
	Advertise string
	Security  node.Security
	// Versions makes the node pose as another release.
	Versions version.Range

	t    testing.TB
	stop func() error
}

// Start returns a cluster that is serving.
func Start(t testing.TB, opts Options) *Cluster {
	t.Helper()
	c := New(t, opts)
	for _, n := range c.Nodes {
		n.Start()
	}
	for _, n := range c.Nodes {
		n.Status()
	}
	return c
}

// New returns a cluster whose nodes have not been started.
func New(t testing.TB, opts Options) *Cluster {
	c, dir := &Cluster{t: t}, t.TempDir()
	size := max(opts.Nodes, 1)
	free := FreeAddresses(t, 2*size)
	for i := range size {
		n := &Node{Address: free[i], Dir: filepath.Join(dir, strconv.Itoa(i)), Config: opts.Config, t: t}
		if size > 1 {
			n.Config.Peers, n.Config.PeerListen = free[size:], free[size+i]
		}
		t.Cleanup(func() {
			if err := n.Stop(); err != nil {
				t.Errorf("control node %s: %v", n.Address, err)
			}
		})
		c.Nodes = append(c.Nodes, n)
	}
	return c
}

// portsTaken counts the ports that this process has handed out.
var portsTaken atomic.Uint32

// FreeAddresses returns loopback addresses that stay free while a node is stopped:
// on an IP of this process's own where the system has one, on ports that it hands
// out once and that the system does not.
func FreeAddresses(t testing.TB, n int) (addresses []string) {
	t.Helper()
	const firstPort, lastPort = 10_000, 20_000
	pid := os.Getpid()
	hosts := []string{net.IPv4(127, byte(pid>>16)+64, byte(pid>>8), byte(pid)).String(), "127.0.0.1"}
	for len(addresses) < n {
		port := firstPort + int(portsTaken.Add(1))
		if port > lastPort {
			t.Fatal("no free port is left")
		}
		for _, host := range hosts {
			if l, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port))); err == nil {
				addresses = append(addresses, l.Addr().String())
				l.Close()
				break
			}
		}
	}
	return addresses
}

// Addresses returns what to pass as --control.
func (c *Cluster) Addresses() (addresses []string) {
	for _, n := range c.Nodes {
		addresses = append(addresses, n.Address)
	}
	return addresses
}

// Admin returns a client of all nodes.
func (c *Cluster) Admin() *client.Admin { return admin(c.t, c.Addresses()...) }

// Admin returns a client of this node alone.
func (n *Node) Admin() *client.Admin { return admin(n.t, n.Address) }

func admin(t testing.TB, addresses ...string) *client.Admin {
	t.Helper()
	a, err := client.NewAdmin(client.AdminConfig{Control: addresses})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(a.Close)
	return a
}

// Link returns a running link to all nodes, which remembers nothing on disk.
func (c *Cluster) Link() *uplink.Link {
	c.t.Helper()
	return c.LinkTo(c.Addresses())
}

// LinkTo is Link for only some nodes.
func (c *Cluster) LinkTo(addresses []string) *uplink.Link {
	c.t.Helper()
	l, err := uplink.New(uplink.Config{Addresses: addresses, Dial: Dial, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		c.t.Fatal(err)
	}
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	wg.Go(func() {
		if err := l.Run(ctx); err != nil {
			c.t.Errorf("link to control: %v", err)
		}
	})
	c.t.Cleanup(func() { cancel(); wg.Wait() })
	return l
}

// Dial connects in plaintext.
func Dial(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
	return rpc.Dial(address, nil, opts...)
}

// Start runs the node, without waiting for it to serve.
func (n *Node) Start() {
	n.t.Helper()
	log := slog.New(slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("control", filepath.Base(n.Dir))
	opened, err := node.Open(node.Config{Role: "control", Data: n.Dir, Listen: n.Address, Advertise: n.Advertise, Security: n.Security, Versions: n.Versions, Log: log})
	if err != nil {
		n.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done, cfg := make(chan error, 1), n.Config
	go func() {
		err := control.Run(ctx, opened, cfg)
		opened.Close()
		done <- err
	}()
	n.stop = func() error { cancel(); return <-done }
}

// Stop stops the node if it runs, and returns the error that its role ended with.
func (n *Node) Stop() error {
	stop := n.stop
	if stop == nil {
		return nil
	}
	n.stop = nil
	return stop()
}

// Status waits until the node answers.
func (n *Node) Status() (status *client.ClusterStatus) {
	n.t.Helper()
	a := n.Admin()
	Eventually(n.t, func() (err error) {
		status, err = a.Status(context.Background())
		return err
	})
	return status
}

// Eventually calls check until it returns nil, and fails the test if it never does.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", patience, err)
		}
	}
}
