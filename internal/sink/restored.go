package sink

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// A destination cannot show that it is a backup, or a copy. So the cluster remembers its latest owner and its last
// discard, and the owner tells the cluster which history the destination needs.

// errSuperseded ends a connection to the destination, so that the next one finds out whether the later copy writes there too.
var errSuperseded = errors.New("the cluster knows a later copy of this sink")

// secureName follows a claim. Last is the progress that this copy had before it connected, if any.
//
// A later copy reports only once it owns its destination. If this one heard of that, and then still owns
// its own, there are two. This one then takes a new id, and the name with it, so the other is refused for good.
func (r *runner) secureName(ctx context.Context, w Writer, p Progress, last *Progress, superseded bool) (_ Progress, err error) {
	copied := superseded && p.Destination == last.Destination
	if copied || p.Formerly != "" {
		// If the other has won some partition's name, it must have all. The cluster checks that again as it passes this one.
		if err := r.meetFamily(ctx); err != nil {
			return p, err
		}
	}
	if copied {
		r.cfg.Log.Warn("a later sink of this name writes to a copy of this destination; this one keeps the name, and that one will be refused")
		p.Formerly, p.Destination = p.Destination, rand.Text()
		if p, err = r.commit(ctx, w, p); err != nil {
			return p, err
		}
	}
	if p.Formerly != "" {
		if err := r.reporter.holdName(ctx); errors.Is(err, errSiblingDiffers) {
			return p, err
		} else if err != nil {
			return p, Fatal(err)
		}
		p.Formerly, r.holdsSetBack = "", false // The other has moved them.
		if p, err = r.commit(ctx, w, p); err != nil {
			return p, err
		}
	}
	if last != nil && p.Checkpoint < last.Checkpoint {
		r.holdsSetBack = false
	}
	if r.holdsSetBack = r.holdsSetBack || last == nil && r.family.isNew; r.holdsSetBack {
		return p, nil
	}
	holds, err := r.neededHolds(ctx, w, p)
	if err != nil {
		return p, err
	}
	if err := r.reporter.holdName(ctx); err != nil { // First, so that an earlier copy no longer moves them.
		return p, Fatal(err)
	}
	if err := r.reporter.askAsOwner(ctx, holds); err != nil {
		return p, Fatal(err)
	}
	r.holdsSetBack = true
	return p, nil
}

// neededHolds says, for each of the sink's consumers, from when the destination needs history.
func (r *runner) neededHolds(ctx context.Context, w Writer, p Progress) (holds map[string]client.Timestamp, err error) {
	holds = map[string]client.Timestamp{r.cfg.Consumer(): p.Checkpoint}
	if f, ok := w.(Ledger); ok {
		holds[r.cfg.Name+r.needs.FollowerSuffix], err = f.Followed(ctx)
	}
	return holds, err
}

// hold acknowledges a stored checkpoint, unless the name has become another's, or a later copy's. That
// one may have set the hold back for a backup, while this one is still trying to reach what was lost.
func (r *runner) hold(ctx context.Context, ts client.Timestamp) error {
	err := r.reporter.askAsOwner(ctx, nil)
	if err == nil && !r.reporter.isSuperseded() {
		err = r.ack(ctx, ts)
	}
	if stored := r.stored.Load().Checkpoint; err == nil && stored < ts { // The destination has gone back meanwhile.
		err = r.reporter.askAsOwner(ctx, map[string]client.Timestamp{r.cfg.Consumer(): stored})
	}
	if _, taken := errors.AsType[*nameTakenError](err); taken {
		return Fatal(err)
	}
	return err
}

// checkDiscardsKept fails if the destination is from before a discard, whose version might fit now, and change an
// answer that has been given. It returns the time of the last discard that the destination, or the user, accounts for.
func (r *runner) checkDiscardsKept(ctx context.Context, w Writer, p Progress) (client.Timestamp, error) {
	if !r.needs.EveryVersion {
		return p.Discarded, nil
	}
	question := questionOf(r.cfg.Consumer(), p)
	question.Discarded = new(p.Discarded)
	err := r.feed.ReportSink(ctx, question)
	if repeated := r.cfg.DiscardsRepeated; repeated != nil && hasCode(err, client.SinkDiscardsLost) {
		if *repeated > r.firstNow {
			return 0, fmt.Errorf("--discards-repeated %s lies in the future", *repeated)
		}
		question.Discarded = repeated
		err = r.feed.ReportSink(ctx, question)
	}
	if hasCode(err, client.SinkDiscardsLost) {
		// The cluster refuses this too, but keeps the history for this place while the user looks up the discards.
		holds, failed := r.neededHolds(ctx, w, p)
		if failed != nil {
			delete(holds, r.cfg.Name+r.needs.FollowerSuffix)
		}
		own := r.reporter.current()
		question.Place, question.Intervals, question.SetBack = own.Place, own.Intervals, holds
		_ = r.feed.ReportSink(ctx, question)
		return 0, fmt.Errorf("%w, and could bill what was given up; nothing has been changed: give --discard KEY@TS for each version that was discarded since the backup, "+
			"as the sink's log has them, or --discard-row KEY@TS where that says row=true, and --discards-repeated with that timestamp; "+
			"an earlier release's log does not mark its rows, so for that see \"Restoring\" in docs/sinks/postgres.md", err)
	}
	return *question.Discarded, ctx.Err()
}

// ReportDiscards tells the cluster of the last discard in a partition's stored progress. It must come before an
// answer that counts on that discard, since the partition may have been killed between its commit and its report.
func ReportDiscards(ctx context.Context, feed Feed, cfg Config, partition uint32, p Progress) error {
	if p.Discarded == 0 {
		return nil
	}
	cfg.Keys.Partition.Index = partition
	question := questionOf(cfg.Consumer(), p)
	question.Discarded = &p.Discarded
	_ = feed.ReportSink(ctx, question) // The client rides out all but a refusal, and that is for the partition itself to act on.
	return ctx.Err()
}

// abandonResends gives up loads that can never be done, if their tables were complete without them, so that those answer again. It then fails.
func (r *runner) abandonResends(ctx context.Context, w Writer, p Progress) error {
	ledger, ok := w.(Ledger)
	needed := func(l Load) bool {
		return !l.Spare || slices.ContainsFunc(l.Tables, func(table string) bool { return !ledger.Intact(table) })
	}
	if !ok || !p.Loading || slices.ContainsFunc(p.Loads, needed) {
		return nil
	}
	refusal := r.present(ctx, p.Checkpoint, p.History)
	if !isBelowHorizon(refusal, p.Checkpoint) {
		return nil
	}
	p.Loading, p.Loads, p.LoadedThrough = false, nil, nil
	p.Abandons, r.abandoned = true, true
	if _, err := r.commit(ctx, w, p); err != nil {
		r.cfg.Log.Warn("the resend may not have been given up; start the sink again", "error", err)
		return Fatal(refusal)
	}
	return Fatal(fmt.Errorf("the resend has been given up: %w", refusal))
}
