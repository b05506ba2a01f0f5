// Package clients plays every kind of client against a running cluster, and
// writes down what each sent and got back.
//
// Its writers commit, roll back, dawdle and vanish, and the hostile ones break the
// protocol or try to hold the checkpoint. Its consumers stall, hang up and resume
// elsewhere, over plain HTTP and through the Go client. Its operator reshapes ranges
// and forces garbage collection. It neither injects faults nor judges: the result
// is a history for package check.
//
// Several workloads, on any machines, may share a cluster and a key prefix.
// Nobody else may write under that prefix.
package clients

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// callTimeout bounds one transaction, read or admin call.
	callTimeout = 15 * time.Second
	retryPause  = 100 * time.Millisecond
	transferers = 6
)

// Config says where the cluster is and what to do to it.
type Config struct {
	Control, Capture []string
	Process          string // Unique among the workloads of a run.
	Prefix           string // Every key begins with it. Empty: the cluster is ours alone.
	Seed             uint64
	Rate             int           // Ordinary transactions offered per second.
	Bulk             int           // Transactions that seldom conflict, offered per second over hundreds of ranges.
	Retention        time.Duration // The cluster's --gc-ttl, if known.
	// Patience is how long each step of recovery may take once faults have healed.
	Patience time.Duration
	// BankOnly leaves out all but the bank, the registers and the oracle, and so
	// needs no capture node.
	BankOnly bool
	Reshape  bool // Split, merge, move and transfer ranges.
	// Collect forces garbage collection. It would take from another workload the
	// commit records that settle its unknown outcomes, so use it only when alone.
	Collect bool
	// Hostile names the hostile writers to play, from HostileWriters.
	Hostile []string
	// Lulls has Load commit next to nothing in two phases for most of the time.
	Lulls bool
}

// A Workload is one process's clients.
type Workload struct {
	*history.Recorder
	cfg  Config
	keys keyspace
	own  *kv.DB        // Commits in one call, whatever the cluster asks for.
	db   *txnkv.Client // TiKV's client, on the same connections.
	send rawtxn.Sender // Sends single requests through db.
	feed *client.Client
	web  *http.Client
	// controls reaches each control node with no failover.
	controls []*grpc.ClientConn

	began   history.TS
	serial  atomic.Uint64 // Numbers values, lineages and dice.
	turns   atomic.Uint64 // Alternates the commit protocols.
	writes  atomic.Uint64 // Every third transaction that reads nothing is sent as blind.
	calm    atomic.Bool   // Once set, consumers stop stalling and hanging up.
	horizon atomic.Uint64 // The last that control showed.
	newest  atomic.Uint64 // The highest timestamp that the oracle has given.
	spared  atomic.Pointer[history.TS]
	ledger  ledger
	lulls   lulls
	// backlogTurn is held by the one consumer with a backlog that is decoding a line.
	backlogTurn sync.Mutex

	standing []*consumer // The first is the anchor, which reads everything.
	// Consumers, and those who settle outcomes, outlive the load.
	life       context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

func connect(ctx context.Context, cfg Config) (_ *Workload, err error) {
	w := &Workload{Recorder: history.NewRecorder(cfg.Process), cfg: cfg, keys: keyspace{cfg.Prefix, cfg.Process, cfg.Bulk > 0},
		web: &http.Client{Transport: &http.Transport{}}}
	w.life, w.stop = context.WithCancel(ctx)
	opening, cancel := context.WithTimeout(ctx, cfg.Patience)
	defer cancel()
	if w.own, err = kv.Connect(opening, kv.Config{Control: cfg.Control, Commit: kv.Sequenced}); err != nil {
		w.stop()
		return nil, err
	}
	w.db = w.own.TiKV()
	w.send = rawtxn.Stock(w.db)
	return w, nil
}

// Open connects, opens the bank and starts the standing consumers.
func Open(ctx context.Context, cfg Config) (_ *Workload, err error) {
	w, err := connect(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			w.Close()
		}
	}()
	w.Update(func(h *history.History) {
		h.Retention = cfg.Retention
		h.Banks = []history.Bank{{Accounts: w.keys.bank(), Total: accounts * openingBalance}}
	})
	for _, addr := range cfg.Control {
		node, err := pdconn.Dial(addr, nil)
		if err != nil {
			return nil, err
		}
		w.controls = append(w.controls, node)
	}
	dice := w.dice()
	if err := w.insist(func(ctx context.Context) (err error) { w.began, err = w.timestamp(ctx); return err }); err != nil {
		return nil, fmt.Errorf("reach the oracle: %w", err)
	}
	if !cfg.BankOnly {
		if w.feed, err = client.New(client.Config{Addresses: cfg.Capture}); err != nil {
			return nil, err
		}
		if err := w.insist(func(ctx context.Context) error { return w.ack(ctx, dice, w.began) }); err != nil {
			return nil, fmt.Errorf("reach a capture node: %w", err)
		}
		w.startConsumers()
	}
	if cfg.Reshape {
		if err := w.insist(func(ctx context.Context) error { return w.spread(ctx, dice) }); err != nil {
			return nil, fmt.Errorf("make the first ranges: %w", err)
		}
	}
	if cfg.Bulk > 0 {
		if err := w.insist(func(ctx context.Context) error { return w.spreadBulk(ctx, dice) }); err != nil {
			return nil, fmt.Errorf("make the ranges for the bulk load: %w", err)
		}
	}
	if err := w.insist(w.openBank); err != nil {
		return nil, fmt.Errorf("open the bank: %w", err)
	}
	return w, nil
}

// Load runs every client until ctx ends, and returns a channel that closes once
// their last transactions have ended too, which a fault may hold up.
func (w *Workload) Load(ctx context.Context) <-chan struct{} {
	clients := &crowd{w: w, ctx: ctx}
	every := clients.every
	w.lulls.on.Store(w.cfg.Lulls)
	every(transferers, 40*time.Millisecond, w.transfer)
	every(1, 100*time.Millisecond, w.countMoney)
	every(4, 20*time.Millisecond, w.useRegister)
	every(2, 20*time.Millisecond, w.stamp)
	for _, node := range w.controls {
		every(1, 10*time.Millisecond, w.pesterOracle(pdpb.NewPDClient(node)))
	}
	every(8, pesterEvery, w.pesterLeader)
	every(1, 200*time.Millisecond, w.watchHorizon)
	if w.cfg.Reshape {
		every(4, 300*time.Millisecond, w.reshape)
	}
	if !w.cfg.BankOnly {
		clients.writeOrdinarily()
		clients.harass()
		every(1, time.Second, w.wide)
		clients.inTwoPhases(1, 3*time.Second, w.huge)
		clients.inTwoPhases(6, 100*time.Millisecond, w.misbehave)
		clients.inTwoPhases(2, time.Second, w.dawdle)
		every(1, 200*time.Millisecond, w.scanSome)
		every(3, 200*time.Millisecond, w.roam)
		every(1, time.Second, w.auditSome)
		every(1, 500*time.Millisecond, w.holdHistory)
		if w.cfg.Collect {
			every(1, 5*time.Second, w.collect)
		}
	}
	if w.cfg.Bulk > 0 {
		every(2, 100*time.Millisecond, w.scanBulk)
		dice := w.dice()
		clients.Go(func() { w.offerBulk(ctx, dice) })
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		clients.Wait()
		w.lulls.on.Store(false)
	}()
	return done
}

// A crowd is some clients that go on until its context ends.
type crowd struct {
	sync.WaitGroup
	w   *Workload
	ctx context.Context
}

// every starts n clients, each of which pauses for an average of mean between its acts.
func (c *crowd) every(n int, mean time.Duration, act func(context.Context, *rand.Rand)) {
	for range n {
		dice := c.w.dice()
		c.Go(func() {
			for sleep.For(c.ctx, upTo(dice, 2*mean)) {
				call, cancel := context.WithTimeout(c.w.life, callTimeout)
				act(call, dice)
				cancel()
			}
		})
	}
}

// writeOrdinarily offers Config.Rate. It takes many writers, or all would soon be
// waiting for the one range that a fault has hit.
func (c *crowd) writeOrdinarily() {
	writers := max(c.w.cfg.Rate/2, 1)
	c.every(writers, time.Duration(writers)*time.Second/time.Duration(c.w.cfg.Rate), c.w.ordinary)
}

// Close stops the consumers, which completes the history.
func (w *Workload) Close() {
	w.stop()
	w.background.Wait()
	w.web.CloseIdleConnections()
	if w.feed != nil {
		_ = w.feed.Close()
	}
	for _, node := range w.controls {
		_ = node.Close()
	}
	_ = w.db.Close()
}

// dice returns a generator for one client. Those made before the clients start,
// and so the standing clients' choices, follow from the seed.
func (w *Workload) dice() *rand.Rand { return rand.New(rand.NewPCG(w.cfg.Seed, w.serial.Add(1))) }

// insist repeats an attempt until it succeeds or patience runs out.
func (w *Workload) insist(attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(w.life, w.cfg.Patience)
	defer cancel()
	for last := error(nil); ; {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if last == nil || !errors.Is(err, context.DeadlineExceeded) {
			last = err
		}
		if !sleep.For(ctx, retryPause) {
			return fmt.Errorf("still failing after %s: %w", w.cfg.Patience, last)
		}
	}
}

// Expect records a goal, which was missed if err is not nil, and reports whether it was met.
func (w *Workload) Expect(what string, err error) bool {
	goal := history.Goal{What: what}
	if err != nil {
		goal.Missed = fmt.Sprintf("at %.3fs: %v", w.Now().Seconds(), err)
	}
	w.Update(func(h *history.History) { h.Goals = append(h.Goals, goal) })
	return err == nil
}

// Note records something that has just been done to the cluster.
func (w *Workload) Note(kind, detail string, lasted time.Duration) {
	fault := history.Fault{Interval: w.Since(w.Now() - lasted), Kind: kind, Detail: detail}
	w.Update(func(h *history.History) { h.Faults = append(h.Faults, fault) })
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func oneIn(dice *rand.Rand, n int) bool { return dice.IntN(n) == 0 }

func upTo(dice *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(d) + 1))
}
