// Package fault does harm to a local cluster of real processes, as a seed says,
// and then heals it.
//
// It stays inside the fault model: a store loses its disk only while every range
// has all of its replicas, and a control node only while the others have theirs.
// Nothing else is held back, so a quorum may well be down or cut off for a while.
//
// It needs no privileges and sends nothing beyond loopback.
package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/faultseam"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

const probeTimeout = time.Second

// A Rig is a cluster whose nodes reach each other through a Network.
type Rig struct {
	*cluster.Cluster
	network *Network
	victims []*victim
}

// A victim is a node with what the faults must remember about it.
type victim struct {
	*cluster.Node
	// busy is held by whoever may stop or start the process. Take several in
	// the order of Rig.victims.
	busy sync.Mutex
	// mayExitUntil excuses an exit that a full disk caused. busy guards it.
	mayExitUntil time.Time

	// permittedRun is the last that Upgrade has ended with a permit. Only Upgrade uses it.
	permittedRun uint64

	gate Gate

	seamMu   sync.Mutex
	seamFile string
	seam     faultseam.Settings
}

// NewRig lays a cluster out, and starts nothing. Clients that are to feel the
// network's faults must dial each node's Addr.
func NewRig(cfg cluster.Config) (*Rig, error) {
	c, err := cluster.New(cfg)
	if err != nil {
		return nil, err
	}
	r := &Rig{Cluster: c}
	r.network = NewNetwork(func(conn net.Conn) string { return WhoDialled(conn, r.Nodes()) })
	for _, n := range c.Nodes() {
		v := &victim{Node: n, seamFile: filepath.Join(c.Dir, n.Name+".faults")}
		r.victims = append(r.victims, v)
		n.Env = append(n.Env, faultseam.Env+"="+v.seamFile)
		if n.Advertise, err = r.network.Front(n.Name, n.Listen); err == nil && n.PeerListen != "" {
			n.PeerAdvertise, err = r.network.Front(n.Name, n.PeerListen)
		}
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	return r, nil
}

// InstallGates lets the disks hang of the nodes that are started from now on. It
// makes each of their syncs wait for this process.
func (r *Rig) InstallGates() {
	for _, v := range r.victims {
		v.Confine = v.gate.Install
	}
}

// Apply puts a rule of the network in force until lift is called.
func (r *Rig) Apply(rule Rule) (lift func()) { return r.network.Apply(rule) }

// Close kills the nodes and ends the network.
func (r *Rig) Close() error {
	defer r.network.Close()
	return r.Cluster.Close()
}

// WhoDialled returns the name of the node that has made a connection, or Outside.
func WhoDialled(conn net.Conn, among []*cluster.Node) string {
	if socket, err := diallingSocket(conn); err == nil {
		for _, n := range among {
			if holds(n.PID(), socket) {
				return n.Name
			}
		}
	}
	return Outside
}

// canTellDiallers fails where a partition between nodes would silently do nothing.
func (r *Rig) canTellDiallers() error {
	conn, err := net.Dial("tcp", r.Controls[0].Addr())
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := diallingSocket(conn); err != nil {
		return fmt.Errorf("cannot tell who dials a node, so leave out the faults of the network: %w", err)
	}
	return nil
}

// ClockSkew is the fault that sets clocks wrong.
const ClockSkew = "clock-skew"

// ShiftClocks sets every node's wall clock forward by the same time, for good.
func (r *Rig) ShiftClocks(by time.Duration) (err error) {
	for _, v := range r.victims {
		err = errors.Join(err, v.setSeam(func(s *faultseam.Settings) { s.ClockOffset += by }))
	}
	return err
}

func (v *victim) setSeam(change func(*faultseam.Settings)) error {
	v.seamMu.Lock()
	defer v.seamMu.Unlock()
	change(&v.seam)
	return v.seam.Save(v.seamFile)
}

// fetch asks a node directly, past the network's faults.
func fetch(ctx context.Context, n *cluster.Node, path string) (body []byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Listen+path, nil)
	if err != nil {
		return nil, false
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, false
	}
	defer resp.Body.Close()
	body, err = io.ReadAll(resp.Body)
	return body, err == nil && resp.StatusCode == http.StatusOK
}

func (v *victim) serves(ctx context.Context) bool {
	_, ok := fetch(ctx, v.Node, "/healthz")
	return ok
}

// Describe saves beside each node's log what it says of itself now, for whoever
// must find out why the cluster is stuck.
func (r *Rig) Describe(ctx context.Context) {
	pages := map[string]string{"status": "/v1/status", "metrics": "/metrics", "goroutines": "/debug/pprof/goroutine?debug=1"}
	for _, n := range r.Nodes() {
		for name, path := range pages {
			if body, ok := fetch(ctx, n, path); ok {
				_ = os.WriteFile(filepath.Join(r.Dir, n.Name+"."+name), body, 0o600) // The verdict does not depend on it.
			}
		}
	}
}

type status struct {
	Ready  bool
	Oracle string
	Stores []storeStatus
	Zones  []adminapi.Zone
}

type storeStatus struct {
	ID            uint64
	Address, Rack string
	Up            bool
	Replicas      int
}

// status returns the first answer of a control node, or the zero status.
func (r *Rig) status(ctx context.Context) (s status) {
	for _, n := range r.Controls {
		if body, ok := fetch(ctx, n, "/v1/status"); ok && json.Unmarshal(body, &s) == nil {
			break
		}
	}
	return s
}
