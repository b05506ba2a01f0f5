// Package verify runs a cluster of real processes under load and seeded faults,
// heals it, and checks what its clients saw against every promise.
//
// It only ties the stages together: package fault does the harm, package clients plays
// the clients, history keeps their record, and check judges it.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/check"
	"github.com/rangefeed/rangefeed/internal/lab/clients"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/setback"
)

const (
	// reshape is the name in Config.Faults for splits, merges, moves and transfers.
	reshape = "reshape"
	// SetBack is the name for restoring a whole cluster from older disks. It follows
	// the rest of the run, on clusters of its own.
	SetBack = "set-back"
	// trialFaults is long enough for one or two faults after another.
	trialFaults = 5 * time.Second
	// HistoryFile is the history's name in a run's directory.
	HistoryFile = "history.jsonl.gz"
)

// hastyControl makes placement act within a run: it replaces a store that is
// about to return, and splits and merges of its own accord.
var hastyControl = []string{"--repair-after", "3s", "--merge-after", "5s"}

// Capture's budgets are small enough for a run to reach them. The last node's
// make it spill, and serve from the stores. Only half of a node's disk is for
// changes that wait, so the trial needs more for the largest transactions to fit.
var (
	usualCapture = []string{"--disk", "128MiB"}
	smallCapture = []string{"--memory", "64MiB", "--disk", "8MiB"}
	trialCapture = []string{"--disk", "512MiB"}
)

// Config describes a run. Defaults gives a good one.
type Config struct {
	Seed     uint64
	Duration time.Duration // Of the load and the faults.
	Patience time.Duration // For each step of the recovery.
	Rate     int           // Ordinary transactions offered per second.
	Bulk     int           // Transactions that seldom conflict, offered per second beside those.
	Faults   []string      // From Faults.
	Hostile  []string      // From clients.HostileWriters. They write during the faults, and in the trial.
	// Trial adds a second part to the run, which tests how long writers can hold
	// the checkpoint, and that the cluster returns to calm.
	Trial    bool
	Overlap  int // How many faults may be in force at once.
	Controls int // 1 or 3.
	Stores   int
	Racks    int // With none, each store is a rack of its own.
	Zones    int // With none, no node has a zone.
	Captures int // With none, only the store is tested, by the bank and the registers.
	Shards   int
	// Soak also demands that every node's use of memory, disk, goroutines and
	// file descriptors ends level.
	Soak bool
	// With a PreviousBinary, the cluster begins with that, and is upgraded, rolled back and upgraded again under the load.
	PreviousBinary string
	// Restore also keeps a log and takes a backup amid the faults, restores them into a second cluster, and checks that one too.
	// It is off by default since forced collections must then spare the log, which makes them milder. Turn it on
	// after a change to backups, snapshots or the engine. See journal/restore-by-ingestion.md.
	Restore bool
	// DecisionLog is one of DecisionLogModes. If it is empty, the clusters keep their default.
	DecisionLog string
	// Stalls go on beside the faults.
	Stalls cluster.Stalls

	Binary   string    // Default: the running one.
	Dir      string    // Default: a temporary one. It must be empty.
	Keep     bool      // Keep the directory after a pass too.
	Progress io.Writer // Hears of each fault.

	// crampedTrial leaves the capture nodes their small budgets in the trial.
	crampedTrial bool
}

// Faults lists what Config.Faults may name.
func Faults() []string { return append(fault.Kinds(), reshape, clients.Collection, SetBack) }

// Defaults returns a run of one minute with every fault but the stuck disk, which
// asks more of the kernel and changes the timing of every sync, and the loss of a
// rack or a zone, which need more stores.
func Defaults() Config {
	faults := slices.DeleteFunc(Faults(), func(name string) bool { return name == fault.StuckDisk || isWide(name) })
	return Config{Seed: 1, Duration: time.Minute, Patience: time.Minute, Rate: 200, Faults: faults, Overlap: 2,
		Hostile: clients.HostileWriters(), Trial: true,
		Controls: 3, Stores: 5, Captures: 2, Shards: 1, Progress: io.Discard}
}

func isWide(kind string) bool { return kind == fault.RackLoss || kind == fault.ZoneLoss }

// Command returns the command line that repeats the run.
func (c Config) Command() string {
	line := fmt.Sprintf("rangefeed verify --seed %d --duration %s", c.Seed, c.Duration)
	flag := func(name string, value, usual any) {
		if value != usual {
			line += fmt.Sprintf(" --%s=%v", name, value)
		}
	}
	d := Defaults()
	flag("patience", c.Patience, d.Patience)
	flag("rate", c.Rate, d.Rate)
	flag("bulk", c.Bulk, d.Bulk)
	flag("faults", strings.Join(c.Faults, ","), strings.Join(d.Faults, ","))
	flag("hostile", strings.Join(c.Hostile, ","), strings.Join(d.Hostile, ","))
	flag("trial", c.Trial, d.Trial)
	flag("overlap", c.Overlap, d.Overlap)
	flag("controls", c.Controls, d.Controls)
	flag("stores", c.Stores, d.Stores)
	flag("racks", c.Racks, d.Racks)
	flag("zones", c.Zones, d.Zones)
	flag("captures", c.Captures, d.Captures)
	flag("shards", c.Shards, d.Shards)
	flag("soak", c.Soak, d.Soak)
	flag("previous-binary", c.PreviousBinary, d.PreviousBinary)
	flag("decision-log", c.DecisionLog, d.DecisionLog)
	flag("stalls", c.Stalls.String(), "")
	flag("restore", c.Restore, d.Restore)
	return line
}

// Run makes one run. An error means that it could not be made; what it found is
// in the Verdict. Unless it passes, its directory stays, with logs and history.
func Run(ctx context.Context, cfg Config) (Verdict, error) {
	dir, err := emptyDir(cfg.Dir)
	if err != nil {
		return Verdict{}, err
	}
	histories, usage, err := record(ctx, cfg, dir)
	if err == nil && cfg.Captures > 0 && slices.Contains(cfg.Faults, SetBack) {
		err = setBack(ctx, cfg, dir, histories[0])
	}
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return Verdict{}, fmt.Errorf("%w; the nodes' logs are in %s", err, dir)
	}
	v := Judge(histories...)
	v.Usage, v.Repeat = usage, cfg.Command()
	if v.Err() == nil && !cfg.Keep {
		return v, os.RemoveAll(dir)
	}
	v.Kept = dir
	for i, name := range []string{HistoryFile, RestoredHistoryFile}[:len(histories)] {
		err = errors.Join(err, histories[i].Save(filepath.Join(dir, name)))
	}
	return v, err
}

func emptyDir(dir string) (string, error) {
	if dir == "" {
		return os.MkdirTemp("", "rangefeed-verify-")
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return "", fmt.Errorf("%s is not empty, and a run that passes removes its directory: choose another", dir)
	}
	return dir, nil
}

// beginStorm returns a context for the load and the faults. It lasts for cfg.Duration, and then until a rack or a zone has been lost, if one
// is to be. That fault first waits for every range to be on three racks, which on a crowded machine can take the whole run.
func beginStorm(ctx context.Context, cfg Config) (stormy context.Context, calm context.CancelFunc, noteFault func(kind string)) {
	if !slices.ContainsFunc(cfg.Faults, isWide) {
		stormy, calm = context.WithTimeout(ctx, cfg.Duration)
		return stormy, calm, func(string) {}
	}
	end := time.Now().Add(cfg.Duration)
	stormy, calm = context.WithDeadline(ctx, end.Add(cfg.Patience))
	return stormy, calm, func(kind string) {
		if isWide(kind) {
			time.AfterFunc(time.Until(end), calm)
		}
	}
}

// record returns the history of the cluster, and then that of the restored one, if there is one.
func record(ctx context.Context, cfg Config, dir string) ([]*history.History, []Usage, error) {
	rig, err := startRig(ctx, cfg, dir)
	if err != nil {
		return nil, nil, err
	}
	defer rig.Close()
	w, err := clients.Open(ctx, clients.Config{
		Control: cluster.Advertised(rig.Controls), Capture: cluster.Advertised(rig.Captures), Process: "verify",
		Seed: cfg.Seed, Rate: cfg.Rate, Bulk: cfg.Bulk, Retention: cfg.retention(), Patience: cfg.Patience, BankOnly: cfg.Captures == 0,
		Reshape: slices.Contains(cfg.Faults, reshape), Collect: slices.Contains(cfg.Faults, clients.Collection), Hostile: cfg.Hostile,
		Lulls: cfg.keepsLog(),
	})
	if err != nil {
		return nil, nil, errors.Join(err, rig.Crashed())
	}
	var backups *operator
	if cfg.Restore {
		backups = startOperator(ctx, cfg, w, rig.Cluster)
	}
	var restored []*history.History
	stormy, calm, noteFault := beginStorm(ctx, cfg)
	defer calm()
	loaded, endLoad := context.WithCancel(ctx)
	defer endLoad()
	loadEnded := w.Load(loaded)
	var usage []Usage
	var soak sync.WaitGroup
	if cfg.Soak {
		soak.Go(func() { usage = watchUsage(stormy, rig.Nodes(), cfg.Duration) })
	}
	soak.Go(func() { switchDecisionLog(loaded, cfg, w, rig) })
	soak.Go(func() { watchJoin(loaded, cfg, w, rig.Captures) })
	soak.Go(func() { rig.Stall(stormy, cfg.Stalls, cfg.Seed) })
	plan := fault.Plan{Seed: cfg.Seed, Kinds: cfg.Faults, Overlap: cfg.Overlap, Spare: cfg.Soak, Clients: w,
		Exited: func(err error) { w.Expect(history.NoExit, err) },
		Injected: func(kind, detail string, lasted time.Duration) {
			w.Note(kind, detail, lasted)
			noteFault(kind)
			fmt.Fprintf(cfg.Progress, "%s %7.1fs  %s: %s, for %.1fs\n",
				time.Now().Add(-lasted).Format("15:04:05.000"), (w.Now() - lasted).Seconds(), kind, detail, lasted.Seconds())
		}}
	go func() {
		upgrade(ctx, cfg, w, rig, plan)
		<-stormy.Done()
		endLoad()
	}()
	err = rig.Inject(stormy, plan)
	calm()
	<-loadEnded
	soak.Wait()
	if err == nil {
		fmt.Fprintf(cfg.Progress, "%s %7.1fs  healed\n", time.Now().Format("15:04:05.000"), w.Now().Seconds())
		recovered := w.Recover()
		if recovered && cfg.Restore {
			restored, err = backups.restore(ctx, plan)
		}
		if recovered && err == nil && cfg.Trial && cfg.Captures > 0 {
			err = trial(ctx, cfg, dir, w, rig, plan)
			recovered = err == nil && w.Recover()
		}
		if !recovered {
			rig.Describe(ctx)
		}
		w.Expect(history.NoExit, rig.Crashed())
		for _, u := range usage {
			w.Expect("resources are level", u.err())
		}
	}
	if cfg.Restore {
		backups.stop()
	}
	w.Close()
	if !slices.ContainsFunc(w.History().Faults, func(f history.Fault) bool { return f.Kind == fault.ClockSkew }) {
		w.TrustClocks()
	}
	return append([]*history.History{w.History()}, restored...), usage, err
}

// trial comes after the recovery, because that must do without the help of any
// writer, while a return to calm must happen under load.
func trial(ctx context.Context, cfg Config, dir string, w *clients.Workload, rig *fault.Rig, plan fault.Plan) (err error) {
	say := func(what string) {
		fmt.Fprintf(cfg.Progress, "%s %7.1fs  %s\n", time.Now().Format("15:04:05.000"), w.Now().Seconds(), what)
	}
	// A reader that a node has to serve from the stores is slow by design.
	if !cfg.crampedTrial {
		for _, n := range rig.Captures {
			n.Args = trialCapture
			if err := n.Restart(); err != nil {
				return err
			}
		}
	}
	watching, stop := context.WithCancel(ctx)
	watched := make(chan error)
	go func() { watched <- watchStrain(watching, w.Recorder, dir, rig.Nodes()) }()
	defer func() {
		stop()
		err = errors.Join(err, <-watched)
	}()
	t, err := w.BeginTrial(check.CalmPulses, check.Calm)
	if err != nil {
		return err
	}
	defer t.End()
	say("hostile writers, and no fault")
	cores := readCores()
	t.FillStores()
	t.Besiege()
	say(cores.stolenSince())
	for _, n := range rig.Captures { // The verdict says only for how long.
		for line := range strings.Lines(n.LogTail()) {
			if strings.Contains(line, "the checkpoint is behind") {
				say(n.Name + ": " + strings.TrimSpace(line))
			}
		}
	}
	if !t.AwaitCalm("the hostile writers had stopped") {
		return nil
	}
	say("faults, under hot keys")
	stormy, cancel := context.WithTimeout(ctx, trialFaults)
	defer cancel()
	plan.Seed = ^plan.Seed // Or these would be the run's first faults again.
	if err := rig.Inject(stormy, plan); err != nil {
		return err
	}
	say("healed")
	t.AwaitCalm("the faults had healed")
	return nil
}

// setBack restores a cluster once in each way, and adds the outcomes to h.
func setBack(ctx context.Context, cfg Config, dir string, h *history.History) error {
	for _, way := range setback.Copies() {
		layout := cluster.Config{Binary: cfg.Binary, Dir: filepath.Join(dir, SetBack+"-"+string(way)),
			Controls: cfg.Controls, Stores: cfg.Stores, Captures: cfg.Captures, Shards: cfg.Shards, DecisionLog: cfg.firstLogMode()}
		detail, positions, err := setback.Run(ctx, setback.Config{Cluster: layout, Copy: way, Seed: cfg.Seed, Patience: cfg.Patience})
		if err != nil {
			return fmt.Errorf("set a cluster back to %s copies: %w", way, err)
		}
		refused := 0
		for _, p := range positions {
			if p.Answer == history.Diverged {
				refused++
			}
		}
		h.Faults, h.Positions = append(h.Faults, history.Fault{Kind: SetBack, Detail: detail}), append(h.Positions, positions...)
		fmt.Fprintf(cfg.Progress, "%s %8s  %s: %s; %d of %d positions refused\n", time.Now().Format("15:04:05.000"), "", SetBack, detail, refused, len(positions))
	}
	return nil
}

// retention is short, so that the horizon moves by itself during a run, unless
// there is no consumer to hold the commit records that settle unknown outcomes.
func (c Config) retention() time.Duration {
	if c.Captures == 0 {
		return 24 * time.Hour
	}
	return 15 * time.Second
}

func startRig(ctx context.Context, cfg Config, dir string) (*fault.Rig, error) {
	rig, err := fault.NewRig(cluster.Config{Binary: cfg.Binary, Dir: dir,
		Controls: cfg.Controls, Stores: cfg.Stores, Racks: cfg.Racks, Zones: cfg.Zones, Captures: cfg.Captures, Shards: cfg.Shards, DecisionLog: cfg.firstLogMode(),
		Customize: func(n *cluster.Node) {
			n.Binary, n.Env = cfg.PreviousBinary, []string{"RANGEFEED_LOG_LEVEL=debug"}
			switch {
			case n.Role == cluster.Control:
				n.Args = append([]string{"--gc-ttl", cfg.retention().String(), "--max-range-size", "8MiB"}, hastyControl...)
			case n.Role == cluster.Capture && n.Index == cfg.Captures-1:
				n.Args = smallCapture
			case n.Role == cluster.Capture:
				n.Args = usualCapture
			}
		}})
	if err != nil {
		return nil, err
	}
	if slices.Contains(cfg.Faults, fault.StuckDisk) {
		rig.InstallGates()
	}
	ctx, cancel := context.WithTimeout(ctx, cfg.Patience)
	defer cancel()
	if err = rig.Start(); err == nil {
		err = rig.WaitReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the cluster: %w", err), rig.Close())
	}
	return rig, nil
}

// Record plays the clients for a while against a cluster whose faults, if any,
// are someone else's doing. Those must heal within the workload's patience of the end.
func Record(ctx context.Context, cfg clients.Config, duration time.Duration) (*history.History, error) {
	w, err := clients.Open(ctx, cfg)
	if err != nil {
		return nil, err
	}
	busy, stop := context.WithTimeout(ctx, duration)
	defer stop()
	<-w.Load(busy)
	w.Recover()
	err = w.Release(ctx)
	w.Close()
	return w.History(), err
}
