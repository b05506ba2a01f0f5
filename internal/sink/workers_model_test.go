package sink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/horizon"
	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The model runs whole workers against control's own rules for crews and reports. Only the feed, the destination and the calls are made up.

const (
	modelPartitions = 5
	// settleTime is ample for a dead worker to be dropped, and for its partitions to be dealt out.
	settleTime = 10 * time.Second
)

type workersWorld struct {
	*testing.T
	parts [modelPartitions]memory

	mu      sync.Mutex
	crews   pb.HorizonRecord
	reports pb.SinksRecord
	last    client.Timestamp
	open    [modelPartitions][]*modelProcess // Those that have a connection to the partition.
	opened  [modelPartitions]int
	// overlaps counts the connections that were made beside another process's.
	overlaps int
}

// now is for a caller that holds mu.
func (w *workersWorld) now() client.Timestamp {
	w.last = max(w.last+1, client.LastBefore(time.Now()))
	return w.last
}

// A modelProcess is the feed, the destination and the crew as one process has them.
type modelProcess struct {
	scriptedFeed
	world *workersWorld
	place string
	stop  context.CancelFunc
	ended chan error

	// These are under the world's mu.
	pausedUntil time.Time
	killed      bool
	report      *pb.GroupReport
	standing    client.Standing
	changed     chan struct{}
}

// call stands still while the process is paused, and has no effect once it is killed.
func (p *modelProcess) call(effect func() error) error {
	p.world.mu.Lock()
	defer p.world.mu.Unlock()
	for left := time.Until(p.pausedUntil); left > 0; left = time.Until(p.pausedUntil) {
		p.world.mu.Unlock()
		time.Sleep(left)
		p.world.mu.Lock()
	}
	if p.killed {
		return errDown
	}
	return effect()
}

func (p *modelProcess) Now(context.Context) (now client.Timestamp, err error) {
	err = p.call(func() error { now = p.world.now(); return nil })
	return now, err
}

func (p *modelProcess) ReportSink(ctx context.Context, r client.SinkReport) error {
	return p.call(func() error {
		err := sinks.Record(&p.world.reports, &pb.SinkReport{
			Name: r.Name, Process: r.Process, Sequence: r.Sequence, State: string(r.State), Started: uint64(r.Started), Place: r.Place,
			StandsBy: r.StandsBy, ReportIntervalMs: uint32(r.ReportInterval.Milliseconds()), Destination: modelDestination(r),
		}, p.world.now())
		if err != nil {
			return &client.RefusedError{Code: pb.SinkRefusalCode(err.Error())}
		}
		return ctx.Err()
	})
}

// modelDestination has all partitions under one id, since the model's destinations do not show each other their progress.
func modelDestination(r client.SinkReport) string {
	if r.Destination == "" {
		return ""
	}
	return "one"
}

func (p *modelProcess) reportToCrew(leave bool) error {
	return p.call(func() error {
		p.report.Leave = leave
		a, err := horizon.Report(&p.world.crews, &pb.ReportToGroupRequest{Report: p.report}, p.world.now())
		if a.Epoch != p.report.Epoch {
			p.report.Epoch, p.report.Yield, p.standing.Assignment = a.Epoch, false, client.Assignment{Epoch: a.Epoch}
			for _, slot := range a.Slots.Slots {
				p.standing.Slots = append(p.standing.Slots, int(slot.Index))
			}
		}
		close(p.changed)
		p.changed = make(chan struct{})
		p.standing.Yield, p.standing.Changed = a.Yield, p.changed
		return err
	})
}

func (p *modelProcess) Standing() (s client.Standing, err error) {
	err = p.call(func() error { s = p.standing; return nil })
	return s, err
}

func (p *modelProcess) Yield(epoch uint64) {
	_ = p.call(func() error { p.report.Yield = p.report.Yield || epoch == p.report.Epoch; return nil })
}

func (p *modelProcess) Leave() error {
	p.stop()
	return p.reportToCrew(true)
}

// read has a change at every timestamp above first.
func (p *modelProcess) read(ctx context.Context, o client.Options) (reader, error) {
	if o.Snapshot || o.Until != nil {
		return p.scriptedFeed.read(ctx, o)
	}
	return &ticker{script{from: *o.From}}, nil
}

type ticker struct{ script }

func (s *ticker) Next(ctx context.Context) (client.Batch, error) {
	if wait(ctx, 300*time.Millisecond, nil); ctx.Err() != nil {
		return client.Batch{}, context.Cause(ctx)
	}
	s.from++
	return client.Batch{Changes: block(s.from, "a"), Checkpoint: &client.Checkpoint{TS: s.from, History: historyAt(s.from)}}, nil
}

func (p *modelProcess) Needs() Needs { return p.world.parts[0].Needs() }

func (p *modelProcess) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	w, i := p.world, s.Partition.Index
	if err := p.call(func() error { return nil }); err != nil {
		return nil, Progress{}, err
	}
	admit := s.Admit
	s.Admit = func(Progress) error { return nil } // That calls the cluster, and so must not hold the destination's lock.
	inner, stored, _ := w.parts[i].Open(ctx, s)
	if err := admit(stored); err != nil {
		return nil, stored, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.opened[i]++; len(w.open[i]) > 0 {
		w.overlaps++
	}
	w.open[i] = append(w.open[i], p)
	return &modelWriter{inner, p, i}, stored, nil
}

type modelWriter struct {
	Writer
	p *modelProcess
	i uint32
}

func (w *modelWriter) Place() string { return w.p.place }

func (w *modelWriter) Commit(ctx context.Context, progress Progress) error {
	if w.p.place != "production" {
		w.p.world.Error("a worker has claimed a partition in a copy of the destination")
	}
	return w.p.call(func() error { return w.Writer.Commit(ctx, progress) })
}

func (w *modelWriter) Close() {
	time.Sleep(400 * time.Millisecond)
	world := w.p.world
	world.mu.Lock()
	defer world.mu.Unlock()
	at := slices.Index(world.open[w.i], w.p)
	world.open[w.i] = slices.Delete(world.open[w.i], at, at+1)
}

func (w *workersWorld) start(place string, verb func(context.Context, *modelProcess, Config) error) *modelProcess {
	p := &modelProcess{world: w, place: place, ended: make(chan error, 1), changed: make(chan struct{})}
	ctx, stop := context.WithCancel(w.Context())
	cfg := testConfig()
	p.stop, cfg.Until, cfg.Snapshot, cfg.From, cfg.Keys.Partition.Of = stop, nil, false, new(first), modelPartitions
	go func() { p.ended <- verb(ctx, p, cfg) }()
	return p
}

func (w *workersWorld) startWorker(place string) *modelProcess {
	return w.startMember(place, false, (*process).work)
}

func (w *workersWorld) startMember(place string, wantsAll bool, verb func(*process, context.Context, crew, Config) error) *modelProcess {
	return w.start(place, func(ctx context.Context, p *modelProcess, cfg Config) error {
		p.report = &pb.GroupReport{Group: cfg.Name, Worker: rand.Uint64() | 1, CrewSize: modelPartitions, WantsAll: wantsAll}
		if err := p.reportToCrew(false); err != nil {
			return err
		}
		go func() {
			for wait(ctx, pb.GroupReportEvery, nil); ctx.Err() == nil; wait(ctx, pb.GroupReportEvery, nil) {
				_ = p.reportToCrew(false)
			}
		}()
		cfg, _ = cfg.forTurns(ctx, p)
		return verb(&process{feed: p, read: p.read, open: func(*Config) (Destination, error) { return p, nil }}, ctx, p, cfg)
	})
}

// A workersCensus says who has each partition, and how many connections there have been to it.
type workersCensus struct {
	owners   [modelPartitions]*modelProcess
	opened   [modelPartitions]int
	overlaps int
}

func (w *workersWorld) census(after string) (c workersCensus, stored [modelPartitions]int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range w.parts {
		if len(w.open[i]) != 1 {
			w.Fatalf("after %s, partition %d has %d instances", after, i, len(w.open[i]))
		}
		w.parts[i].mu.Lock()
		log := w.parts[i].log
		w.parts[i].mu.Unlock()
		c.owners[i], stored[i] = w.open[i][0], len(log)
		for n, change := range log {
			if want := fmt.Sprint("a@", int(first)+n+1); change != want {
				w.Fatalf("after %s, partition %d has %s in the place of %s", after, i, change, want)
			}
		}
	}
	c.opened, c.overlaps = w.opened, w.overlaps
	return c, stored
}

// settled wants each partition to have one instance, which stays and commits.
func (w *workersWorld) settled(after string, living []*modelProcess) workersCensus {
	time.Sleep(settleTime)
	c, stored := w.census(after)
	time.Sleep(5 * time.Second)
	later, storedLater := w.census(after)
	for i := range stored {
		if later != c || storedLater[i] == stored[i] {
			w.Fatalf("after %s, partition %d does not settle and go on", after, i)
		}
	}
	for _, p := range living {
		if len(p.ended) > 0 {
			w.Fatalf("after %s, a process has ended with %v", after, <-p.ended)
		}
	}
	return c
}

func (c workersCensus) shareOf(p *modelProcess) (n int) {
	for _, owner := range c.owners {
		if owner == p {
			n++
		}
	}
	return n
}

func TestWorkersHandPartitionsOver(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			w, random := &workersWorld{T: t}, rand.New(rand.NewPCG(seed, 0))
			for i := range w.parts {
				w.parts[i].fails = never
			}
			defer time.Sleep(time.Minute)
			workers := []*modelProcess{w.startWorker("production")}
			defer func() {
				for _, p := range workers {
					p.stop()
				}
			}()
			before := w.settled("the start", workers)
			for range 12 {
				var step string
				var orderly bool
				workers, step, orderly = w.step(random, workers)
				c := w.settled(fmt.Sprint(step, " in seed ", seed), workers)
				for _, p := range workers {
					if share := c.shareOf(p); share < modelPartitions/len(workers) || share > (modelPartitions+len(workers)-1)/len(workers) {
						t.Fatalf("seed %d: after %s, one of %d workers has %d partitions", seed, step, len(workers), share)
					}
				}
				for i := range c.owners {
					if orderly && (c.overlaps != before.overlaps || c.owners[i] == before.owners[i] && c.opened[i] != before.opened[i]) {
						t.Fatalf("seed %d: %s has put two instances on a partition, or disturbed one that did not move", seed, step)
					}
				}
				before = c
			}
		})
	}
}

// step changes the workers. An orderly step needs no fence.
func (w *workersWorld) step(random *rand.Rand, workers []*modelProcess) (_ []*modelProcess, name string, orderly bool) {
	time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
	i := random.IntN(len(workers))
	one, others := workers[i], slices.Delete(slices.Clone(workers), i, i+1)
	switch choice := random.IntN(8); {
	case choice == 0 && len(others) > 0:
		one.stop()
		if err := <-one.ended; !errors.Is(err, context.Canceled) {
			w.Errorf("a worker that was stopped has ended with %v", err)
		}
		time.Sleep(2500 * time.Millisecond)
		w.census("a worker has left, and no lease has run out")
		return others, "a stop", true
	case choice == 1 && len(others) > 0:
		_ = one.call(func() error { one.killed = true; return nil })
		one.stop()
		return others, "a kill", false
	case choice == 2:
		pause := time.Duration(random.IntN(12_000)) * time.Millisecond
		_ = one.call(func() error { one.pausedUntil = time.Now().Add(pause); return nil })
		time.Sleep(pause / 2)
		workers = append(workers, w.startWorker("production"))
		time.Sleep(pause / 2)
		return workers, "a pause with a start amid it", false
	case choice == 3:
		plain := w.start("production", func(ctx context.Context, p *modelProcess, cfg Config) error {
			cfg.Keys.Partition.Index = uint32(i % modelPartitions)
			return run(ctx, p, p.read, p, cfg)
		})
		workers = append(workers, w.startWorker("production"))
		if w.settled("the start of a copy that is no worker", append(workers, plain)).shareOf(plain) != 1 {
			w.Fatal("a copy that is no worker has not kept its partition")
		}
		plain.stop()
		return workers, "the end of a copy that is no worker", false
	case choice == 5:
		first := w.startMember("production", true, (*process).workAlone)
		time.Sleep(time.Millisecond)
		second := w.startMember("production", true, (*process).workAlone)
		for _, alone := range []*modelProcess{first, second} {
			if w.settled("the start of two commands with an end", append(workers, second)).shareOf(alone) != modelPartitions {
				w.Fatal("the commands with an end do not have all partitions in turn")
			}
			alone.stop()
		}
		return workers, "the end of those commands", false
	case choice == 4 && len(workers) < modelPartitions:
		stranger := w.startWorker("staging")
		defer stranger.stop()
		if time.Sleep(settleTime); len(stranger.ended) == 0 || !errors.Is(<-stranger.ended, errOtherPlace) {
			w.Fatal("a worker with a copy of the destination has not been refused")
		}
		return workers, "a worker with another destination", false
	}
	return append(workers, w.startWorker("production")), "a start", true
}
