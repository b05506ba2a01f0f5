package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// headStart is how far back a log begins if there is no backup to begin at. One may be about to appear, with a timestamp just past.
const headStart = 10 * time.Second

// Run is sink.Run for a log. Of cfg.Keys, only the partition may be set.
func Run(ctx context.Context, feed *client.Client, to *archive.Archive, cfg sink.Config) error {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	err := prepare(ctx, feed, to, &cfg)
	if err == nil {
		err = sink.Run(ctx, feed, destination{to, feed, cfg.Log}, cfg)
	}
	return explainGap(err)
}

// explainGap gives the way forward from a gap. It drops the cluster's advice to accept a loss, which a log cannot do.
func explainGap(err error) error {
	if lost, ok := errors.AsType[*client.DataLostError](err); ok && len(lost.Losses) > 0 {
		err = &client.DataLostError{Message: lost.Losses[0].String(), Losses: lost.Losses}
	}
	if isGap(err) {
		return fmt.Errorf("%w. A log has no gaps, so this one ends here: start one under another --name, and then take a new backup", err)
	}
	return err
}

// prepare refuses another cluster's location before the sink has taken a name, and chooses where a new log begins.
func prepare(ctx context.Context, feed *client.Client, to *archive.Archive, cfg *sink.Config) error {
	trial, err := feed.Read(ctx, client.Options{Keys: cfg.Keys})
	if err != nil {
		return err
	}
	trial.Close()
	cluster, _, err := archive.SourceOf(trial.History())
	if err != nil {
		return err
	}
	if err := to.Claim(ctx, cluster); err != nil {
		return err
	}
	_, last, err := to.LastSegment(ctx, archive.Slot{Log: cfg.Name, Partition: cfg.Keys.Partition.Index})
	if err != nil || last > 0 || cfg.From != nil {
		return err
	}
	backups, err := to.Backups(ctx)
	if err != nil {
		return err
	}
	var starts []client.Timestamp // The latest complete backup, and those that have begun since.
	for _, b := range backups {
		if b.Manifest != nil {
			starts = nil
		}
		starts = append(starts, b.TS)
	}
	candidates := slices.Clone(starts)
	for back := headStart; back > 0; back = (back / 2).Truncate(time.Millisecond) { // Just after a restore, the whole head start is not to be had.
		candidates = append(candidates, trial.From().Add(-back))
	}
	for _, ts := range candidates {
		err := probe(ctx, feed, client.Options{From: &ts, Keys: cfg.Keys})
		if err == nil {
			err = checkHistory(ctx, feed, to, ts)
		}
		if err == nil {
			cfg.From = &ts
			break
		} else if !isGap(err) {
			return err
		}
	}
	if cfg.From == nil || len(starts) == 0 || *cfg.From > starts[len(starts)-1] {
		cfg.Log.Warn("the location has no backup that this log can follow, so take one with `rangefeed backup`: a log alone cannot be restored")
	}
	return nil
}

// probe returns why the cluster would refuse a feed.
func probe(ctx context.Context, feed *client.Client, o client.Options) error {
	r, err := feed.Read(ctx, o)
	if err == nil {
		r.Close()
	}
	return err
}

// checkHistory returns a *client.HistoryDivergedError if the location has commits at or above from that the cluster has lost.
// A restore would mix those with what a log goes on to write. A cluster that is set back to snapshots of its disks keeps its id.
func checkHistory(ctx context.Context, feed *client.Client, to *archive.Archive, from client.Timestamp) error {
	positions, err := to.PositionsFrom(ctx, from)
	for _, p := range positions {
		err := probe(ctx, feed, client.Options{From: &p.TS, Until: &p.TS, History: p.History})
		if errors.As(err, new(*client.HistoryDivergedError)) {
			return sink.Fatal(fmt.Errorf("the cluster does not continue %s: %w", p.Of, err))
		} else if err != nil && !isGap(err) { // The log's own feed meets any other gap.
			return err
		}
	}
	return err
}

// isGap reports whether the cluster has refused a feed because it lacks some of its history.
func isGap(err error) bool {
	return errors.As(err, new(*client.DataLostError)) || errors.As(err, new(*client.ResumeTooOldError)) || errors.As(err, new(*client.HistoryDivergedError))
}
