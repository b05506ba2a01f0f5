// Command compare measures Rangefeed beside what a user would otherwise pick:
// etcd's watch, PostgreSQL's logical replication and a Kafka consumer.
//
// Each round starts each system afresh, one at a time, and gives it the same
// keys and values. A figure is reported only if every change arrived exactly
// once with its exact bytes. It runs on Linux, through `make compare`;
// docs/comparison.md has the method and the results.
//
// This is a module of its own so that Rangefeed does not depend on the peers.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"time"
)

const (
	// gcPercent keeps the collector from being what limits a client. etcd's
	// members get it too.
	gcPercent = 400
	// turnTimeout bounds one system's turn, beyond the time under steady load.
	turnTimeout = 10 * time.Minute
)

type config struct {
	bin, jars string
	rate      int
	warmUp    time.Duration
	measure   time.Duration
	backlog   int
	drainFor  time.Duration
}

// A system is a running database or log.
type system interface {
	// write commits n changes in one transaction, durably.
	write(ctx context.Context, first, n int) error
	// live and stored return the ways to read what is written from now on: as it
	// happens, and afterwards.
	live(ctx context.Context) ([]feed, error)
	stored(ctx context.Context) ([]feed, error)
	// pids returns the servers' processes.
	pids() []int
	close()
}

// A feed reads from a fixed place, as often as it is asked to.
type feed struct {
	name string
	// prepare, if set, runs once before a backlog is read.
	prepare func(ctx context.Context) error
	// read calls each until that fails or ctx ends.
	read func(ctx context.Context, each func(key, value []byte) error) error
}

var systems = map[string]func(ctx context.Context, cfg config, dir string) (system, error){
	"rangefeed": startRangefeed, "etcd": startEtcd, "postgres": startPostgres, "kafka": startKafka,
}

func main() {
	var cfg config
	flag.StringVar(&cfg.bin, "bin", "bin", "directory with the rangefeed and etcd binaries")
	flag.StringVar(&cfg.jars, "jars", ".cache/integration/kafka", "directory with Kafka's jars")
	flag.IntVar(&cfg.rate, "rate", 5000, "transactions offered a second")
	flag.DurationVar(&cfg.warmUp, "warm-up", time.Second, "steady load that is checked but not measured")
	flag.DurationVar(&cfg.measure, "measure", 10*time.Second, "steady load that is measured")
	flag.IntVar(&cfg.backlog, "backlog", 500_000, "changes in the backlog")
	flag.DurationVar(&cfg.drainFor, "drain-for", 2*time.Second, "how long to keep reading the backlog again")
	rounds := flag.Int("rounds", 3, "turns for each system")
	names := flag.String("systems", "rangefeed,etcd,postgres,kafka", "the systems, in the order of their turns")
	flag.Parse()
	debug.SetGCPercent(gcPercent)
	if err := run(cfg, *rounds, strings.Split(*names, ",")); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func run(cfg config, rounds int, names []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if cfg.rate < 1 || cfg.backlog < 1 || transactions(cfg.rate, cfg.measure) < 1 {
		return fmt.Errorf("-rate, -measure and -backlog must leave something to measure")
	}
	for _, name := range names {
		if systems[name] == nil {
			return fmt.Errorf("there is no system %q; see -help", name)
		}
	}
	steady := &table{columns: []string{"Steady load", "Commit p50, ms", "Commit p99, ms", "Event p50, ms", "Event p99, ms", "Servers, µs a change", "Client, µs a change"}}
	drains := &table{columns: []string{"Backlog", "Thousand changes/s", "Servers, µs a change", "Client, µs a change"}}
	for round := range rounds {
		for _, name := range names {
			fmt.Fprintf(os.Stderr, "round %d of %d: %s\n", round+1, rounds, name)
			if err := turn(ctx, cfg, name, steady, drains); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	fmt.Printf("%d cores, %d transactions/s of %d changes, a backlog of %d; median (least–most) of %d rounds\n\n%s\n%s",
		runtime.NumCPU(), cfg.rate, steadyWrites, cfg.backlog, rounds, steady, drains)
	return nil
}

// turn starts a system, takes each of its measurements once and removes it.
func turn(ctx context.Context, cfg config, name string, steady, drains *table) error {
	ctx, cancel := context.WithTimeout(ctx, turnTimeout+2*(cfg.warmUp+cfg.measure))
	defer cancel()
	dir, err := os.MkdirTemp("", "rangefeed-compare-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	sys, err := systems[name](ctx, cfg, dir)
	if err != nil {
		return err
	}
	defer sys.close()

	// Each live feed has a load of its own, so that the CPU is that feed's.
	feeds, err := sys.live(ctx)
	written := 0
	for i := 0; err == nil && i < len(feeds); i++ {
		n := steadyWrites * transactions(cfg.rate, cfg.warmUp+cfg.measure)
		var figures []float64
		if figures, err = measureSteady(ctx, cfg, sys, feeds[i], newChecklist(written, n)); err != nil {
			return fmt.Errorf("%s: %w", feeds[i].name, err)
		}
		steady.add(feeds[i].name, figures)
		if written += n; i+1 < len(feeds) {
			feeds, err = sys.live(ctx)
		}
	}
	if err != nil {
		return err
	}

	if feeds, err = sys.stored(ctx); err != nil {
		return err
	}
	if err := writeBacklog(ctx, sys, written, cfg.backlog); err != nil {
		return fmt.Errorf("write the backlog: %w", err)
	}
	for _, f := range feeds {
		figures, err := measureDrain(ctx, cfg, sys, f, written)
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		drains.add(f.name, figures)
	}
	return nil
}
