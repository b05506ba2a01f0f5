package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/lab/clients"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/verify"
)

func init() {
	register(newVerify)
	registerUnder("verify", newVerifyRecord)
	registerUnder("verify", newVerifyCheck)
}

const bulkUsage = "further transactions to offer per second, which seldom conflict and spread unevenly over 300 ranges"

const hostileUsage = "the hostile writers to play"

// checkNames refuses a flag that names anything but what is known.
func checkNames(flag string, names, known []string) error {
	for _, name := range names {
		if !slices.Contains(known, name) {
			return usageErrorf("--%s: %q is not one of %s", flag, name, strings.Join(known, ", "))
		}
	}
	return nil
}

func newVerify() *cobra.Command {
	cfg := verify.Defaults()
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check every promise on a local cluster under load and faults",
		Long: `Verify starts a cluster of real processes, and runs every kind of client against
it while injecting faults. Then it heals the cluster, and checks what the clients
saw against each promise. A failure keeps the history and the logs, and prints
the command that repeats the run. It needs Linux, but not root.`,
		Example: `  rangefeed verify                                # a minute, with a new seed
  rangefeed verify --seed 7 --faults kill,reshape # only these
  rangefeed verify --bulk 5000                    # under heavy load
  rangefeed verify --restore                      # with a backup and a restore
  rangefeed verify --soak --duration 30m          # resources must end level too`,
	}
	f := cmd.Flags()
	f.Uint64Var(&cfg.Seed, "seed", 0, "chooses the faults and the clients' actions (default: a random one)")
	f.DurationVar(&cfg.Duration, "duration", cfg.Duration, "how long the load and the faults go on")
	f.DurationVar(&cfg.Patience, "patience", cfg.Patience, "how long each step of recovery may take")
	f.IntVar(&cfg.Rate, "rate", cfg.Rate, "ordinary transactions to offer per second, beside the odd ones")
	f.StringSliceVar(&cfg.Faults, "faults", cfg.Faults, "the faults to inject; stuck-disk, rack-loss and zone-loss only if they are named")
	f.IntVar(&cfg.Bulk, "bulk", 0, bulkUsage)
	f.StringSliceVar(&cfg.Hostile, "hostile", cfg.Hostile, hostileUsage)
	f.BoolVar(&cfg.Trial, "trial", cfg.Trial, "then test how long those can hold the checkpoint, and that the cluster returns to calm")
	f.IntVar(&cfg.Overlap, "overlap", cfg.Overlap, "how many faults may be in force at once")
	f.IntVar(&cfg.Controls, "controls", cfg.Controls, "number of control nodes: 1 or 3")
	f.IntVar(&cfg.Stores, "stores", cfg.Stores, "number of stores")
	f.IntVar(&cfg.Racks, "racks", 0, "number of racks among the stores (default: each is a rack of its own)")
	f.IntVar(&cfg.Zones, "zones", 0, "number of zones among the nodes (default: none)")
	f.IntVar(&cfg.Captures, "captures", cfg.Captures, "number of capture nodes; with 0, the bank tests the store alone")
	f.IntVar(&cfg.Shards, "shards", cfg.Shards, "number of shards among the capture nodes")
	f.Var(&cfg.Stalls, "stalls", stallsUsage)
	f.StringVar(&cfg.DecisionLog, "decision-log", "", "`MODE` of the log of decisions: off, shadow, on, or switching among those (default: that of a new cluster)")
	f.BoolVar(&cfg.Soak, "soak", false, "also check that memory, disk, goroutines and file descriptors end level")
	f.StringVar(&cfg.PreviousBinary, "previous-binary", "", "begin with the release in this `FILE`, and upgrade, roll back and upgrade again under the load")
	f.BoolVar(&cfg.Restore, "restore", false, "also keep a log and take a backup amid the faults, restore them into a second cluster, and check that")
	f.StringVar(&cfg.Dir, "dir", "", "empty `DIR` for the nodes' data, logs and the history (default: a temporary one)")
	f.BoolVar(&cfg.Keep, "keep", false, "keep that directory after a pass too")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cmp.Or(checkNames("faults", cfg.Faults, verify.Faults()), checkNames("hostile", cfg.Hostile, clients.HostileWriters())); err != nil {
			return err
		}
		if err := checkNames("decision-log", strings.Fields(cfg.DecisionLog), verify.DecisionLogModes()); err != nil {
			return err
		}
		if cfg.Captures == 0 {
			warnOfUnused(cmd, "with --captures 0", "shards")
		}
		if cfg.Duration < time.Second || cfg.Patience <= 0 || cfg.Rate < 1 || cfg.Overlap < 1 || cfg.Shards < 1 || cfg.Bulk < 0 {
			return usageErrorf("--duration must be at least 1s, --bulk at least zero, and --patience, --rate, --overlap and --shards above zero")
		}
		if cfg.Controls != 1 && cfg.Controls != 3 || cfg.Stores < 3 || cfg.Captures != 0 && cfg.Captures < cfg.Shards {
			return usageErrorf("a cluster needs --controls of 1 or 3, --stores of at least 3, and --captures of 0 or at least --shards")
		}
		if cfg.Racks < 0 || slices.Contains(cfg.Faults, fault.RackLoss) && (cfg.Racks < 3 || cfg.Stores < 2*cfg.Racks || cfg.Captures == 0) {
			return usageErrorf("--racks must be at least zero, and rack-loss needs at least 3, with two stores in each and a capture node")
		}
		if cfg.Zones < 0 || slices.Contains(cfg.Faults, fault.ZoneLoss) && (cfg.Zones < 3 || cfg.Stores < cfg.Zones || cfg.Controls < 3 || cfg.Captures < 2*cfg.Shards || cfg.Soak) {
			return usageErrorf("--zones must be at least zero, and zone-loss needs at least 3, with a store in each, three control nodes, two capture nodes for each shard, and no --soak")
		}
		if cfg.Zones > 0 && slices.Contains(cfg.Faults, fault.RackLoss) {
			return usageErrorf("rack-loss waits for the rack's replicas to be replaced, which control may not do among --zones: leave out one of the two")
		}
		if cfg.PreviousBinary != "" && (cfg.Controls < 3 || cfg.Captures != 0 && cfg.Captures < 2*cfg.Shards || cfg.Soak) {
			return usageErrorf("--previous-binary restarts every node with a permit, so it needs three control nodes, two capture nodes for each shard, and no --soak")
		}
		if cfg.Restore && (cfg.Captures == 0 || cfg.PreviousBinary != "") {
			return usageErrorf("--restore needs a capture node for the log, and no --previous-binary")
		}
		if !f.Changed("seed") {
			cfg.Seed = uint64(rand.Uint32())
		}
		cfg.Progress = cmd.ErrOrStderr()
		fmt.Fprintln(cfg.Progress, cfg.Command())
		verdict, err := verify.Run(cmd.Context(), cfg)
		if err != nil {
			return err
		}
		return printVerdict(cmd, verdict, *asJSON)
	}
	return cmd
}

var processName = regexp.MustCompile(`^[a-zA-Z0-9-]{1,20}$`)

func newVerifyRecord() *cobra.Command {
	var cfg clients.Config
	cmd := &cobra.Command{
		Use:   "record",
		Short: "Run verify's clients against an existing cluster, and save their history",
		Long: `Record runs verify's clients against a cluster whose faults you inject yourself.
Run it on any number of machines, each with its own --name, and give all of their
files to "verify check". Their clocks need not agree.

Every key under --prefix must be written by those recorders alone, so use a new
cluster or a new prefix. The faults must heal within --patience of the end.`,
		Example: `  rangefeed verify record --name a --duration 2m --out a.jsonl.gz
  rangefeed verify check a.jsonl.gz`,
	}
	f := cmd.Flags()
	control, capture := controlFlag(cmd), captureFlag(cmd)
	out := f.String("out", "", "`FILE` to save the history in (required)")
	duration := f.Duration("duration", time.Minute, "how long the load goes on")
	f.StringVar(&cfg.Process, "name", "a", "this recorder's name, unique in the run")
	f.StringVar(&cfg.Prefix, "prefix", "", "write and read only keys that begin so")
	f.Uint64Var(&cfg.Seed, "seed", 0, "chooses the clients' actions (default: a random one)")
	f.IntVar(&cfg.Rate, "rate", verify.Defaults().Rate, "ordinary transactions to offer per second, beside the odd ones")
	f.IntVar(&cfg.Bulk, "bulk", 0, bulkUsage)
	f.DurationVar(&cfg.Patience, "patience", 2*time.Minute, "how long each step of recovery may take")
	f.DurationVar(&cfg.Retention, "gc-ttl", 0, "the cluster's retention, to check the horizon against")
	f.StringSliceVar(&cfg.Hostile, "hostile", verify.Defaults().Hostile, hostileUsage)
	f.BoolVar(&cfg.Reshape, "reshape", true, "split, merge, move and transfer ranges")
	f.BoolVar(&cfg.Collect, "collect", false, "force garbage collection, which destroys the whole cluster's history; only for a lone recorder")
	require(cmd, "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := checkNames("hostile", cfg.Hostile, clients.HostileWriters()); err != nil {
			return err
		}
		if !processName.MatchString(cfg.Process) || cfg.Rate < 1 || cfg.Bulk < 0 {
			return usageErrorf("--name must be 1 to 20 letters, digits and hyphens, --bulk at least zero, and --rate above zero")
		}
		if cfg.Control, cfg.Capture = *control, *capture; !f.Changed("seed") {
			cfg.Seed = uint64(rand.Uint32())
		}
		h, err := verify.Record(cmd.Context(), cfg, *duration)
		if h == nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "recorded %d transactions and %d connections\n", len(h.Txns), len(h.Conns))
		return errors.Join(err, h.Save(*out))
	}
	return cmd
}

func newVerifyCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "check FILE...",
		Short:   "Check the saved histories of one run against every promise",
		Example: `  rangefeed verify check a.jsonl.gz b.jsonl.gz`,
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		histories := make([]*history.History, len(paths))
		var loaders errgroup.Group
		for i, path := range paths {
			loaders.Go(func() (err error) {
				histories[i], err = history.Load(path)
				return err
			})
		}
		if err := loaders.Wait(); err != nil {
			return err
		}
		return printVerdict(cmd, verify.Judge(histories...), *asJSON)
	}
	return cmd
}

func printVerdict(cmd *cobra.Command, v verify.Verdict, asJSON bool) (err error) {
	if asJSON {
		err = printJSON(cmd, v)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), v)
	}
	if v.Err() != nil {
		return errors.New("the run did not pass")
	}
	return err
}
