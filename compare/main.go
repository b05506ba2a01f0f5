// Command compare measures Rangefeed beside what a user would otherwise pick:
// a sharded MongoDB's change stream, etcd's watch, PostgreSQL's logical
// replication and a Kafka consumer.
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
	bin, jars, mongoBin string
	rate, lowRate       int
	mongoNudge          time.Duration
	warmUp              time.Duration
	measure             time.Duration
	backlog             int
	drainFor            time.Duration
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
	"rangefeed": startRangefeed, "mongo": startMongo, "etcd": startEtcd, "postgres": startPostgres, "kafka": startKafka,
}

func main() {
	var cfg config
	flag.StringVar(&cfg.bin, "bin", "bin", "directory with the rangefeed and etcd binaries")
	flag.StringVar(&cfg.jars, "jars", ".cache/integration/kafka", "directory with Kafka's jars")
	flag.StringVar(&cfg.mongoBin, "mongo-bin", "", "directory with mongod and mongos (default: look in PATH)")
	flag.DurationVar(&cfg.mongoNudge, "mongo-nudge", 2*time.Millisecond, "time between the notes that keep MongoDB's idle shards from delaying its stream")
	flag.IntVar(&cfg.lowRate, "low-rate", 30, "transactions offered a second in the light load")
	flag.IntVar(&cfg.rate, "rate", 5000, "transactions offered a second in the heavy load, which MongoDB is spared")
	flag.DurationVar(&cfg.warmUp, "warm-up", time.Second, "steady load that is checked but not measured")
	flag.DurationVar(&cfg.measure, "measure", 10*time.Second, "steady load that is measured")
	flag.IntVar(&cfg.backlog, "backlog", 500_000, "changes in the backlog")
	flag.DurationVar(&cfg.drainFor, "drain-for", 2*time.Second, "how long to keep reading the backlog again")
	rounds := flag.Int("rounds", 3, "turns for each system")
	names := flag.String("systems", "rangefeed,mongo,etcd,postgres,kafka", "the systems, in the order of their turns")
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
	if least := min(cfg.rate, cfg.lowRate); least < 1 || cfg.backlog < 1 || transactions(least, cfg.measure) < 1 {
		return fmt.Errorf("-rate, -low-rate, -measure and -backlog must leave something to measure")
	}
	if cfg.mongoNudge < 2*time.Millisecond {
		return fmt.Errorf("-mongo-nudge must be at least 2ms, since the stream polls twice as often and in whole milliseconds")
	}
	for _, name := range names {
		if systems[name] == nil {
			return fmt.Errorf("there is no system %q; see -help", name)
		}
	}
	var steady []*table
	for _, rate := range []int{cfg.lowRate, cfg.rate} {
		steady = append(steady, &table{columns: []string{fmt.Sprint(rate, " transactions/s"), "Commit p50, ms", "Commit p99, ms", "Event p50, ms", "Event p99, ms", "Servers, µs a change", "Client, µs a change"}})
	}
	drains := &table{columns: []string{"Backlog", "Thousand changes/s", "Servers, µs a change", "Client, µs a change"}}
	for round := range rounds {
		for _, name := range names {
			fmt.Fprintf(os.Stderr, "round %d of %d: %s\n", round+1, rounds, name)
			if err := turn(ctx, cfg, name, steady, drains); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	fmt.Printf("%d cores, transactions of %d changes, a backlog of %d; median (least–most) of %d rounds\n\n%s\n%s\n%s",
		runtime.NumCPU(), steadyWrites, cfg.backlog, rounds, steady[0], steady[1], drains)
	return nil
}

// turn starts a system, takes each of its measurements once and removes it.
func turn(ctx context.Context, cfg config, name string, steady []*table, drains *table) error {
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

	rates := []int{cfg.lowRate, cfg.rate}
	if name == "mongo" { // It carries only a few hundred transactions a second across shards.
		rates = rates[:1]
	}
	written := 0
	for i, rate := range rates {
		// Each live feed has a load of its own, so that the CPU is that feed's.
		for way := 0; ; way++ {
			feeds, err := sys.live(ctx)
			if err != nil {
				return err
			}
			if way == len(feeds) {
				break
			}
			n := steadyWrites * transactions(rate, cfg.warmUp+cfg.measure)
			figures, err := measureSteady(ctx, cfg, rate, sys, feeds[way], newChecklist(written, n))
			if err != nil {
				return fmt.Errorf("%s at %d a second: %w", feeds[way].name, rate, err)
			}
			steady[i].add(feeds[way].name, figures)
			written += n
		}
	}

	feeds, err := sys.stored(ctx)
	if err != nil {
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
