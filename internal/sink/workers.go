package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
)

// Several processes may run one sink. A standby wants one partition for good, and a worker wants those that its crew deals it.
// Each takes turns at a partition, and a turn is an ordinary instance. So no answer rests on these rules, since the destination
// fences the earlier instance as it does at any start. The rules see to it that each partition soon has one instance, and keeps it:
//
//   - A turn begins only while no other instance of the partition reports.
//   - A turn that is fenced ends, and its process waits for the next.
//   - A worker ends its turn at a partition that it no longer has, and leaves alone those that it keeps.
//   - A worker that fails leaves the crew, so that the others take its partitions.

const (
	// A standby takes over once the cluster has said standbyLooks times in a row, standbyPause apart, that no copy is alive.
	// One answer would not do: after an outage of the cluster, the running copy needs a moment to report again.
	standbyPause = 250 * time.Millisecond
	standbyLooks = 5
	// placePatience is longer than the cluster takes a worker that has been killed to be alive at its place.
	placePatience = 5 * time.Second
	// freshWorker is how long after its start a worker's tables file counts as the user's latest word.
	freshWorker = 30 * time.Second
)

// An Opener makes the Destination for one turn. It gives cfg tables of its own, since an instance changes them.
type Opener func(cfg *Config) (Destination, error)

// A crew is what a worker uses of a *client.Member.
type crew interface {
	Standing() (client.Standing, error)
	Yield(epoch uint64)
	Leave() error
}

// A process takes turns at partitions.
type process struct {
	feed Feed
	read readFunc

	opening sync.Mutex
	open    Opener
}

func newProcess(c *client.Client, open Opener) *process {
	return &process{feed: c, read: readerOf(c), open: open}
}

// StandBy is Run for one of several copies of a sink. It copies only while no other is alive, and waits again if another takes over.
func StandBy(ctx context.Context, c *client.Client, open Opener, cfg Config) (err error) {
	if cfg, err = cfg.forTurns(ctx, c); err != nil {
		return err
	}
	cfg.metrics = newMetrics(cfg.Metrics)
	return newProcess(c, open).takeTurns(ctx, cfg, standbyLooks)
}

// Share is Run for a worker, which shares a sink of so many partitions with all other processes that call it.
// With cfg.Until it shares nothing, and the workers stand by until it has ended.
func Share(ctx context.Context, c *client.Client, open Opener, cfg Config, partitions int) (err error) {
	if cfg, err = cfg.forTurns(ctx, c); err != nil {
		return err
	}
	member, err := c.JoinCrew(ctx, client.Crew{Name: cfg.Name, Size: partitions, WantsAll: cfg.Until != nil})
	if err != nil {
		return fmt.Errorf("join the sink's other workers: %w", err)
	}
	if cfg.Keys.Partition.Of = uint32(partitions); cfg.Until != nil {
		return newProcess(c, open).workAlone(ctx, member, cfg)
	}
	return newProcess(c, open).work(ctx, member, cfg)
}

// workAlone runs every partition once, as Run would. It first has the workers stop, since it might never get a commit in between theirs.
func (p *process) workAlone(ctx context.Context, member crew, cfg Config) error {
	defer func() { _ = member.Leave() }()
	for waited := false; ; waited = true {
		standing, err := member.Standing()
		if err != nil {
			return err
		} else if len(standing.Slots) == int(cfg.Keys.Partition.Of) {
			break
		} else if !waited {
			cfg.worker = new(worker) // Its edit must not end them either.
			cfg.Log.Info("waiting for the sink's workers to stand by, or for another command with --until to end")
		}
		if standing.Yield {
			member.Yield(standing.Epoch)
		}
		select {
		case <-standing.Changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	all, ctx := errgroup.WithContext(ctx)
	for i := range int(cfg.Keys.Partition.Of) {
		all.Go(func() error { return p.turn(ctx, cfg.ofPartition(i)) })
	}
	return all.Wait()
}

// forTurns returns the Config of a process that may run many instances.
func (cfg Config) forTurns(ctx context.Context, feed Feed) (_ Config, err error) {
	if cfg.reportInterval = minReportPause; len(cfg.Discard) > 0 {
		cfg.ordered = new(client.Timestamp)
		*cfg.ordered, err = feed.Now(ctx)
	}
	return cfg, err
}

// ofPartition returns the Config for one of a worker's partitions, whose metrics it registers.
func (cfg Config) ofPartition(i int) Config {
	cfg.Keys.Partition.Index, cfg.Log = uint32(i), cfg.Log.With("partition", i)
	if cfg.Metrics != nil {
		cfg.Metrics = prometheus.WrapRegistererWith(prometheus.Labels{"partition": fmt.Sprint(i)}, cfg.Metrics)
	}
	cfg.metrics = newMetrics(cfg.Metrics)
	return cfg
}

// work takes turns at the partitions that the crew deals it, until one of them fails for good.
func (p *process) work(ctx context.Context, member crew, cfg Config) error {
	ctx, fail := context.WithCancelCause(ctx)
	held, began := map[int]context.CancelFunc{}, time.Now()
	ended := map[int]chan struct{}{} // A partition that comes back waits for its last turn to end.
	var turns sync.WaitGroup
	defer func() {
		fail(nil)
		turns.Wait()
		_ = member.Leave() // Otherwise the crew drops it within seconds.
	}()
	cfg.worker = new(worker)
	for shown := []int{-1}; ; {
		standing, err := member.Standing()
		if err != nil {
			return fmt.Errorf("share the partitions with the sink's other workers: %w", err)
		}
		if standing.Yield { // The next owner waits for the turn to end, so this need not.
			member.Yield(standing.Epoch)
		}
		for i, end := range held {
			if !slices.Contains(standing.Slots, i) {
				end()
				delete(held, i)
			}
		}
		for _, i := range standing.Slots {
			if held[i] != nil {
				continue
			}
			holding, end := context.WithCancel(ctx)
			last, next := ended[i], make(chan struct{})
			held[i], ended[i] = end, next
			turns.Go(func() {
				defer close(next)
				if last != nil {
					<-last
				}
				own := cfg.ofPartition(i)
				defer own.metrics.unregister()
				own.relieves = time.Since(began) > freshWorker
				if err := p.takeTurns(holding, own, 1); holding.Err() == nil {
					fail(err)
				}
			})
		}
		if !slices.Equal(standing.Slots, shown) {
			shown = standing.Slots
			cfg.Log.Info("this worker's share has changed", "sink", cfg.Name, "partitions", fmt.Sprint(shown), "of", cfg.Keys.Partition.Of)
		}
		select {
		case <-standing.Changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// takeTurns copies a partition whenever no other instance is alive. Before its first turn, it needs to hear that so many times.
func (p *process) takeTurns(ctx context.Context, cfg Config, looks int) error {
	for ; ; looks, cfg.relieves = standbyLooks, true {
		if looks == standbyLooks {
			cfg.Log.Info("standing by", "sink", cfg.Consumer())
		}
		wasAlive, err := awaitVacancy(ctx, p.feed, cfg, looks)
		if err != nil {
			return err
		}
		cfg.relieves = cfg.relieves || wasAlive && cfg.worker == nil
		if err := p.turn(ctx, cfg); !errors.Is(err, ErrFenced) {
			return err
		}
	}
}

func (p *process) turn(ctx context.Context, cfg Config) error {
	p.opening.Lock()
	d, err := p.open(&cfg)
	p.opening.Unlock()
	if err != nil {
		return err
	}
	return run(ctx, p.feed, p.read, d, cfg)
}

// awaitVacancy also reports whether it has found a copy alive.
func awaitVacancy(ctx context.Context, feed Feed, cfg Config, looks int) (wasAlive bool, _ error) {
	for vacant, alive := 0, 0; ; {
		switch err := askIfAlive(ctx, feed, cfg, client.SinkReport{}); {
		case hasCode(err, client.SinkAlive):
			if !wasAlive {
				cfg.Log.Info("another copy is alive")
			}
			if alive++; alive == standbyLooks { // This is no hand-over.
				looks = standbyLooks
			}
			vacant, wasAlive = 0, true
		case err == nil, isNameTaken(err): // Run explains the latter.
			vacant++
		default:
			return wasAlive, err
		}
		if vacant == looks || ctx.Err() != nil {
			return wasAlive, ctx.Err()
		}
		wait(ctx, standbyPause, nil)
	}
}

// askIfAlive is refused with client.SinkAlive if some copy of the partition has lately reported or, if own has a place, a copy of any partition from another.
func askIfAlive(ctx context.Context, feed Feed, cfg Config, own client.SinkReport) error {
	question := questionOf(cfg.Consumer(), Progress{})
	question.StandsBy, question.Place, question.Endpoint = true, own.Place, own.Endpoint
	return feed.ReportSink(ctx, question)
}

// A worker is what the turns of one process share.
type worker struct {
	placed atomic.Bool // Whether it has been seen to write where the others do. They follow a destination that moves later one by one.

	trying sync.Mutex
	tried  bool // Whether its file's new columns have passed their trial, which covers all partitions.
}

// once makes a trial for all of a worker's turns. W may be nil.
func (w *worker) once(trial func() error) error {
	if w == nil {
		return trial()
	}
	w.trying.Lock()
	defer w.trying.Unlock()
	if w.tried {
		return nil
	}
	err := trial()
	w.tried = err == nil
	return err
}

var errOtherPlace = errors.New("other processes of this sink write to another address or server, and neither destination would get all the partitions; " +
	"give every worker the same destination, or stop them all before you move it, or give a copy of the destination another --name")

// checkPlace keeps a worker whose destination is a copy of the others' from taking a share. It is called before a turn claims
// its partition, and again once it has. So of two that start together, at least one sees the other. W may be nil.
func (w *worker) checkPlace(ctx context.Context, r *reporter, claimed bool) error {
	if w == nil || w.placed.Load() {
		return nil
	}
	if claimed {
		if err := r.holdName(ctx); err != nil { // This tells the cluster the place.
			return err
		}
	}
	ask := func() error { return askIfAlive(ctx, r.feed, r.cfg, r.current()) }
	err := ask()
	for began := time.Now(); hasCode(err, client.SinkAlive); err = ask() {
		if time.Since(began) > placePatience {
			return Fatal(errOtherPlace)
		}
		wait(ctx, standbyPause, nil)
	}
	if claimed && err == nil {
		w.placed.Store(true)
	}
	if isNameTaken(err) { // The claim explains that.
		return nil
	}
	return err
}
