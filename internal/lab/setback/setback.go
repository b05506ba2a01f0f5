// Package setback restores a whole cluster under load from older copies of its
// disks, and records what becomes of its consumers' positions.
//
// That breaks most of the other promises on purpose, since commits are lost. So
// it has a cluster and clients of its own, and only promise 13 judges its record.
package setback

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A Copy is a way to copy every node's directory.
type Copy string

// The ways to copy.
const (
	// Stopped stops every node first, and starts them again afterwards.
	Stopped Copy = "stopped"
	// Frozen pauses every node with SIGSTOP, which leaves what a power cut would.
	Frozen Copy = "frozen"
	// Running copies one directory after another, in any order, while all run.
	Running Copy = "running"
)

// Copies lists them.
func Copies() []Copy { return []Copy{Stopped, Frozen, Running} }

const (
	// maxBefore is long enough for a timeline to have settled part of the load.
	maxBefore = 6 * time.Second
	// Two of three restores lose less than the oracle's saved bound runs ahead.
	minLost, maxShortLost, maxLost = 50 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second
	// tornPatience is how long running copies get to come up. They need not: they
	// may be torn, or too far apart in time.
	tornPatience = 15 * time.Second
	// pauseLag is how long a process's threads may run on after SIGSTOP.
	pauseLag = 50 * time.Millisecond
)

// Config describes one restore.
type Config struct {
	// Cluster must have a Dir, which is left behind, and a capture node.
	Cluster  cluster.Config
	Copy     Copy
	Seed     uint64
	Patience time.Duration
}

// A round is one restore in progress.
type round struct {
	Config
	*rand.Rand
	cluster *cluster.Cluster
	backup  string
}

// Run makes one restore, and returns a description of it and the positions that
// were presented afterwards.
func Run(ctx context.Context, cfg Config) (detail string, _ []history.Position, err error) {
	c, err := cluster.New(cfg.Cluster)
	if err != nil {
		return "", nil, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	r := &round{Config: cfg, Rand: rand.New(rand.NewPCG(cfg.Seed, uint64(slices.Index(Copies(), cfg.Copy)))), cluster: c, backup: filepath.Join(c.Dir, "backup")}
	founded := time.Now()
	if err := r.start(ctx, cfg.Patience); err != nil {
		return "", nil, err
	}
	users, err := startClients(ctx, c, cfg.Patience, cfg.Seed)
	if err != nil {
		return "", nil, err
	}
	defer users.admin.Close()
	defer users.stop()

	sleep.For(ctx, r.between(time.Second, maxBefore))
	users.noteCopy()
	if err := r.copyDisks(ctx); err != nil {
		return "", nil, err
	}
	// Else a cluster that is slow to wake might have nothing to lose.
	if err := users.awaitNews(ctx); err != nil {
		return "", nil, err
	}
	lost := r.between(minLost, []time.Duration{maxShortLost, maxShortLost, maxLost}[r.IntN(3)])
	sleep.For(ctx, lost)
	captures, err := r.restore(users.stop)
	if err != nil {
		return "", nil, err
	}
	detail = fmt.Sprintf("a restore from %s copies that lost %s, with capture %s", cfg.Copy, lost, captures)

	users.founded, users.witnessed = founded, captures == leftRunning
	patience := cfg.Patience
	if cfg.Copy == Running {
		patience = tornPatience
	}
	down := r.start(ctx, patience)
	if down != nil && cfg.Copy != Running {
		return "", nil, fmt.Errorf("after %s: %w", detail, down)
	}
	if down != nil {
		detail += ", which did not come up"
	}
	positions, err := users.present(ctx, r.Rand, down != nil)
	for i := range positions {
		positions[i].SetBack = detail
	}
	return detail, positions, err
}

func (r *round) between(low, high time.Duration) time.Duration {
	return (low + time.Duration(r.Int64N(int64(high-low)))).Round(time.Millisecond)
}

func (r *round) start(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := r.cluster.Start(); err != nil {
		return err
	}
	return r.cluster.WaitReady(ctx)
}

func (r *round) copyDisks(ctx context.Context) error {
	nodes := r.cluster.Nodes()
	switch r.Copy {
	case Stopped:
		r.cluster.Stop()
	case Frozen:
		for _, n := range nodes {
			n.BeginPause()
			defer n.Resume()
		}
		time.Sleep(pauseLag)
	case Running:
		r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	for _, n := range nodes {
		if err := n.BackUp(r.backup); err != nil {
			return err
		}
	}
	if r.Copy == Stopped {
		return r.start(ctx, r.Patience)
	}
	return nil
}

const leftRunning = "left running"

// restore kills the nodes, calls killed, and puts the copies back. A capture node's
// directory is only a cache, so an operator may well leave those nodes alone.
func (r *round) restore(killed func()) (captures string, _ error) {
	c := r.cluster
	stopped, restored := c.Nodes(), slices.Concat(c.Controls, c.Stores)
	switch r.IntN(3) {
	case 0:
		captures, restored = "restored too", stopped
	case 1:
		captures = "restarted on its latest disk"
	default:
		captures, stopped = leftRunning, restored
	}
	for _, n := range stopped {
		n.BeginPause()
	}
	for _, n := range stopped {
		n.Kill()
	}
	killed()
	for _, n := range restored {
		if err := n.Restore(r.backup); err != nil {
			return "", err
		}
	}
	return captures, nil
}
