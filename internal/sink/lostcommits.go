package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/rangefeed/rangefeed/client"
)

// A lossGuard notices that a destination with Needs.Appends has lost commits.
//
// A destination that loses its latest data together with its progress looks sound. Most are, and the sink fills them
// again. But the readers of a log have already had what it lost, and would get it twice. So the cluster is told of
// each commit before any reader can see it. Builds that wrote the earlier format left only their acknowledgements to
// go by.
type lossGuard struct {
	*job
	source   *source
	reporter *reporter
	owner    *ownership

	announcedLength  uint64  // The log's, after the last commit that was announced.
	committedMeasure uint64  // That of the last commit that is known to have succeeded.
	refusedLength    *uint64 // The measure that the last connection found too small.
}

// measure is the number that the cluster keeps for a log. It rises when a commit is announced, and again when the
// commit has succeeded, because a log that loses only a transaction's commit marker aborts that transaction.
func measure(length uint64, committed bool) uint64 {
	if committed {
		return 2*length + 1
	}
	return 2 * length
}

// announce reports a commit. It skips an instance's first commit, which has no records, and comes before the
// instance owns the destination.
func (g *lossGuard) announce(ctx context.Context, length uint64, numbered *client.SinkCommit) error {
	if !g.owner.claimed {
		return nil
	}
	ctx, end := g.patience.begin(ctx)
	defer end()
	g.announcedLength = length
	g.reporter.noteLength(measure(length, false))
	report := g.reporter.next()
	report.Commit = numbered
	if err := g.reporter.deliver(ctx, report); err != nil {
		return fmt.Errorf("tell the cluster of a commit: %w", err)
	}
	return nil
}

// noteCommitted follows a commit that has succeeded. The cluster learns of it with the next report.
func (g *lossGuard) noteCommitted() {
	if g.announcedLength > 0 {
		g.committedMeasure = measure(g.announcedLength, true)
		g.reporter.noteLength(g.committedMeasure)
	}
}

// checkLength refuses a log that is shorter than this instance has committed, or an earlier one has reported. A
// destination that is starting afresh is exempt.
func (g *lossGuard) checkLength(ctx context.Context, w Writer, p Progress) error {
	a, ok := w.(Appender)
	if !ok || len(p.Since) == 0 {
		return nil
	}
	length, committed, err := a.Length(ctx)
	if err != nil {
		return err
	}
	length = measure(length, committed)
	question := questionOf(g.cfg.Consumer(), p)
	question.Length = &length
	if length >= g.committedMeasure && (g.owner.claimed && !g.needs.Numbered || !hasCode(g.source.ReportSink(ctx, question), client.SinkRecordsLost)) {
		return ctx.Err()
	}
	// Another instance may have committed since the length was read. If so, it will have grown by the next connection.
	if g.refusedLength == nil || *g.refusedLength != length {
		g.refusedLength = &length
		return errors.New("the cluster knows of a commit that the destination did not have")
	}
	return g.lostTogether("the cluster knows of a later commit")
}

// checkKnown follows checkLength, which a cluster that has been restored or recovered can pass without knowing of the last commits.
// A destination that numbers its events then uses none of the numbers again. For any other, only the user can tell.
func (g *lossGuard) checkKnown(ctx context.Context, p Progress) (Progress, error) {
	if !g.needs.Appends || g.owner.claimed || !g.needs.Numbered && len(p.Since) == 0 {
		return p, nil
	}
	question := questionOf(g.cfg.Consumer(), p)
	question.Length, question.Owned = new(uint64(math.MaxUint64)), p.owned()
	unknown := g.source.ReportSink(ctx, question)
	if checked := g.cfg.TopicsChecked; checked != nil && hasCode(unknown, client.SinkRecordsLost) {
		if now, err := g.source.Now(ctx); err != nil || *checked > now {
			return p, Fatal(cmp.Or(err, fmt.Errorf("--topics-checked %s lies in the future", *checked)))
		}
		question.Owned = checked
		unknown = g.source.ReportSink(ctx, question)
	}
	switch {
	case !hasCode(unknown, client.SinkRecordsLost):
	case g.needs.Numbered:
		g.cfg.Log.Warn("beginning a new stream, since the cluster has been restored or recovered and does not know which numbers the last one has used")
		p.Renumbered++
	default:
		return p, Fatal(errors.Join(g.source.unacceptedLoss(ctx, p, g.cfg.Until), fmt.Errorf("%w; nothing has been changed: if the brokers were restored too, or lost records, "+
			"their readers could get changes twice, so stop those and start them afresh later; in either case, give --topics-checked with that timestamp", unknown)))
	}
	return p, ctx.Err()
}

// owned returns when the last owner of stored progress started, or nil if the progress is new.
func (p Progress) owned() *client.Timestamp {
	if p.Owner == "" {
		return nil
	}
	return &p.OwnerStarted
}

func (g *lossGuard) lostTogether(evidence string) error {
	if g.needs.Numbered {
		return Fatal(fmt.Errorf("the sink's progress has been set back, since %s; it would give new events the numbers of earlier ones, "+
			"so put the latest progress back, or start a sink with a new --name and then run `rangefeed consumer delete %s`", evidence, g.cfg.Consumer()))
	}
	return Fatal(fmt.Errorf("the destination has lost records together with the progress for them, since %s; "+
		"its readers could get changes twice, and miss others: stop them all, run `rangefeed consumer delete %s`, start the sink again, and then start the readers afresh",
		evidence, g.cfg.Consumer()))
}

// acknowledged returns the sink's last acknowledgement, or zero if the destination is no log. It must be read before
// the progress, or it might be that of another instance which has committed since.
func (g *lossGuard) acknowledged(ctx context.Context) (client.Timestamp, error) {
	if !g.needs.Appends {
		return 0, nil
	}
	c, err := g.source.Consumer(ctx, g.cfg.Consumer())
	if err != nil && !errors.Is(err, client.ErrNoConsumer) {
		return 0, Fatal(fmt.Errorf("read the acknowledgement of consumer %q: %w", g.cfg.Consumer(), err))
	}
	return c.TS, nil
}

// checkAcknowledged fails if the destination is behind the checkpoint that the sink has acknowledged: it has lost
// commits, and resuming would repeat records.
//
// Three cases are exempt. Progress that is still at its start may have had a rival, which acknowledged a later start
// before it lost. The earlier format did not record such exemptions. And a destination whose tables all start afresh
// has new readers.
func (g *lossGuard) checkAcknowledged(p Progress, acknowledged client.Timestamp) (Progress, error) {
	switch {
	case acknowledged <= max(p.Checkpoint, p.Excused):
	case p.Checkpoint == p.Start || p.Version == earlierVersion || len(p.Since) == 0:
		p.Excused = acknowledged
	default:
		return p, g.lostTogether(fmt.Sprintf("it is at %s and this sink has acknowledged %s", p.Checkpoint, acknowledged))
	}
	return p, nil
}
