package clients

import (
	"context"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// Spare keeps forced collections at or below ts, until it is called again. A backup and its log cannot outlive one that passes them.
func (w *Workload) Spare(ts history.TS) { w.spared.Store(&ts) }

// Inspect reads all that a restored cluster has of its original, which is the history from backup up to at. It writes nothing.
// Its record is judged together with the original's, and so against what the writers there were told.
func Inspect(ctx context.Context, cfg Config, backup, at history.TS) (*history.History, error) {
	w, err := connect(ctx, cfg)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	dice, all := w.dice(), history.Filter{Span: w.keys.all()}
	for _, ts := range []history.TS{backup, backup + history.TS(dice.Uint64N(uint64(at-backup+1)))} {
		w.Await("the restored cluster's past can be read", func(ctx context.Context) error { return w.scanEverything(ctx, ts, ts) })
	}
	w.Await("the restored cluster's present can be read", func(ctx context.Context) error { return w.scanEverything(ctx, 0, at) })
	c := &consumer{w: w, dice: dice, name: "replay", Request: history.Request{Filter: all, Resume: backup, Until: at, Snapshot: true, Before: true}}
	reading, cancel := context.WithTimeout(ctx, cfg.Patience)
	defer cancel()
	if ending := c.follow(reading); ending != history.Ended {
		w.Expect("a consumer can load and replay the restored cluster", fmt.Errorf("%s: %s", c.lineage, ending))
	}
	w.Await("the restored stores can be audited", func(ctx context.Context) error { return w.audit(ctx, dice, all, backup, at) })
	return w.History(), nil
}

// SomeRecentTime returns a timestamp at or right beside a recent commit's, up to which the feed has been read.
func (w *Workload) SomeRecentTime() history.TS { return w.nearCommit(w.dice(), w.anchored()) }
