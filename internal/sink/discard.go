package sink

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/client"
)

// discards gives up refused changes on the user's orders, in a destination with Needs.EveryVersion. It makes sure that
// the store has corrected each, and that no restore undoes the discard or the correction unnoticed.
type discards struct {
	*job
	source   *source
	reporter *reporter
	stored   *lastStored
	letters  *letterSet // Only read.

	orders      discardOrders
	asOf        client.Timestamp       // This instance's first timestamp, at which corrections are looked up.
	correctedIn atomic.Pointer[string] // The history of asOf, from before any correction was looked up.

	givenUp    givenUp
	forgotSome bool // Whether there were more than givenUp holds.
	givingUp   givingUp
	discarding atomic.Bool // Whether the next commit counts on a correction.
}

// connecting comes before each connection, while no Writer is open.
func (d *discards) connecting() {
	d.forgotSome = !d.givenUp.moveTo(d.orders)
	d.discarding.Store(false)
	d.givingUp.take()
}

// logAgain prints the discards of p's last commit, if a crash may have kept them out of the log.
func (d *discards) logAgain(ctx context.Context, w Writer, p Progress) (_ Progress, err error) {
	if ledger, ok := w.(Ledger); ok && p.Unlogged != 0 {
		err = ledger.Discards(ctx, p.Unlogged, d.logDiscard)
		p.Unlogged = 0
	}
	return p, err
}

// resume fails if the destination has lost discards that the user does not repeat.
// First says that this instance has not owned the progress before.
func (d *discards) resume(ctx context.Context, w Writer, p Progress, first bool) (_ Progress, err error) {
	kept := p.Discarded
	if first {
		p, err = withEarlierDiscards(ctx, w, p)
	}
	if err == nil && (first || d.forgotSome) {
		p.Discarded, err = d.checkDiscardsKept(ctx, w, p)
	}
	if err == nil && first && d.cfg.DiscardsRepeated != nil {
		p.Readded, err = d.traceOrders(ctx, p)
	}
	if err == nil && first {
		p, err = d.checkStillOrdered(p)
	}
	if err == nil && first && p.Discarded != kept {
		p, err = d.checkRepeats(ctx, w, p, kept)
	}
	return p, err
}

// discard gives a change up, on the user's order, and reports whether it has.
func (d *discards) discard(ctx context.Context, w Writer, l DeadLetter, value []byte) (bool, error) {
	if d.correctedIn.Load() == nil {
		history, err := d.source.historyWithEvidence(ctx, d.asOf, "")
		if err != nil && !isBelowHorizon(err, d.asOf) {
			return false, Fatal(err)
		}
		d.correctedIn.CompareAndSwap(nil, &history)
	}
	ordered, resending := cmp.Or(d.orders.rows[l.version()], l), d.stored.Load().Resending()
	corrected, err := d.isCorrected(ctx, w, ordered)
	if !corrected && err == nil && !resending && d.cfg.DiscardsRepeated != nil && d.orders.versions[l.version()] {
		corrected, err = d.wasCorrected(ctx, ordered)
	}
	if corrected {
		d.discarding.Store(true)
		if resending { // Its version has counted, and the row does not have that one's timestamp.
			d.cfg.Log.Warn("leaving a refused row out of the resend; no version is given up, so this is not to be repeated after a restore", "key", l.Key, "value", Escaped(value))
			l.TS = 0
		} else {
			d.cfg.Log.Warn("a refused change will be given up if the next commit succeeds", "key", l.Key, "ts", l.TS, "row", l.Row, "value", Escaped(value))
			d.givingUp.add(DeadLetter{Key: l.Key, TS: l.TS, Row: l.Row})
			d.givenUp.add(l.version())
		}
		w.(Ledger).Discarded(l.change(value), d.asOf)
	} else if err == nil {
		d.cfg.Log.Warn("a refused change is not discarded while the store has it, or another value that is refused; correct or delete the key there first", "key", l.Key)
	}
	return corrected, err
}

// noteDiscards returns p as the next commit must store it. It fails if the cluster has lost the corrections that earlier
// discards count on, since the store would then keep a version that the destination has given up.
func (d *discards) noteDiscards(ctx context.Context, p Progress, givenUp []DeadLetter) (_ Progress, err error) {
	p = d.count(p, givenUp)
	discarding := d.discarding.Swap(false)
	check := func() error {
		err := d.source.checkHistory(ctx, Progress{Checkpoint: p.CorrectedBy, History: p.CorrectedIn})
		if err != nil {
			return fmt.Errorf("check the corrections of what has been discarded: %w", err)
		}
		p.CorrectedBy, p.CorrectedIn = 0, ""
		return nil
	}
	if discarding {
		if p.CorrectedBy != d.asOf {
			if err := check(); err != nil {
				return p, err
			}
		}
		p.CorrectedBy, p.CorrectedIn = d.asOf, *d.correctedIn.Load()
	}
	if len(givenUp) > 0 {
		p.Unlogged = d.asOf
		if p.Discarded, err = d.source.Now(ctx); err != nil {
			return p, Fatal(err)
		}
	}
	if p.CorrectedBy <= p.Checkpoint {
		err = check()
	}
	return p, err
}

// logDiscard writes the line from which the user repeats a discard after a restore. It must name no version that may
// yet count, so it follows the commit.
func (d *discards) logDiscard(l DeadLetter) {
	d.cfg.Log.Warn("discarding a refused change", "key", l.Key, "ts", l.TS, "row", l.Row)
}

// isCorrected reports whether the store had deleted the key when this instance started, or had a value that the destination
// would take and that is no dead letter. An order covers nothing else, so that it does no harm by staying on a command line.
func (d *discards) isCorrected(ctx context.Context, w Writer, l DeadLetter) (bool, error) {
	return d.source.isReplaced(ctx, l, d.asOf, func(value []byte) (bool, error) {
		isLetter := func(other DeadLetter) bool { return other.Key == l.Key && other.is(value, false) }
		if slices.ContainsFunc(d.stored.Load().Letters, isLetter) || slices.ContainsFunc(d.letters.of(l.Key), isLetter) {
			return false, nil
		}
		return w.(Ledger).WouldTake(ctx, client.Change{TS: d.asOf, Key: []byte(l.Key), Value: value})
	})
}

// wasCorrected is isCorrected for a discard that is repeated. That has been decided, so any later version of the key will do, whatever the store has now.
func (d *discards) wasCorrected(ctx context.Context, l DeadLetter) (bool, error) {
	from := max(l.TS, d.stored.Load().Checkpoint)
	if replaced, err := d.source.isReplaced(ctx, l, d.asOf, anyValue); replaced || err != nil || from >= d.asOf {
		return replaced, err
	}
	later, err := d.source.changesOf(ctx, string(l.Key), from, d.asOf)
	if err != nil {
		return false, Fatal(fmt.Errorf("look for the correction of the key %q: %w", l.Key, err))
	}
	return len(later) > 0, nil
}

// checkDiscardsKept fails if the destination is from before a discard, whose version might fit now, and change an
// answer that has been given. It returns the time of the last discard that the destination, or the user, accounts for.
func (d *discards) checkDiscardsKept(ctx context.Context, w Writer, p Progress) (client.Timestamp, error) {
	if !d.needs.EveryVersion {
		return p.Discarded, nil
	}
	question := questionOf(d.cfg.Consumer(), p)
	question.Discarded, question.Owned = new(p.Discarded), p.owned()
	err := d.source.ReportSink(ctx, question)
	if repeated := d.cfg.DiscardsRepeated; repeated != nil && hasCode(err, client.SinkDiscardsLost) {
		if *repeated > d.asOf {
			return 0, fmt.Errorf("--discards-repeated %s lies in the future", *repeated)
		}
		question.Discarded = repeated
		err = d.source.ReportSink(ctx, question)
	}
	if hasCode(err, client.SinkDiscardsLost) {
		d.keepHistory(ctx, w, p, question)
		if lost := d.source.unacceptedLoss(ctx, p, d.cfg.Until); lost != nil { // That explains the rest, and has an exit code of its own.
			return 0, lost
		}
		return 0, fmt.Errorf("%w, and could bill what was given up; nothing has been changed: give --discard KEY@TS for each version that was discarded since the backup, "+
			"as the sink's log has them, or --discard-row KEY@TS where that says row=true, and --discards-repeated with that timestamp, which is all that it takes if the destination has lost no discard; "+
			"an earlier release's log does not mark its rows, so for that see \"Restoring\" in docs/sinks/postgres.md", err)
	}
	return *question.Discarded, ctx.Err()
}

// keepHistory repeats a refused question. The cluster refuses it again, but keeps the history for this place while the user looks up the discards.
func (d *discards) keepHistory(ctx context.Context, w Writer, p Progress, question client.SinkReport) {
	holds, failed := d.neededHolds(ctx, w, p)
	if failed != nil {
		delete(holds, d.cfg.Name+d.needs.FollowerSuffix)
	}
	own := d.reporter.current()
	question.Place, question.Intervals, question.SetBack = own.Place, own.Intervals, holds
	_ = d.source.ReportSink(ctx, question)
}

// maxGivenUpBytes bounds what an instance remembers of its own discards.
const maxGivenUpBytes = 16 << 20

// givenUp has the versions that this instance has discarded. If a failover of the destination loses those commits, the
// versions must be discarded again, even if they fit by now. It is safe for concurrent use.
type givenUp struct {
	mu       sync.Mutex
	versions []Version
	bytes    int // Of all that were added.
}

func (g *givenUp) add(v Version) {
	const fixedBytes = 64
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bytes += len(v.Key) + fixedBytes; g.bytes <= maxGivenUpBytes {
		g.versions = append(g.versions, v)
	}
}

// moveTo comes between two connections, and reports whether the orders then name every version.
func (g *givenUp) moveTo(o discardOrders) (all bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, v := range g.versions {
		o.versions[v] = true
	}
	g.versions = nil
	return g.bytes <= maxGivenUpBytes
}

// givingUp has the versions that the next commit gives up. It is safe for concurrent use.
type givingUp struct {
	mu       sync.Mutex
	versions []DeadLetter
}

func (g *givingUp) add(l DeadLetter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.versions = append(g.versions, l)
}

func (g *givingUp) take() (versions []DeadLetter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	versions, g.versions = g.versions, nil
	return versions
}

// ReportDiscards tells the cluster of the last discard in a partition's stored progress. It must come before an
// answer that counts on that discard, since the partition may have been killed between its commit and its report.
func ReportDiscards(ctx context.Context, feed Feed, cfg Config, partition uint32, p Progress) error {
	if p.Discarded == 0 {
		return nil
	}
	cfg.Keys.Partition.Index = partition
	question := questionOf(cfg.Consumer(), p)
	question.Discarded, question.GivenUp, question.Discards = &p.Discarded, &p.GivenUp, p.discards()
	_ = feed.ReportSink(ctx, question) // The client rides out all but a refusal, and that is for the partition itself to act on.
	return ctx.Err()
}
