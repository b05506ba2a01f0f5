package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	factBackup     = "the backup:"
	factFastBackup = "the backup with no limit:"
	factRestore    = "the restore:"
	factLogReplay  = "the replay of the log:"
)

// printed has the fields of the JSON of backup and restore that are measured.
type printed struct {
	Bytes   float64
	Changes struct{ Count float64 }
}

func (st *stage) location() string { return filepath.Join(st.cluster.Dir, "backups") }

// agedBackup takes a backup in place of any earlier one. The seconds in which the stores worked on it become a window of their own.
func agedBackup(fact, window string, flags ...string) deed {
	return func(st *stage, ctx context.Context) error {
		ctx, cancel := st.untilGivingUp(ctx)
		defer cancel()
		st.backingUp.Lock() // The one before may have outlasted its window.
		defer st.backingUp.Unlock()
		if err := os.RemoveAll(st.location()); err != nil {
			return err
		}
		out, err := st.cluster.RunVerb(ctx, append([]string{"backup", "--json", "--to", st.location()}, flags...)...)
		if err != nil {
			return err
		}
		var taken printed
		err = json.Unmarshal(out.Stdout, &taken)
		began, ended := out.Logged["backing up"].Sub(st.zero), out.Logged["all rows are written; completing the backup"].Sub(st.zero)
		if w := (result.Window{Name: window, From: int(began.Seconds()), To: min(int(ended.Seconds())+1, st.plan.Seconds)}); w.From < w.To {
			st.record(func(p *result.Part) { p.Windows = append(p.Windows, w) })
		}
		st.backedUpMB = taken.Bytes / 1e6
		st.note(fact+" MB", st.backedUpMB)
		st.note(fact+" MB/s for each store", st.forEachStore(st.backedUpMB, ended-began))
		return err
	}
}

func (st *stage) forEachStore(amount float64, took time.Duration) float64 {
	return amount / took.Seconds() / float64(st.cfg.Local.Stores)
}

// restoreAged restores the last backup, and the log of the load since then, into a new cluster with the same
// limits. It deletes the original's stores first. Then a snapshot of each must have had the same rows.
func (st *stage) restoreAged(ctx context.Context) (err error) {
	at := timestamp.TS(st.until.Load())
	if _, err := st.cluster.RunVerb(ctx, "sink", "backup", "--name", "log", "--to", st.location(), "--until", at.String()); err != nil {
		return err
	}
	want, err := sumRows(ctx, st.cluster, at)
	if err != nil {
		return err
	}
	for _, n := range slices.Concat(st.cluster.Captures, st.cluster.Stores) {
		n.Kill()
		err = errors.Join(err, os.RemoveAll(n.Dir))
	}
	if err != nil {
		return err
	}
	layout := st.cfg.Local
	layout.Dir = filepath.Join(st.cluster.Dir, "restored")
	restored, err := cluster.New(layout)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, restored.Crashed(), restored.Close()) }()
	st.ageStores(restored)
	if err := restored.Start(); err != nil {
		return err
	}
	if err := restored.WaitReady(ctx); err != nil {
		return err
	}
	if err := st.timeRestore(ctx, restored); err != nil {
		return err
	}
	got, err := sumRows(ctx, restored, at)
	if err == nil && got != want {
		return &result.BrokenError{Consumer: "restore", Reason: fmt.Sprintf("complete: the original had %d rows, and the restored cluster has %d, or others", want.count, got.count)}
	}
	st.note(factRestore+" rows checked", float64(got.count))
	return err
}

func (st *stage) timeRestore(ctx context.Context, restored *cluster.Cluster) error {
	var trimming sync.WaitGroup
	defer trimming.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	trimming.Go(func() { st.limitMemory(ctx, restored) })
	began := time.Now()
	out, err := restored.RunVerb(ctx, "restore", "--json", "--from", st.location())
	if err != nil {
		return err
	}
	var done printed
	err = json.Unmarshal(out.Stdout, &done)
	loaded, counting := out.Logged["counting the rows again"], out.Logged["counting the rows again"]
	if done.Changes.Count > 0 {
		loaded = out.Logged["replaying the log"]
		st.note(factLogReplay+" changes", done.Changes.Count)
		st.note(factLogReplay+" changes/s that each store leads", st.forEachStore(done.Changes.Count, counting.Sub(loaded)))
	}
	st.note(factRestore+" MB/s of replicas for each store", st.forEachStore(replicas*st.backedUpMB, loaded.Sub(out.Logged["loading rows"])))
	st.note(factRestore+" over the whole command", st.forEachStore(replicas*st.backedUpMB, time.Since(began)))
	st.note(factRestore+" seconds for the proof", time.Since(counting).Seconds())
	return err
}

// sumRows reads a snapshot of a cluster.
func sumRows(ctx context.Context, c *cluster.Cluster, at timestamp.TS) (sum rowSum, _ error) {
	feeds, err := client.New(client.Config{Addresses: c.CaptureAddrs(), Certs: c.AdminCerts})
	if err != nil {
		return sum, err
	}
	defer feeds.Close()
	r, err := feeds.Read(ctx, client.Options{From: &at, Until: &at, Snapshot: true})
	if err != nil {
		return sum, err
	}
	defer r.Close()
	return sumFeed(ctx, r)
}
