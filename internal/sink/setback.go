package sink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A destination that loses its latest data together with its progress looks sound. Most are: they are as they
// once were, and the sink fills them again. But the readers of one with Needs.Appends have had what it lost.
// So the cluster is told of each commit before any reader can see it. Earlier builds left only their acknowledgements to go by.

// measure is what the cluster is told of a log. It rises when a commit is announced, and again when that is
// known to have succeeded, since a destination that loses only the end of a transaction makes an abort of it.
func measure(length uint64, committed bool) uint64 {
	if committed {
		return 2*length + 1
	}
	return 2 * length
}

// announce is Session.Announce. A copy's first commit has no records, and comes before it may speak for the destination.
func (r *runner) announce(ctx context.Context, length uint64) error {
	if !r.claimed {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	r.announcedLength = length
	r.reporter.noteLength(measure(length, false))
	err := r.reporter.send(ctx)
	if _, refused := errors.AsType[*client.RefusedError](err); err != nil && !refused { // Holding the name deals with a refusal.
		return fmt.Errorf("tell the cluster of a commit: %w", err)
	}
	return nil
}

// noteCommitted follows a commit that has succeeded. The next report has that, which is the last one at the latest.
func (r *runner) noteCommitted() {
	if r.announcedLength > 0 {
		r.committedMeasure = measure(r.announcedLength, true)
		r.reporter.noteLength(r.committedMeasure)
	}
}

// checkLength refuses a destination that has less than this copy has committed, or an earlier one has reported, unless all its tables are begun anew.
func (r *runner) checkLength(ctx context.Context, w Writer, p Progress) error {
	a, ok := w.(Appender)
	if !ok || len(p.Since) == 0 {
		return nil
	}
	length, committed, err := a.Length(ctx)
	if err != nil {
		return err
	}
	length = measure(length, committed)
	question := questionOf(r.cfg.Consumer(), p)
	question.Length = &length
	if length >= r.committedMeasure && (r.claimed || !hasCode(r.feed.ReportSink(ctx, question), client.SinkRecordsLost)) {
		return ctx.Err()
	}
	// Another copy may have committed since the length was read. If so, it will have grown by the next connection.
	if r.refusedLength == nil || *r.refusedLength != length {
		r.refusedLength = &length
		return errors.New("the cluster knows of a commit that the destination did not have")
	}
	return r.lostTogether("the cluster knows of a later commit")
}

func (r *runner) lostTogether(evidence string) error {
	return Fatal(fmt.Errorf("the destination has lost records together with the progress for them, since %s; "+
		"its readers could get changes twice, and miss others: stop them all, run `rangefeed consumer delete %s`, start the sink again, and then start the readers afresh",
		evidence, r.cfg.Consumer()))
}

// acknowledged returns the sink's last acknowledgement, if the destination must be held to it.
// It comes before the progress is read, or it might be that of a copy which has gone on since.
func (r *runner) acknowledged(ctx context.Context) (client.Timestamp, error) {
	if !r.needs.Appends {
		return 0, nil
	}
	c, err := r.feed.Consumer(ctx, r.cfg.Consumer())
	if err != nil && !errors.Is(err, client.ErrNoConsumer) {
		return 0, Fatal(fmt.Errorf("read the acknowledgement of consumer %q: %w", r.cfg.Consumer(), err))
	}
	return c.TS, nil
}

// checkAcknowledged refuses progress that is older than an acknowledgement, unless that cannot be for anything
// which the destination is about to be given again. A copy that begins acknowledges its start before it
// knows that another has begun, the earlier format excused nothing, and tables that are begun anew have new readers.
func (r *runner) checkAcknowledged(p Progress, acknowledged client.Timestamp) (Progress, error) {
	switch {
	case acknowledged <= max(p.Checkpoint, p.Excused):
	case p.Checkpoint == p.Start || p.Version == earlierVersion || len(p.Since) == 0:
		p.Excused = acknowledged
	default:
		return p, r.lostTogether(fmt.Sprintf("it is at %s and this sink has acknowledged %s", p.Checkpoint, acknowledged))
	}
	return p, nil
}

// restoreTombstones comes before a connection's first row or change. If the progress has been set back and some tables have not, the sink
// is about to write their old puts again, and only tombstones turn those away. Those may have been removed, so it first writes the deletes again.
func (r *runner) restoreTombstones(ctx context.Context, w Writer, p Progress) error {
	f, ok := w.(EarlyWriter)
	if !ok {
		return nil
	}
	reached, until := maps.Clone(f.Reached()), p.Checkpoint
	for _, ts := range reached {
		until = max(until, ts)
	}
	if until == p.Checkpoint {
		return nil
	}
	r.cfg.Log.Info("the progress has been set back, so deletes are written again first", "from", p.Checkpoint, "until", until)
	feed, err := r.read(ctx, client.Options{From: &p.Checkpoint, History: p.History, Until: &until, Keys: r.cfg.Keys})
	if err != nil {
		return Fatal(err)
	}
	defer feed.Close()
	var deletes []client.Change
	for reported := time.Now(); ; {
		b, err := feed.Next(ctx)
		if errors.Is(err, io.EOF) {
			return w.Flush(ctx)
		} else if err != nil {
			return Fatal(err)
		}
		deletes = deletes[:0]
		for c := range b.All() {
			if t := r.needs.Tables.Lookup(c.Key); c.Delete && c.TS <= reached[t.Name] {
				if _, misfit := t.Row(nil, c.Key, nil, true); misfit == nil { // Such a key has never had a document.
					deletes = append(deletes, c)
				}
			}
		}
		if err := w.Write(ctx, deletes); err != nil {
			return err
		}
		if b.Heartbeat != nil && time.Since(reported) >= waitReportInterval {
			r.cfg.Log.Warn("waiting for the feed", "held_by", b.Heartbeat.String())
			reported = time.Now()
		}
	}
}
