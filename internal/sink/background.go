package sink

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// followInterval paces acknowledgements, and a Follower.
const followInterval = time.Second

// background runs the tasks that follow the stored checkpoint.
type background struct {
	source   *source
	reporter *reporter
	stored   *lastStored
	log      *slog.Logger

	skipped atomic.Pointer[error] // The last SkippedError.
	logged  time.Time             // When showCheck last wrote a line.
}

// showCheck is told how far a Checker is.
func (b *background) showCheck(progress string) {
	b.reporter.noteCheck(progress)
	if progress != "" && time.Since(b.logged) >= loadReportInterval {
		b.log.Info(progress)
		b.logged = time.Now()
	}
}

// follow runs a task on the stored checkpoint, away from the writes, so that a
// slow control node or a long audit does not delay them.
func (b *background) follow(ctx context.Context, finished <-chan struct{}, task func(context.Context, client.Timestamp) error) error {
	for last := false; ; {
		select {
		case <-time.After(followInterval):
		case <-finished:
			last, finished = true, nil
		case <-ctx.Done():
			return ctx.Err()
		}
		p := b.stored.Load()
		if p == nil {
			continue
		}
		if err := b.reporter.holdName(ctx); errors.Is(err, errSiblingDiffers) { // The next connection finds out why.
			continue
		} else if err != nil {
			return err
		}
		switch err := task(ctx, p.Checkpoint); {
		case errors.Is(err, errPaused):
		case errors.As(err, new(*SkippedError)):
			b.log.Error("going on with the rest", "error", err)
			b.reporter.noteError(err)
			b.skipped.Store(&err)
		case isFatal(err):
			// A cluster that was restored may fail the task before the feed has
			// been refused, and that is the reason to give.
			return cmp.Or(b.source.checkHistory(ctx, *p), err)
		case err == nil && last:
			return nil
		case err != nil && ctx.Err() == nil:
			b.log.Warn("trying again in a second", "error", err)
			b.reporter.noteError(err)
		}
	}
}

// An auditor is a Follower's Feed. A Follower may store an audit for good, so it must get none from a cluster that was
// restored to an earlier state, even before the feed has been refused.
type auditor struct {
	*source
	reporter *reporter
	stored   *lastStored
}

func (a auditor) Audit(ctx context.Context, from, until client.Timestamp, keys client.Keys) (client.Sum, error) {
	sum, err := a.Feed.Audit(ctx, from, until, keys)
	if err != nil {
		return sum, err
	}
	return sum, a.checkHistory(ctx, *a.stored.Load())
}

// SinkLedger adds receipts only while this instance is the latest owner.
func (a auditor) SinkLedger(ctx context.Context, r client.SinkLedgerRequest) (client.SinkReceipts, error) {
	r.As = a.reporter.current()
	return a.Feed.SinkLedger(ctx, r)
}

// Ack moves a Follower's consumer only while this instance is the latest owner.
func (a auditor) Ack(ctx context.Context, name string, ts client.Timestamp) error {
	return a.AckAsSink(ctx, name, ts, a.reporter.current())
}
