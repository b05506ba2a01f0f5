package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

const (
	steadyWrites = 3
	// backlogWrites is large, which suits the peers: etcd sends a watcher that is
	// behind 1,000 transactions every 100 ms, whatever their size.
	backlogWrites  = 100
	backlogWriters = 32
	// clockTick is the unit of CPU time in /proc.
	clockTick = 10 * time.Millisecond
)

func transactions(rate int, d time.Duration) int { return int(d.Seconds() * float64(rate)) }

// measureSteady offers transactions at a fixed rate, however slowly they commit,
// and times each from being handed to its client.
func measureSteady(ctx context.Context, cfg config, rate int, sys system, f feed, list *checklist) ([]float64, error) {
	total, warm := len(list.seen)/steadyWrites, transactions(rate, cfg.warmUp)
	sent, commits, events := make([]time.Duration, total), make([]time.Duration, total), make([]time.Duration, len(list.seen))
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	group.Go(func() error {
		return list.verdict(f.read(ctx, func(key, value []byte) error {
			i, err := list.tick(key, value)
			events[i] = time.Since(began)
			return err
		}))
	})
	var before usage
	for txn := 0; txn < total && ctx.Err() == nil; txn++ {
		if txn == warm {
			group.Go(func() (err error) { before, err = usageOf(sys); return err })
		}
		time.Sleep(time.Duration(txn)*time.Second/time.Duration(rate) - time.Since(began))
		sent[txn] = time.Since(began)
		group.Go(func() error {
			err := sys.write(ctx, list.first+txn*steadyWrites, steadyWrites)
			commits[txn] = time.Since(began) - sent[txn]
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	after, err := usageOf(sys)
	for i := range events {
		events[i] -= sent[i/steadyWrites]
	}
	commits, events = commits[warm:], events[warm*steadyWrites:]
	return slices.Concat(p50p99(commits), p50p99(events), after.perChange(before, len(events))), err
}

// p50p99 returns milliseconds.
func p50p99(d []time.Duration) []float64 {
	slices.Sort(d)
	return []float64{d[len(d)/2].Seconds() * 1e3, d[len(d)*99/100].Seconds() * 1e3}
}

func writeBacklog(ctx context.Context, sys system, first, n int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backlogWriters)
	for at := 0; at < n && ctx.Err() == nil; at += backlogWrites {
		group.Go(func() error { return sys.write(ctx, first+at, min(backlogWrites, n-at)) })
	}
	return group.Wait()
}

// measureDrain reads the backlog again and again for a time, each time from a new
// request. A first such spell warms caches and Java's compiler, unless one pass
// outlasts it.
func measureDrain(ctx context.Context, cfg config, sys system, f feed, first int) ([]float64, error) {
	if f.prepare != nil {
		if err := f.prepare(ctx); err != nil {
			return nil, err
		}
	}
	for warm := false; ; warm = true {
		before, errBefore := usageOf(sys)
		began, changes := time.Now(), 0
		for ; changes == 0 || time.Since(began) < cfg.drainFor; changes += cfg.backlog {
			list := newChecklist(first, cfg.backlog)
			err := f.read(ctx, func(key, value []byte) error {
				_, err := list.tick(key, value)
				return err
			})
			if err := list.verdict(err); err != nil {
				return nil, err
			}
		}
		thousands := float64(changes) / time.Since(began).Seconds() / 1e3
		after, err := usageOf(sys)
		if err := errors.Join(errBefore, err); err != nil || warm || changes == cfg.backlog {
			return append([]float64{thousands}, after.perChange(before, changes)...), err
		}
	}
}

// usage is CPU time so far, in the kernel and out of it.
type usage struct{ servers, client time.Duration }

// usageOf counts the servers' children too, living or not: PostgreSQL has one
// for each connection.
func usageOf(sys system) (u usage, err error) {
	all, err := procfs.AllProcs()
	servers := sys.pids()
	for _, p := range all {
		switch s, err := p.Stat(); {
		case err != nil: // It has just ended, and its parent has its time.
		case s.PID == os.Getpid():
			u.client = time.Duration(s.UTime+s.STime) * clockTick
		case slices.Contains(servers, s.PID), slices.Contains(servers, s.PPID):
			u.servers += time.Duration(int(s.UTime+s.STime)+s.CUTime+s.CSTime) * clockTick
		}
	}
	return u, err
}

// perChange returns microseconds.
func (u usage) perChange(before usage, changes int) []float64 {
	scale := 1e6 / float64(changes)
	return []float64{(u.servers - before.servers).Seconds() * scale, (u.client - before.client).Seconds() * scale}
}
