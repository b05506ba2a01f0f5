package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/clients"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// RestoredHistoryFile is the name, in a run's directory, of what was read from the restored cluster.
	RestoredHistoryFile = "restored.jsonl.gz"
	logName             = "verify-log"
	// The backup runs at slowRate until it is killed, so that faults strike amid it, and it has many files.
	slowRate = "32KiB"
	// The first run of the restore is killed within restoreLife.
	restoreLife = 3 * time.Second
	// restoreFaults is the longest that faults hold up the restore.
	restoreFaults = 10 * time.Second
	// maxLogLead is how far the log may end ahead of the new cluster's clocks. A restore refuses to wait for over a minute.
	maxLogLead = 30 * time.Second
)

// An operator keeps a log and takes a backup amid the load and the faults, and later restores them. It uses the real commands.
type operator struct {
	cfg      Config
	w        *clients.Workload
	original *cluster.Cluster
	dice     *rand.Rand

	backup   history.TS    // Zero if it has failed.
	backedUp chan struct{} // Closed once backup is set.
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

func (o *operator) location() string { return filepath.Join(o.original.Dir, "backups") }

// startOperator must come before the load.
func startOperator(ctx context.Context, cfg Config, w *clients.Workload, original *cluster.Cluster) *operator {
	o := &operator{cfg: cfg, w: w, original: original, dice: rand.New(rand.NewPCG(cfg.Seed, 0)), backedUp: make(chan struct{})}
	ctx, o.cancel = context.WithCancel(ctx)
	w.Spare(0)
	o.running.Go(func() {
		if err := o.keepLog(ctx); ctx.Err() == nil {
			w.Expect("the backup's log outlasts the faults", cmp.Or(err, errors.New("it has ended")))
		}
	})
	o.running.Go(func() {
		feed, err := client.New(client.Config{Addresses: cluster.Advertised(original.Captures)})
		if err == nil {
			defer feed.Close()
			err = o.backUp(ctx, feed)
		}
		w.Expect("a backup is taken amid the faults", err)
		close(o.backedUp)
		for err == nil && sleep.For(ctx, time.Second) {
			if log, err := feed.Consumer(ctx, logName); err == nil {
				w.Spare(history.TS(log.TS))
			}
		}
	})
	return o
}

func (o *operator) stop() {
	o.cancel()
	o.running.Wait()
}

func (o *operator) keepLog(ctx context.Context, flags ...string) error {
	_, err := o.original.RunVerb(ctx, append([]string{"sink", "backup", "--name", logName, "--to", o.location(), "--interval", "500ms"}, flags...)...)
	return err
}

func (o *operator) backUp(ctx context.Context, feed *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, o.cfg.Duration+o.cfg.Patience)
	defer cancel()
	for wait := o.cfg.Duration / 3; sleep.For(ctx, wait); wait = time.Second {
		if _, err := feed.Consumer(ctx, logName); err == nil { // So the log has begun before the backup.
			break
		}
	}
	began := time.Now()
	out, err := o.killAndRepeat(ctx, o.original, o.cfg.Duration/3, []string{"backup", "--json", "--to", o.location()}, "--rate", slowRate)
	if err != nil {
		return err
	}
	var taken struct {
		TS history.TS `json:",string"`
	}
	err = json.Unmarshal(out.Stdout, &taken)
	o.backup = taken.TS
	o.w.Note("backup", fmt.Sprint(taken.TS), time.Since(began))
	return err
}

// killAndRepeat kills a command at a random moment, unless it has finished by then, and runs it again. It also repeats a command that
// asks for that, and one that fails before it has logged anything, as it does if it cannot reach control then.
func (o *operator) killAndRepeat(ctx context.Context, c *cluster.Cluster, within time.Duration, args []string, flagsAtFirst ...string) (cluster.Output, error) {
	doomed, cancel := context.WithTimeout(ctx, time.Duration(o.dice.Int64N(int64(within))))
	defer cancel()
	out, err := c.RunVerb(doomed, slices.Concat(args, flagsAtFirst)...)
	for killed := doomed.Err() != nil; err != nil; killed = false {
		if passing := killed || len(out.Logged) == 0 || strings.HasSuffix(err.Error(), "run the backup again"); !passing || !sleep.For(ctx, time.Second) {
			break
		}
		out, err = c.RunVerb(ctx, args...)
	}
	return out, err
}

// restore must come after the recovery. It restores a recent time into a new cluster of another size, which suffers
// faults too, and returns what that cluster then holds. If it returns nothing, the workload has recorded why.
func (o *operator) restore(ctx context.Context, plan fault.Plan) ([]*history.History, error) {
	<-o.backedUp
	o.stop()
	if o.backup == 0 {
		return nil, nil
	}
	at := max(o.w.SomeRecentTime(), o.backup+1)
	limited, cancel := context.WithTimeout(ctx, restoreFaults+3*o.cfg.Patience)
	defer cancel()
	end, ok := o.w.AwaitTimestamp()
	if !ok || !o.w.Expect("the backup's log is resumed after a kill", o.keepLog(limited, "--until", fmt.Sprint(end))) {
		return nil, nil
	}
	rig, err := fault.NewRig(cluster.Config{Binary: o.cfg.Binary, Dir: filepath.Join(o.original.Dir, "restored"),
		Controls: o.cfg.Controls, Stores: o.cfg.Stores + 1, Captures: 1, Args: map[cluster.Role][]string{cluster.Control: restoredControl}})
	if err != nil {
		return nil, err
	}
	defer rig.Close()
	// A skewed clock may have left the original's timestamps hours ahead. The restore must still wait for the end of the log.
	shift := max(time.Until(client.Timestamp(at).Time()), time.Until(client.Timestamp(end).Time())-maxLogLead, 0)
	if err := cmp.Or(rig.ShiftClocks(shift), rig.Start()); err != nil {
		return nil, err
	}
	if err := rig.WaitReady(limited); err != nil {
		return nil, err
	}

	plan.Seed, plan.Clients = o.dice.Uint64(), nil
	plan.Kinds = slices.DeleteFunc(slices.Clone(plan.Kinds), func(kind string) bool { return kind == fault.RackLoss || kind == fault.StuckDisk })
	stormy, calm := context.WithTimeout(limited, restoreFaults)
	injected, began := make(chan error), time.Now()
	go func() { injected <- rig.Inject(stormy, plan) }()
	sleep.For(stormy, restoreFaults/4) // The first fault takes a while to come, and the restore is short.
	_, failure := o.killAndRepeat(limited, rig.Cluster, restoreLife, []string{"restore", "--from", o.location(), "--at", fmt.Sprint(at)})
	calm()
	if err := <-injected; err != nil || !o.w.Expect("the backup and its log are restored amid faults", failure) {
		return nil, err
	}
	plan.Injected("restore", fmt.Sprintf("the backup at %d and its log up to %d", o.backup, at), time.Since(began))
	defer func() { o.w.Expect(history.NoExit, rig.Crashed()) }()
	h, err := clients.Inspect(ctx, clients.Config{
		Control: cluster.Advertised(rig.Controls), Capture: cluster.Advertised(rig.Captures), Process: "restored", Seed: o.cfg.Seed, Patience: o.cfg.Patience,
	}, o.backup, at)
	o.w.Await("the restore declares the loss of the rest of the log", func(ctx context.Context) error {
		return checkLoss(ctx, rig.Cluster, client.Timestamp(at), client.Timestamp(end))
	})
	return []*history.History{h}, err
}

// checkLoss requires that a cluster has declared a loss which covers all above from, up to until.
func checkLoss(ctx context.Context, c *cluster.Cluster, from, until client.Timestamp) error {
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	if err != nil {
		return err
	}
	defer admin.Close()
	status, err := admin.Status(ctx)
	if err == nil && !slices.ContainsFunc(status.Losses, func(l client.Loss) bool { return l.From <= from && l.Until >= until }) {
		return fmt.Errorf("the commits from %s to %s are given up, and the losses are %v", from, until, status.Losses)
	}
	return err
}

// restoredControl also splits the ranges while they are filled. No skewed clock may take its horizon past the backup.
var restoredControl = slices.Concat(hastyControl, []string{"--max-range-size", "1MiB", "--gc-ttl", "24h"})
