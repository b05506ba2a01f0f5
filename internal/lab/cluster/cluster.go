// Package cluster runs a Rangefeed cluster on this machine, each node a real
// process of the rangefeed binary.
//
// A node keeps its addresses and directory across restarts, no two clusters
// take the same port, and no node outlives the process that started it.
package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/internal/adminapi"
)

// A Role is the verb that a node runs.
type Role string

// The three roles.
const (
	Control Role = "control"
	Store   Role = "store"
	Capture Role = "capture"
)

// Config describes a cluster.
type Config struct {
	Binary string // The rangefeed binary. Default: the running one.
	Dir    string // Holds a directory and a log per node. Default: a temporary one that Close removes.

	Controls int // Default 1.
	Stores   int // Default 3.
	Racks    int // Store i is in rack "r<i mod Racks + 1>". With 0, each is a rack of its own.
	Zones    int // Node i of each role is in zone "z<i mod Zones + 1>", but the capture nodes of a shard take turns. With 0, none has a zone.
	Captures int // May be 0.
	Shards   int // Capture node i serves shard i mod Shards. With 0 or 1, each serves all keys.

	// TLS turns on mutual TLS, with an authority that is kept in Dir.
	TLS bool
	// DecisionLog, if set, is the mode that WaitReady gives the log of decisions.
	DecisionLog adminapi.LogMode

	// Args are extra flags for every node of a role.
	Args map[Role][]string
	// Customize, if set, sees each node once, before its command line is first
	// made. It may change any exported field.
	Customize func(*Node)
}

// A Cluster is a set of nodes. Its methods may be called concurrently, but only Nodes beside Add.
type Cluster struct {
	Dir                        string
	Controls, Stores, Captures []*Node

	// AdminCerts is a certificate directory for clients, or empty without TLS.
	AdminCerts string

	cfg   Config
	tls   *security // Nil without TLS.
	ports *portBook
	// growing is held to extend a list of nodes, and by Nodes.
	growing sync.Mutex
	logSet  atomic.Bool
}

// New lays a cluster out, and starts nothing. A Dir that held a cluster before
// yields the same addresses again.
func New(cfg Config) (_ *Cluster, err error) {
	if cfg.Binary == "" {
		if cfg.Binary, err = os.Executable(); err != nil {
			return nil, fmt.Errorf("find the rangefeed binary: %w", err)
		}
	}
	c := &Cluster{Dir: cfg.Dir, cfg: cfg}
	if cfg.Dir == "" {
		c.Dir, err = os.MkdirTemp("", "rangefeed-")
	} else {
		err = os.MkdirAll(cfg.Dir, 0o750)
	}
	if err != nil {
		return nil, fmt.Errorf("make the cluster's directory: %w", err)
	}
	c.ports = newPortBook(c.Dir)
	if err := c.layOut(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// KeptStores returns how many stores have run in a cluster's directory, which may be new or "".
// One that has lost its own directory is known by its log.
func KeptStores(dir string) (count int) {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	for dir != "" && (has(nodeName(Store, count)) || has(nodeName(Store, count)+".log")) {
		count++
	}
	return count
}

func nodeName(role Role, index int) string { return fmt.Sprintf("%s%d", role, index+1) }

func (c *Cluster) layOut() error {
	if err := c.ports.load(); err != nil {
		return err
	}
	if c.cfg.TLS {
		if err := c.secure(); err != nil {
			return err
		}
	}
	if c.cfg.Stores == 0 {
		c.cfg.Stores = 3
	}
	roles := slices.Concat(
		slices.Repeat([]Role{Control}, max(c.cfg.Controls, 1)),
		slices.Repeat([]Role{Store}, c.cfg.Stores),
		slices.Repeat([]Role{Capture}, c.cfg.Captures))
	for _, role := range roles {
		if _, err := c.Add(role); err != nil {
			return err
		}
	}
	return nil
}

// Add lays out one more node, which the caller then starts.
func (c *Cluster) Add(role Role) (n *Node, err error) {
	list := map[Role]*[]*Node{Control: &c.Controls, Store: &c.Stores, Capture: &c.Captures}[role]
	i := len(*list)
	name := nodeName(role, i)
	n = &Node{
		Role: role, Index: i, Name: name, cluster: c,
		Dir: filepath.Join(c.Dir, name), Log: filepath.Join(c.Dir, name+".log"),
		Args: slices.Clone(c.cfg.Args[role]),
	}
	if n.Listen, err = c.ports.address(name); err != nil {
		return nil, err
	}
	if c.tls != nil {
		n.Args = append(n.Args, "--certs", c.tls.nodeCerts)
	}
	switch {
	case role == Control && c.cfg.Controls > 1:
		if n.PeerListen, err = c.ports.address(name + "-peer"); err != nil {
			return nil, err
		}
	case role == Store && c.cfg.Racks > 0:
		n.Rack = fmt.Sprintf("r%d", i%c.cfg.Racks+1)
	case role == Store:
		n.Rack = name // It stands for a machine of its own.
	case role == Capture && c.cfg.Shards > 1:
		n.Shard = fmt.Sprintf("%d/%d", i%c.cfg.Shards, c.cfg.Shards)
	}
	if turn := i; c.cfg.Zones > 0 {
		if shards := max(c.cfg.Shards, 1); role == Capture {
			turn = i/shards + i%shards
		}
		n.Zone = fmt.Sprintf("z%d", turn%c.cfg.Zones+1)
	}
	if c.cfg.Customize != nil {
		c.cfg.Customize(n)
	}
	c.growing.Lock()
	*list = append(*list, n)
	c.growing.Unlock()
	return n, c.ports.save()
}

// Nodes returns the control nodes, then the stores, then the capture nodes.
func (c *Cluster) Nodes() []*Node {
	c.growing.Lock()
	defer c.growing.Unlock()
	return slices.Concat(c.Controls, c.Stores, c.Captures)
}

// Start starts every node that is not running. WaitReady waits for them.
func (c *Cluster) Start() error {
	for _, n := range c.Nodes() {
		if err := n.Start(); err != nil {
			return err
		}
	}
	return nil
}

// Stop asks every node to stop, and waits. Control goes last, since the others report to it.
func (c *Cluster) Stop() {
	for _, nodes := range [][]*Node{slices.Concat(c.Captures, c.Stores), c.Controls} {
		var wg sync.WaitGroup
		for _, n := range nodes {
			wg.Go(n.Stop)
		}
		wg.Wait()
	}
}

// Close kills every node, frees the ports and removes a temporary directory.
func (c *Cluster) Close() error {
	var wg sync.WaitGroup
	for _, n := range c.Nodes() {
		wg.Go(n.Kill)
	}
	wg.Wait()
	c.ports.release()
	if c.cfg.Dir == "" {
		return os.RemoveAll(c.Dir)
	}
	return nil
}

// Crashed returns an error that quotes the log of each node that exited without being told to, or that has ever found a broken promise.
func (c *Cluster) Crashed() error {
	var errs []error
	for _, n := range c.Nodes() {
		errs = append(errs, n.Crashed(), n.brokenPromise())
	}
	return errors.Join(errs...)
}

// ControlAddrs returns the addresses that the control nodes listen on.
func (c *Cluster) ControlAddrs() []string { return addrs(c.Controls, listenAddr) }

// CaptureAddrs returns the addresses that the capture nodes listen on.
func (c *Cluster) CaptureAddrs() []string { return addrs(c.Captures, listenAddr) }

// NodeAt returns the node that listens on or advertises addr, or nil.
func (c *Cluster) NodeAt(addr string) *Node {
	for _, n := range c.Nodes() {
		if addr == n.Listen || addr == n.Addr() {
			return n
		}
	}
	return nil
}

func listenAddr(n *Node) string { return n.Listen }

func addrs(nodes []*Node, of func(*Node) string) []string {
	out := make([]string, len(nodes))
	for i, n := range nodes {
		out[i] = of(n)
	}
	return out
}
