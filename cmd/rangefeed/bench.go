package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rangefeed/rangefeed/internal/lab/bench"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

// benchGCPercent trades memory for CPU, which the load shares with the cluster.
const benchGCPercent = 400

const stallsUsage = "take time from the local nodes of these roles, as shared machines do, in stalls of this median length, such as store,capture=3ms"

func init() { register(newBench) }

func newBench() *cobra.Command {
	scenarios := bench.Scenarios()
	var list strings.Builder
	for _, sc := range scenarios {
		fmt.Fprintf(&list, "\n  %-20s %s", sc.Name, sc.About)
	}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure checkpoint lag under load, and check the run's history",
		Long: `Bench offers open-loop freight traffic to a local cluster of its own, or to an
existing one that nothing else writes to, while consumers read the feed. It
prints figures only if every consumer got exactly what was committed.

The defaults shown are the reference load, which wants about 32 cores. A scenario
may have others, and a flag overrides both. The commands below spread a run over
many machines.

Scenarios:` + list.String(),
		Example: `  rangefeed bench --rate 2000 --stores 3 --ranges 100   # on a laptop
  rangefeed bench --scenario rack-loss --json > run.json
  rangefeed bench --captures 0                          # the stores alone
  rangefeed bench --control 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400`,
	}
	name := cmd.Flags().String("scenario", scenarios[0].Name, "`NAME` of what to do during the run")
	asJSON := jsonFlag(cmd)
	svg := cmd.Flags().String("plot", "", "also draw lag over time into this SVG `FILE`")
	cfg := scenarios[0].Config()
	benchFlags(cmd.Flags(), &cfg)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		i := slices.IndexFunc(scenarios, func(sc bench.Scenario) bool { return sc.Name == *name })
		if i < 0 {
			return usageErrorf("there is no scenario %q", *name)
		}
		// The flags that were given are set again, on top of this scenario's sizes.
		given := map[*pflag.Flag]string{}
		cmd.Flags().Visit(func(f *pflag.Flag) { given[f] = f.Value.String() })
		cfg = scenarios[i].Config()
		for f, value := range given {
			if err := f.Value.Set(value); err != nil {
				return err
			}
		}
		warnOfUnusedBenchFlags(cmd, *name, cfg)
		if err := checkBenchConfig(&cfg); err != nil {
			return err
		}
		debug.SetGCPercent(cmp.Or(cfg.GCPercent, benchGCPercent))
		report, err := bench.Run(cmd.Context(), scenarios[i], cfg, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		return printReport(cmd, report, *asJSON, *svg)
	}
	return cmd
}

const hedgeUsage = "when a consumer follows a shard on two capture nodes: late, always or never"

func benchFlags(f *pflag.FlagSet, cfg *bench.Config) {
	f.IntVar(&cfg.Rate, "rate", cfg.Rate, "commits to offer each second")
	f.BoolVar(&cfg.Scattered, "scattered", cfg.Scattered, "write to 5 to 64 ranges per transaction instead of the usual mix")
	f.BoolVar(&cfg.Reads, "reads", cfg.Reads, "have each transaction read its keys before it writes them")
	f.BoolVar(&cfg.Wide, "wide", cfg.Wide, "write 100 small values per transaction instead of the usual mix")
	f.Var((*wholeSeconds)(&cfg.Seconds), "duration", "length of the scenario's main window")
	f.IntVar(&cfg.Ranges, "ranges", cfg.Ranges, "ranges to split the keys into")
	f.IntVar(&cfg.Consumers, "consumers", cfg.Consumers, "consumers that read the whole feed")
	f.Var(&cfg.Hedge, "hedge", hedgeUsage)
	f.IntVar(&cfg.OwnCores, "own-cores", cfg.OwnCores, "keep so many cores for the generators and consumers, and the local nodes off them (default: all share all)")
	f.DurationVar(&cfg.RoundTrip, "round-trip", 0, "put a proxy before each local node, which adds so much to every round trip")
	writingFlags(f, &cfg.Writing)
	f.StringVar(&cfg.Only, "only", "", "play only these `WINDOWS` of hot-key, skewed, overload or awkward-clients, with commas between them")
	f.DurationVar(&cfg.Patience, "give-up", cfg.Patience, "how long after the end to wait for a frozen cluster, before reporting what there is")
	f.IntVar(&cfg.Hottest, "hottest", 0, "use plain Zipf keys, the hottest written so many times a second (skewed: 100)")
	f.IntVar(&cfg.Generators, "generators", cfg.Generators, "clients that share --rate (default: one for each 30,000 commits a second)")
	f.IntVar(&cfg.Peak, "peak", cfg.Peak, "overload: the commits a second that the cluster can carry")
	f.IntVar(&cfg.HotRate, "hot-rate", cfg.HotRate, "hot-key: transactions a second on the key")
	f.IntVar(&cfg.HotWriters, "hot-writers", cfg.HotWriters, "hot-key: writers that loop on the key")
	f.IntVar(&cfg.Transactions, "transactions", cfg.Transactions, "large: transactions at once")
	f.Var((*byteSize)(&cfg.LargeBytes), "size", "large: their size in all")
	f.StringVar(&cfg.Local.Binary, "binary", "", "`FILE` that runs the local cluster's nodes, such as an older build (default: this one)")
	f.Var((*addressList)(&cfg.Existing.Control), "control", "control nodes of an existing cluster to drive, which overwrites its keys; it has no twin")
	annotate(f.Lookup("control"), ignoresTwin)
	f.Var((*addressList)(&cfg.Existing.Capture), "capture", "its capture nodes (default: those that control knows)")
	f.StringVar(&cfg.Existing.Certs, "certs", "", "`DIR` with an admin's certificate, if it uses TLS")
	f.StringVar(&cfg.Local.Dir, "data", "", "empty `DIR` in which to keep the local cluster and its logs (default: a temporary one); it has no twin")
	annotate(f.Lookup("data"), ignoresTwin)
	f.IntVar(&cfg.Local.Stores, "stores", cfg.Local.Stores, "stores of the local cluster")
	f.IntVar(&cfg.Local.Racks, "racks", cfg.Local.Racks, "racks that they are in")
	f.IntVar(&cfg.Local.Zones, "zones", cfg.Local.Zones, "zones that its nodes are in")
	f.IntVar(&cfg.Local.Captures, "captures", cfg.Local.Captures, "its capture nodes; 0 also means no consumers")
	f.IntVar(&cfg.Local.Shards, "shards", 1, "shards that they divide the keys into")
	f.Var((*byteSize)(&cfg.HeldBytes), "held", "old rows to put on each of its stores before the run")
	f.Var(&cfg.Local.DecisionLog, "decision-log", "its log of decisions: auto, off, shadow or on (default: that of a new cluster)")
	f.Var(&cfg.Stalls, "stalls", stallsUsage)
	f.BoolVar(&cfg.Local.TLS, "tls", false, "run the local cluster with mutual TLS")
	f.StringVar(&cfg.PreviousBinary, "previous-binary", "", "start the local nodes with the release in this `FILE`, for rolling-upgrade")
	f.Var((*byteSize)(&cfg.CaptureMemory), "capture-memory", "their --memory, if not the default")
	f.Var((*byteSize)(&cfg.CaptureDisk), "capture-disk", "their --disk, if not the default")
}

func writingFlags(f *pflag.FlagSet, how *bench.Writing) {
	f.DurationVar(&how.Linger, "linger", how.Linger, "least time between two messages from a generator to one node")
	f.Var(&how.Commit, "commit", "sequenced or two-phase (default: as the cluster tells its writers)")
	f.BoolVar(&how.Stock, "stock", false, "write through TiKV's Go client, with its default settings")
	f.DurationVar(&how.BusyPause, "busy-retry", 0, "start a transaction over so long after a store refused it as too busy (default: 0.1 to 2 s)")
}

func checkWriting(how bench.Writing) error {
	if how.Stock && how.Commit == sequence.Sequenced {
		return usageErrorf("--stock cannot go with --commit sequenced: TiKV's client commits in two phases")
	}
	if how.BusyPause < 0 || how.Stock && how.BusyPause > 0 {
		return usageErrorf("--busy-retry cannot be negative, nor go with --stock, whose client always backs off")
	}
	return nil
}

func warnOfUnusedBenchFlags(cmd *cobra.Command, scenario string, cfg bench.Config) {
	for _, own := range [][]string{{"overload", "peak"}, {"hot-key", "hot-rate", "hot-writers"}, {"large", "transactions", "size"}} {
		if !strings.HasPrefix(scenario, own[0]) {
			warnOfUnused(cmd, "outside the "+own[0]+" scenarios", own[1:]...)
		}
	}
	ofCaptures := []string{"shards", "capture-memory", "capture-disk"}
	existing := len(cfg.Existing.Control) > 0
	if existing {
		warnOfUnused(cmd, "on the existing cluster of --control", append(ofCaptures, "binary", "data", "stores", "racks", "zones", "decision-log", "stalls", "tls")...)
	} else {
		warnOfUnused(cmd, "without --control", "capture", "certs")
	}
	if cfg.Local.Captures == 0 {
		warnOfUnused(cmd, "with --captures 0", append(ofCaptures, "consumers")...)
	} else if existing {
		warnOfUnused(cmd, "on the existing cluster of --control, unless it is 0", "captures")
	}
}

func checkBenchConfig(cfg *bench.Config) error {
	if err := checkWriting(cfg.Writing); err != nil {
		return err
	}
	kept, _ := os.ReadDir(cfg.Local.Dir) // One that is missing is made.
	kept = slices.DeleteFunc(kept, func(e os.DirEntry) bool { return e.Name() == "lost+found" })
	switch local := cfg.Local; {
	case len(kept) > 0 && len(cfg.Existing.Control) == 0:
		return usageErrorf("%s is not empty, and bench would overwrite a cluster that is kept there: give --data another directory", local.Dir)
	case cfg.Peak < 1 || cfg.HotRate < 1 || cfg.HotWriters < 1 || cfg.Transactions < 1 || cfg.LargeBytes < 1 || cfg.Patience <= 0:
		return usageErrorf("--peak, --hot-rate, --hot-writers, --transactions, --size and --give-up must be above 0")
	case cfg.HeldBytes > 0 && len(cfg.Existing.Control) > 0:
		return usageErrorf("--held fills a local cluster's stores; leave out --control")
	case cfg.Generators < 0:
		return usageErrorf("--generators cannot be negative")
	case cfg.Scattered && (cfg.Wide || cfg.Hottest > 0 || cfg.Updates):
		return usageErrorf("--scattered replaces the usual mix, so it goes with no other kind of traffic")
	case cfg.Hottest < 0 || cfg.Hottest > 0 && cfg.Wide:
		return usageErrorf("--hottest cannot be negative, nor go with --wide, which writes no key twice")
	case cfg.Rate < 1 || cfg.Ranges < 1 || cfg.Seconds < 1:
		return usageErrorf("--rate, --ranges and --duration must be above 0")
	case cfg.Consumers < 0 || local.Captures < 0 || local.Racks < 0 || local.Zones < 0:
		return usageErrorf("--consumers, --captures, --racks and --zones cannot be negative")
	case local.Stores < 3:
		return usageErrorf("--stores must be at least 3, for three replicas")
	case local.Captures == 0:
		cfg.Consumers = 0
	case local.Shards > local.Captures:
		return usageErrorf("--shards %d needs at least as many --captures", local.Shards)
	}
	return nil
}

func printReport(cmd *cobra.Command, report *result.Report, asJSON bool, svgFile string) (err error) {
	if asJSON {
		fmt.Fprint(cmd.ErrOrStderr(), "\n", report)
		err = printJSON(cmd, report)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), "\n", report)
	}
	if svgFile != "" {
		err = errors.Join(err, os.WriteFile(svgFile, []byte(report.SVG()), 0o600))
	}
	if behind := report.Check.Behind; len(behind) > 0 {
		err = errors.Join(err, fmt.Errorf("some commits were never covered by a checkpoint: %s", behind[0]))
	}
	if cut := report.Check.CutShort; len(cut) > 0 {
		err = errors.Join(err, fmt.Errorf("the history is incomplete, since the records of generators %v end early or are missing", cut))
	}
	if n := report.Check.Unfinished; n > 0 {
		err = errors.Join(err, fmt.Errorf("%d transactions never ended", n))
	}
	return err
}

// wholeSeconds is a flag such as 90s or 10m.
type wholeSeconds int

func (*wholeSeconds) Type() string     { return "DURATION" }
func (s *wholeSeconds) String() string { return (time.Duration(*s) * time.Second).String() }

func (s *wholeSeconds) Set(text string) error {
	d, err := time.ParseDuration(text)
	if err != nil || d < 0 || d%time.Second != 0 {
		return fmt.Errorf("%q is not a whole number of seconds, such as 90s or 10m", text)
	}
	*s = wholeSeconds(d / time.Second)
	return nil
}
