package fault_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// patience only ends a test that fails.
const patience = 90 * time.Second

// A site is a cluster whose disks can hang, with a writer and a reader.
type site struct {
	*cluster.Cluster
	t     *testing.T
	ctx   context.Context
	gates map[*cluster.Node]*fault.Gate
	admin *client.Admin
	db    *txnkv.Client
	feed  *client.Reader
}

func start(t *testing.T, cfg cluster.Config) *site {
	t.Parallel()
	supported := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine.
		supported <- new(fault.Gate).Install()
	}()
	if err := <-supported; err != nil {
		clustertest.Unsupported(t, err)
	}
	s := &site{t: t, gates: map[*cluster.Node]*fault.Gate{}}
	cfg.Args = map[cluster.Role][]string{cluster.Control: {"--repair-after", "1s"}, cluster.Capture: {"--memory", "256MiB", "--disk", "8MiB"}}
	cfg.Customize = func(n *cluster.Node) {
		s.gates[n] = new(fault.Gate)
		n.Confine = s.gates[n].Install
	}
	s.Cluster = clustertest.Start(t, cfg)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	var err error
	s.ctx = ctx
	s.admin, err = client.NewAdmin(client.AdminConfig{Control: s.ControlAddrs()})
	s.check(err)
	t.Cleanup(s.admin.Close)
	s.db, err = kv.Open(ctx, kv.Config{Control: s.ControlAddrs()})
	s.check(err)
	t.Cleanup(func() { s.db.Close() })
	c, err := client.New(client.Config{Addresses: s.CaptureAddrs(), Silence: patience})
	s.check(err)
	t.Cleanup(func() { c.Close() })
	s.feed, err = c.Read(ctx, client.Options{})
	s.check(err)
	t.Cleanup(s.feed.Close)
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) eventually(what string, done func() bool) {
	s.t.Helper()
	began := time.Now()
	for !done() {
		if !sleep.For(s.ctx, 100*time.Millisecond) {
			s.t.Fatalf("still waiting until %s", what)
		}
	}
	s.t.Logf("%s: after %.1fs", what, time.Since(began).Seconds())
}

// roundTrip commits a write, and reads the feed past it.
func (s *site) roundTrip(size int) {
	s.t.Helper()
	for {
		start, err := s.db.GetTimestamp(s.ctx) // Begin would wait for ever.
		if err == nil {
			txn, _ := s.db.Begin(tikv.WithStartTS(start)) // Only taking a timestamp can fail.
			err = errors.Join(txn.Set([]byte(rand.Text()), make([]byte, size)), txn.Commit(s.ctx))
		}
		var later uint64
		if err == nil {
			later, err = s.db.GetTimestamp(s.ctx)
		}
		if err == nil {
			for s.feed.Checkpoint() < client.Timestamp(later) {
				if _, err := s.feed.Next(s.ctx); err != nil {
					s.t.Fatalf("the checkpoint stands still: %v", err)
				}
			}
			return
		}
		if s.ctx.Err() != nil {
			s.t.Fatalf("nothing commits: %v", err)
		}
	}
}

// under keeps the writer and the reader going until the cluster's status is as wanted.
func (s *site) under(size int, what string, wanted func(*client.ClusterStatus) bool) {
	s.t.Helper()
	var slowest time.Duration
	defer func() { s.t.Logf("the slowest write took %.1fs to be checkpointed", slowest.Seconds()) }()
	s.eventually(what, func() bool {
		began := time.Now()
		s.roundTrip(size)
		slowest = max(slowest, time.Since(began))
		status, err := s.admin.Status(s.ctx)
		return err == nil && wanted(status)
	})
}

// release lets the disk go on, and demands that the same process has said what was wrong, and serves again.
func (s *site) release(n *cluster.Node, reopen func()) {
	s.t.Helper()
	if log := n.LogTail(); !strings.Contains(log, "this node is stuck") {
		s.t.Fatalf("%s does not say that it is stuck:\n%s", n.Name, log)
	}
	reopen()
	s.check(n.WaitHealthy(s.ctx))
}

func TestAStoreWhoseDiskHangsIsReplacedAndReturnsWhenItsDiskDoes(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"small writes": 100, "writes that soon stop its loop too": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			s := start(t, cluster.Config{Stores: 4, Captures: 1})
			s.roundTrip(size)
			status, err := s.admin.Status(s.ctx)
			s.check(err)
			i := slices.IndexFunc(status.Stores, func(store client.StoreStatus) bool { return store.Leaders > 0 })
			n := s.NodeAt(status.Stores[i].Address)
			reopen := s.gates[n].Shut("")
			s.under(size, "it leads nothing", func(c *client.ClusterStatus) bool { return c.Stores[i].Leaders == 0 })
			s.under(100, "it holds nothing", func(c *client.ClusterStatus) bool { return c.Ready && c.Stores[i].Replicas == 0 })
			s.release(n, reopen)
			s.under(100, "it is up", func(c *client.ClusterStatus) bool { return c.Stores[i].Up })
		})
	}
}

func TestAStuckNodeEndsAtSIGTERM(t *testing.T) {
	s := start(t, cluster.Config{Controls: 3, Captures: 1})
	nodes := []*cluster.Node{s.Stores[0], s.Controls[0]}
	s.roundTrip(100)
	for _, n := range nodes {
		defer s.gates[n].Shut("")()
	}
	for _, n := range nodes {
		s.under(100, n.Name+" is stuck", func(*client.ClusterStatus) bool {
			log, err := os.ReadFile(n.Log)
			return err == nil && strings.Contains(string(log), "this node is stuck")
		})
		began := time.Now()
		if n.Stop(); time.Since(began) >= 10*time.Second { // Stop then sends SIGKILL.
			t.Errorf("%s had to be killed", n.Name)
		}
	}
}

func (s *site) oracle() *cluster.Node {
	status, err := s.admin.Status(s.ctx)
	s.check(err)
	return s.NodeAt(status.Oracle)
}

func TestAnOracleWhoseDiskHangsIsReplacedAndReturnsWhenItsDiskDoes(t *testing.T) {
	s := start(t, cluster.Config{Controls: 3, Captures: 1})
	n := s.oracle()
	reopen := s.gates[n].Shut("")
	s.under(100, "another is the oracle", func(c *client.ClusterStatus) bool { return c.Oracle != n.Addr() })
	up := func(c *client.ClusterStatus) bool {
		return slices.Contains(c.Controls, adminapi.Control{Address: n.Addr(), Up: true})
	}
	s.under(100, "it is down, and says why", func(c *client.ClusterStatus) bool {
		return !up(c) && strings.Contains(n.LogTail(), "this node is stuck")
	})
	s.release(n, reopen)
	s.under(100, "it is up", up)
}

// Its log still works, so it goes on leading etcd, and only the leader would take over.
func TestAnOracleWhoseDatabaseAloneHangsIsReplaced(t *testing.T) {
	s := start(t, cluster.Config{Controls: 3, Captures: 1})
	n := s.oracle()
	s.gates[n].Shut("snap/db")
	s.under(100, "another is the oracle", func(c *client.ClusterStatus) bool { return c.Oracle != n.Addr() })
}

// It hears from the stores all the while, so its heartbeats give a reader no reason to leave.
func TestAReaderLeavesACaptureNodeWhoseDiskHangs(t *testing.T) {
	s := start(t, cluster.Config{Captures: 2})
	n := s.NodeAt(s.feed.Nodes()[0])
	reopen := s.gates[n].Shut("")
	s.eventually("the reader has left", func() bool {
		s.roundTrip(1 << 20)
		return s.feed.Reconnects() > 0
	})
	up := func(c *client.ClusterStatus) bool {
		return slices.ContainsFunc(c.Captures, func(c client.CaptureStatus) bool { return c.Address == n.Addr() && c.Up })
	}
	s.under(100, "it is down", func(c *client.ClusterStatus) bool { return !up(c) })
	s.release(n, reopen)
	s.under(100, "it is up", up)
}

// Only the file that an idle store writes hangs, so that no chance write of the engine's can give the disk away.
func TestAnIdleStoreWhoseDiskHangsIsNotReady(t *testing.T) {
	s := start(t, cluster.Config{Stores: 3, Captures: 1})
	store := s.Stores[0]
	reopen := s.gates[store].Shut("cluster.tmp")
	s.eventually("the store is down", func() bool {
		status, err := s.admin.Status(s.ctx)
		return err == nil && !status.Ready && strings.Contains(store.LogTail(), "stuck")
	})
	reopen()
	s.check(s.WaitReady(s.ctx))
}
