package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/faultseam"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	heldPerMemory = 5
	slowRead      = 750 * time.Microsecond
	// minStoreMemory is the least --memory that a store takes.
	minStoreMemory = 512 << 20
	trimInterval   = 250 * time.Millisecond
	// A version takes at least versionBytes besides its key and value.
	versionBytes = 17
	maxSweepTime = 2 * time.Minute
	// While collecting, the horizon is raised every few seconds, to so far behind the checkpoint.
	agedRetention, collectInterval = 20 * time.Second, 2 * time.Second

	// restoreWindow is the load whose log is restored after the run.
	restoreWindow = "restore"

	factMemory     = "a store's MiB, page cache included:"
	factReplay     = "the replay with previous values:"
	factPartitions = "the snapshot in four partitions:"
	factRebuild    = "the rebuild:"
)

// The snapshot and the replay come before the horizon is raised.
var agedActs = []act{
	{result.WarmUp, 15, nothing}, {before.window, 20, nothing},
	{"previous", 20, nothing}, {"replay", 20, (*stage).replayAged},
	{"snapshot", 20, agedSnapshots(factSnapshot, 1)}, {"partitions", 20, agedSnapshots(factPartitions, 4)},
	{"collecting", mainWindow, (*stage).collect}, {"rebuild", 60, (*stage).rebuildStore},
	{"backup", 20, agedBackup(factBackup, "backing up")}, {restoreWindow, mainWindow, agedBackup(factFastBackup, "with no limit", "--rate", "100GB")},
}

// Four stores have 512 MiB each. Three replicas of 12 ranges of 300 MB come to five times that.
func agedStores(c *Config) {
	c.Rate, c.Ranges, c.Consumers, c.Seconds = 2500, 12, 2, 40
	c.Local.Stores, c.Local.Racks, c.Local.Captures, c.Local.Controls = 4, 0, 1, 1
	c.HeldBytes, c.CaptureDisk = heldPerMemory*512<<20, 256<<20
}

func agedScenario(name, about string, readDelay time.Duration) Scenario {
	return Scenario{
		Name: name, About: about, NeedsOwnCluster: true, resize: agedStores, aged: true, readDelay: readDelay,
		setUp: addPreviousReader, acts: agedActs, afterwards: (*stage).finishAged, separable: true, summarize: summarizeAged,
	}
}

func (st *stage) finishAged(ctx context.Context) error {
	if err := st.checkReads(ctx); err != nil || !slices.ContainsFunc(st.windows, func(w result.Window) bool { return w.Name == restoreWindow }) {
		return err
	}
	return st.restoreAged(ctx)
}

// agedRows returns the rows that make each store hold cfg.HeldBytes, in whole commits.
func agedRows(cfg Config) workload.OldRows {
	return workload.OldRows{Ranges: cfg.Ranges, PerRange: (oldCommits(cfg)/cfg.Ranges + 1) * rowsPerCommit}
}

func (st *stage) faultFile() string { return filepath.Join(st.cluster.Dir, "faults") }

// ageStores prepares stores that have not started. Each process gets half of its store's memory,
// or the least that it takes. The page cache gets what it leaves.
func (st *stage) ageStores(c *cluster.Cluster) {
	for _, n := range c.Stores {
		n.Env = append(n.Env, faultseam.Env+"="+st.faultFile())
		n.Args = append(slices.Clip(n.Args), "--memory", strconv.FormatInt(max(st.cfg.HeldBytes/heldPerMemory/2, minStoreMemory), 10))
	}
}

func addPreviousReader(st *stage) error {
	if st.cfg.Wide || st.cfg.Scattered || st.cfg.Hottest > 0 {
		return errors.New("this scenario has its own keys: leave out --wide and --hottest")
	}
	for _, w := range st.windows {
		if w.Name == "previous" {
			st.consumers = append(st.consumers, Consumer{Name: w.Name, Previous: w, Apart: true})
		}
	}
	return needOldRows(st)
}

// keepAged slows the stores' reads, and limits their memory until the planned end.
func (st *stage) keepAged(ctx context.Context, readDelay time.Duration) error {
	if err := (faultseam.Settings{ReadDelay: readDelay}).Save(st.faultFile()); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, st.zero.Add(seconds(st.plan.Seconds)))
	defer cancel()
	found := st.limitMemory(ctx, st.cluster)
	if slices.Sort(found); st.unlimited == nil && len(found) > 0 {
		st.note(factMemory+" limit", float64(st.cfg.HeldBytes/heldPerMemory>>20))
		st.note(factMemory+" median before a trim", float64(found[len(found)/2]>>20))
	}
	return nil
}

// limitMemory trims the stores' cached files until ctx ends. It returns what each store took before each trim.
func (st *stage) limitMemory(ctx context.Context, c *cluster.Cluster) (found []int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := st.cfg.HeldBytes / heldPerMemory
	every(ctx, trimInterval, func(int) {
		for _, n := range c.Stores {
			used, err := trimPageCache(n.PID(), n.Dir, limit)
			if found = append(found, used); err != nil {
				st.unlimited = err
				cancel()
			}
		}
	})
	return found
}

// readWhile gives take each change of a feed until either that or ctx ends. It returns the last checkpoint.
func (st *stage) readWhile(ctx context.Context, reader string, o client.Options, take func(client.Change) error) (reached timestamp.TS, _ error) {
	feeds, err := st.feedClient(ctx, Consumer{})
	if err != nil {
		return 0, err
	}
	defer feeds.Close()
	r, err := feeds.Read(ctx, o)
	if err != nil {
		return 0, unlessOver(ctx, err)
	}
	defer r.Close()
	for batch, err := range r.Batches(ctx) {
		if err != nil {
			return reached, unlessOver(ctx, err)
		}
		for c := range batch.All() {
			if err := take(c); err != nil {
				return 0, &result.BrokenError{Consumer: reader, Reason: err.Error()}
			}
		}
		if batch.Checkpoint != nil {
			reached = batch.Checkpoint.TS
		}
		batch.Release()
	}
	return reached, nil
}

// unlessOver drops the error of a call that the end of its window has cut short.
func unlessOver(window context.Context, err error) error {
	if end, _ := window.Deadline(); !time.Now().Before(end) {
		return nil
	}
	return err
}

// replayAged reads the start of the run again with previous values. Nobody asked for those then, so they come from the stores.
func (st *stage) replayAged(ctx context.Context) error {
	check, until, began := st.newValueCheck(), st.timestampAt(st.window(before.window).To), time.Now()
	_, err := st.readWhile(ctx, "replay", client.Options{From: &st.from, Until: &until, Before: true}, func(c client.Change) error { return check.take(c, true) })
	st.noteChecked(check)
	st.note(factReplay+" times the live rate", float64(check.checked)/time.Since(began).Seconds()/float64(st.plan.Rate*st.plan.WritesPerCommit()))
	return err
}

// sweepOldRows raises the horizon past the old rows, and waits until the stores have looked for garbage among them.
// Real stores did that long ago, as the rows came.
func (st *stage) sweepOldRows(ctx context.Context, target Target) error {
	s, err := Join(ctx, target, result.Plan{})
	if err != nil {
		return err
	}
	defer s.Finish()
	web := rpc.HTTPClient(s.certs)
	defer web.CloseIdleConnections()
	all := float64(replicas * st.cfg.Old.Count() * (oldValueBytes + len(st.cfg.Old.Key(0, 0)) + versionBytes))
	for swept, began := 0.0, time.Now(); swept < all && time.Since(began) < maxSweepTime && sleep.For(ctx, time.Second); {
		if _, err := s.admin.ForceGC(ctx, timestamp.TS(s.probed.Load()).Add(-collectInterval)); err != nil {
			return err
		}
		swept = 0
		for _, n := range st.cluster.Stores {
			families, _ := scrape(ctx, web, rpc.BaseURL(n.Addr(), s.certs)+"/metrics") // It is asked again.
			for _, f := range families {
				if f.GetName() == "rangefeed_store_swept_bytes_total" {
					swept += f.Metric[0].GetCounter().GetValue()
				}
			}
		}
	}
	return ctx.Err()
}

// collect keeps raising the horizon. A long window is also reported in parts, to show whether the figures stay level.
func (st *stage) collect(ctx context.Context) (err error) {
	const partMinutes = 5
	w := st.window("collecting")
	for m := 0; w.To-w.From >= 2*60*partMinutes && w.From+60*m < w.To; m += partMinutes {
		part := result.Window{Name: fmt.Sprintf("from minute %d", m), From: w.From + 60*m, To: min(w.From+60*(m+partMinutes), w.To)}
		st.record(func(p *result.Part) { p.Windows = append(p.Windows, part) })
	}
	every(ctx, collectInterval, func(int) {
		if reached := timestamp.TS(st.checkpoint.Load()); reached != 0 && err == nil {
			_, err = st.admin.ForceGC(ctx, reached.Add(-agedRetention))
		}
	})
	return unlessOver(ctx, err)
}

// rebuildStore wipes a store, and times the copying of what it held, to whichever stores control chooses.
func (st *stage) rebuildStore(ctx context.Context) error {
	status, err := st.admin.Status(ctx)
	if err != nil {
		return unlessOver(ctx, err)
	}
	ranges, err := st.admin.Ranges(ctx, nil, nil)
	if err != nil {
		return unlessOver(ctx, err)
	}
	n, lost := st.cluster.Stores[0], 0.0
	id := upStores(status)[n.Addr()].ID
	for _, r := range ranges {
		if slices.Contains(r.Voters, id) {
			lost += float64(r.Bytes) / 1e6
		}
	}
	n.Kill()
	if err := errors.Join(os.RemoveAll(n.Dir), n.Start()); err != nil {
		return err
	}
	began := time.Now()
	st.note(factRebuild+" MB lost", lost)
	rebuilt := func(s *client.ClusterStatus) bool { return s.Ready && upStores(s)[n.Addr()].ID > id }
	if awaitStatus(ctx, st.admin, rebuilt) == nil {
		st.note(factRebuild+" MB/s", lost/time.Since(began).Seconds())
	} else {
		st.note(factRebuild+" unfinished, so MB/s under", lost/time.Since(began).Seconds())
	}
	return nil
}

func perReplicatedByte(title, metric string) column {
	return column{title, func(w result.Figures) string {
		counters := w.Roles["store"].Counters
		return ratio(counters[metric], counters["rangefeed_store_replicated_bytes_total"])
	}}
}

func summarizeAged(st *stage, s *summary) {
	if st.unlimited != nil {
		s.line("MEMORY WAS NOT LIMITED, so the stores may have read everything from the page cache: %v.", st.unlimited)
	}
	failed := column{"failed", func(w result.Figures) string { return strconv.Itoa(w.Conflicted + w.TimedOut + w.Shed + w.Unfinished) }}
	s.table(failed, perReplicatedByte("written", "rangefeed_store_disk_written_bytes_total"), perReplicatedByte("read", "rangefeed_store_disk_read_bytes_total"),
		perReplicatedByte("freed", "rangefeed_store_garbage_bytes_total"), storeMemory)
	for _, w := range s.Windows {
		for _, c := range w.Consumers {
			if c.Name == w.Name {
				s.line("The reader with previous values had a p99 lag of %s ms.", c.Lag.P99)
			}
		}
	}
	if rate := s.fact(factReplay + " times the live rate"); rate > 0 {
		s.line("%s %.2f times the live rate.", factReplay, rate)
	}
	for _, prefix := range []string{factSnapshot, factPartitions, factRebuild, factBackup, factFastBackup, factRestore, factLogReplay, factReads, factChecked, factMemory} {
		s.facts(prefix)
	}
}
