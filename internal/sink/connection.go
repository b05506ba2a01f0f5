package sink

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/client"
)

// A commitFunc stores p with all that was written, and returns p as it was stored. A part that must commit in the
// middle of a step is given one for that call.
type commitFunc func(ctx context.Context, w Writer, p Progress) (Progress, error)

// copy lasts as long as one connection to the destination.
func (r *runner) copy(ctx context.Context) error {
	if err := r.partitions.connecting(ctx); err != nil {
		return err
	}
	if err := r.reloads.connecting(ctx); err != nil {
		return err
	}
	acknowledged, err := r.losses.acknowledged(ctx)
	if err != nil {
		return err
	}
	superseded, last := r.reporter.isSuperseded(), r.stored.Load() // Before the destination is read.
	r.reporter.noteWait(awaitsConnection)
	defer r.reporter.noteWait("")
	w, p, err := r.open(ctx)
	if err != nil {
		return err
	}
	defer w.Close()
	if !r.owner.claimed && !r.needs.Before && r.destination.Needs().Before { // Nothing has read the feed yet.
		r.needs.Before = true
	}
	r.reporter.notePlace(w.Place())
	if err := r.cfg.worker.checkPlace(ctx, r.reporter, false); err != nil {
		return err
	}
	if p, err = p.WithLoadOpened(r.needs.Tables); err != nil {
		return err
	}
	if err := cmp.Or(r.partitions.withholdDropped(p), r.partitions.chooseHashes(p)); err != nil {
		return err
	}
	if err := r.spelling.resume(ctx, p); err != nil {
		return err
	}
	if p, err = r.claim(ctx, w, p, acknowledged); err != nil {
		return err
	}
	if p, err = r.register(ctx, w, p, last, superseded); err != nil {
		return err
	}
	if p, err = r.discards.own(ctx, w, p, r.commit); err != nil {
		return err
	}
	if err := r.numbers.release(ctx, w, p); err != nil {
		return err
	}
	if err := r.reloads.secureLast(ctx, auditor{r.source, r.reporter, r.stored}, p); err != nil {
		return err
	}
	r.reporter.noteWait(awaitsPreparation)
	if p, err = r.prepareTables(ctx, w, p); err != nil {
		return err
	}
	if err := cmp.Or(r.activate(p), r.leftovers.list(ctx, w, p)); err != nil {
		return err
	}
	if r.needs.SharedSchema {
		r.source.reloads.Store(new(maps.Clone(r.active)))
	}
	r.cfg.Log.Info("copying", "sink", r.cfg.Consumer(), "from", p.Checkpoint, "snapshot", p.Loading)
	for p.Loading {
		if p, err = r.copyLoad(ctx, w, p); err != nil {
			return err
		}
	}
	return r.copyChanges(ctx, w, p)
}

// open connects to the destination.
func (r *runner) open(ctx context.Context) (w Writer, _ Progress, _ error) {
	r.discards.connecting()
	r.deadLetters.connecting()
	return r.destination.Open(ctx, Session{
		Name:      r.cfg.Name,
		Partition: r.cfg.Keys.Partition,
		Returning: r.owner.claimed,
		Timeline:  r.partitions.timeline,
		Settings:  r.settings,
		Admit: func(stored Progress) error {
			if err := r.owner.admit(ctx, stored); err != nil {
				return err
			}
			if err := r.partitions.checkOwn(stored); err != nil || r.owner.claimed {
				return err
			}
			return r.trial.admit(stored)
		},
		CheckSibling: r.partitions.checkSibling,
		Schema:       r.schema,
		DeadLetters:  r.cfg.DeadLetters,
		Resend:       slices.Concat(r.loads.resends(), r.reloads.mends()),
		Reloads:      r.reloads.plan,
		Receipts:     auditor{r.source, r.reporter, r.stored}.SinkLedger,
		retiring:     slices.DeleteFunc(slices.Clone(r.orders), func(o client.SinkReload) bool { return !o.Retire }),
		HasLetter:    func(key []byte) bool { return len(r.deadLetters.letters.of(Escaped(key))) > 0 },
		Refuse:       func(c client.Change, reason error) error { return r.deadLetters.refuse(ctx, w, c, reason) },
		Unwanted:     r.discards.orders.versions,
		Announce:     func(ctx context.Context, length uint64) error { return r.numbers.announce(ctx, w, length) },
		Committed:    r.losses.noteCommitted,
		replaying:    &r.deadLetters.replaying,
		requests:     r.requests,
	})
}

// claim makes this instance the owner of the stored progress, or of a new one. That comes before
// any data, so that two instances that start together cannot load two different snapshots.
func (r *runner) claim(ctx context.Context, w Writer, p Progress, acknowledged client.Timestamp) (_ Progress, err error) {
	if err := r.partitions.checkDrops(); err != nil {
		return p, err
	}
	r.partitions.noteOwn(p)
	if p.Version == 0 {
		p, err = r.firstProgress(ctx)
	} else {
		err = r.owner.askForName(ctx, p)
	}
	if errors.Is(err, errNewSibling) {
		return p, err
	} else if err != nil {
		return p, Fatal(err)
	}
	if p, err = r.checkResumable(ctx, w, p, acknowledged); err != nil {
		return p, err
	}
	if p.Version == earlierVersion {
		if p, err = r.upgrade(ctx, r.source, p); err != nil {
			return p, Fatal(err)
		}
	}
	if err := r.numbers.probe(ctx, w); err != nil {
		return p, err
	}
	r.deadLetters.resume(p)
	if p, err = r.owner.claim(ctx, w, p, r.commit); err != nil {
		return p, err
	}
	p.Letters = r.deadLetters.letters.list()
	r.noteStored(w, p)
	r.reloads.opened.Store(new(p))
	return p, nil
}

// checkResumable fails if the cluster or the destination has lost something that p counts on, or if the command line does not suit p.
func (r *runner) checkResumable(ctx context.Context, w Writer, p Progress, acknowledged client.Timestamp) (_ Progress, err error) {
	if err := r.source.checkHistory(ctx, p); err != nil {
		return p, err
	}
	if p, err = r.numbers.checkLatest(ctx, p); err != nil {
		return p, err
	}
	if p, err = r.losses.checkAcknowledged(p, acknowledged); err != nil {
		return p, err
	}
	if err := r.losses.checkLength(ctx, w, p); err != nil {
		return p, err
	}
	if p, err = r.losses.checkKnown(ctx, p); err != nil {
		return p, err
	}
	if p, err = r.noteLostRanges(ctx, w, p); err != nil {
		return p, err
	}
	if !r.owner.claimed {
		if err := cmp.Or(r.partitions.checkSnapshots(p), r.checkOrders(p), r.loads.checkOrdered(w, p, r.partitions.others())); err != nil {
			return p, Fatal(err)
		}
		if err := r.trial.admitSources(r.partitions.with(p)); err != nil {
			return p, err
		}
	}
	return r.discards.resume(ctx, w, p)
}

// register follows a claim, and settles the sink's name and holds in the cluster. Last is the progress that this
// instance had before it connected, if any. Superseded says that the cluster had told it of a later instance by then.
func (r *runner) register(ctx context.Context, w Writer, p Progress, last *Progress, superseded bool) (_ Progress, err error) {
	// A later instance reports only once it owns its destination. If this one still owns its own, there are two destinations.
	copied := superseded && p.Destination == last.Destination
	if copied || p.Formerly != "" {
		// If the other destination has won some partition's name, it must have all. The cluster checks that again as it moves this name.
		if err := r.partitions.checkAllPresent(ctx); err != nil {
			return p, err
		}
	}
	if p, err = r.owner.secureName(ctx, w, p, copied, r.commit); err != nil {
		return p, err
	}
	if err := r.cfg.worker.checkPlace(ctx, r.reporter, true); err != nil {
		return p, err
	}
	return p, r.owner.placeHolds(ctx, w, p, last, r.partitions.isNew)
}

// prepareTables makes the destination ready for this connection's first row or change.
func (r *runner) prepareTables(ctx context.Context, w Writer, p Progress) (_ Progress, err error) {
	if err := r.loads.abandonResends(ctx, w, p, r.commit); err != nil {
		return p, err
	}
	if err := r.partitions.join(ctx, w); err != nil {
		return p, err
	}
	if err := r.early.checkEarly(ctx, w, p, r.partitions.siblings); err != nil {
		return p, err
	}
	if err := r.loads.holdAddedTables(ctx, p, r.partitions.found); err != nil {
		return p, err
	}
	if p, err = r.loads.adoptSchema(ctx, w, p, r.partitions.others(), r.commit); err != nil {
		return p, err
	}
	if p, err = r.spelling.storeProofs(ctx, w, p, r.commit); err != nil {
		return p, err
	}
	return p, r.early.restoreTombstones(ctx, w, p)
}

// copyLoad does the first of p's loads.
func (r *runner) copyLoad(ctx context.Context, w Writer, p Progress) (_ Progress, err error) {
	if r.deadLetters.replaysBefore(p) {
		if p, err = r.deadLetters.replay(ctx, w, p, r.commit); err != nil {
			return p, err
		}
	}
	if p, err = r.outdateLostRows(ctx, w, p); err != nil {
		return p, err
	}
	if p, err = r.loads.gatherEvidence(ctx, w, p, r.commit); err != nil {
		return p, err
	}
	r.cfg.Log.Info("loading a snapshot", "tables", strings.Join(p.Loads[0].Tables, ","), "again", p.Resending())
	return r.pumpLoad(ctx, w, p)
}

// copyChanges follows the feed from p's checkpoint. It returns nil only at Config.Until.
func (r *runner) copyChanges(ctx context.Context, w Writer, p Progress) (err error) {
	if err := r.reloads.checkLeft(p); err != nil {
		return err
	}
	// Each connection replays, since the destination may have lost the last replay.
	if p, err = r.deadLetters.replay(ctx, w, p, r.commit); err != nil {
		return err
	}
	if p, err = r.pumpReloads(ctx, w, p); err != nil {
		return err
	}
	until := r.cfg.Until
	if r.cfg.DiscardUntil != nil && until != nil && *until == 0 { // The versions that the order means may lie above the checkpoint.
		until = new(min(*r.cfg.DiscardUntil, r.discards.asOf))
	}
	if p, err = r.pumpChanges(ctx, w, p, until); err != nil {
		return err
	}
	return r.partitions.finish(ctx, w, p, r.commit)
}

// pumpChanges moves the changes from p's checkpoint up to until, or for ever if that is nil.
func (r *runner) pumpChanges(ctx context.Context, w Writer, p Progress, until *client.Timestamp) (Progress, error) {
	for until == nil || p.Checkpoint < *until {
		early, err := r.early.findEarly(ctx, w, r.cfg.Keys.Partition, p)
		if err != nil {
			return p, err
		}
		s := stretch{Options: r.changeOptions(p), early: early}
		if s.Until = until; early.until != nil && (until == nil || *early.until < *until) {
			s.Until = early.until
		}
		if s.Until, err = r.stopForRules(p, s.Until); err != nil {
			return p, err
		}
		if p, err = r.pump(ctx, w, p, s); err == nil {
			err = r.reloads.checkLeft(p)
		}
		if err != nil || s.Until == until {
			return p, err
		}
	}
	return p, nil
}

// firstProgress chooses where to begin, and makes sure that the feed will
// serve it: a starting point that is stored stays for good.
func (r *runner) firstProgress(ctx context.Context) (Progress, error) {
	start, err := r.source.Now(ctx)
	switch {
	case err != nil:
		return Progress{}, err
	case r.cfg.From != nil:
		start = *r.cfg.From
	case r.cfg.Until != nil:
		start = min(start, *r.cfg.Until)
	}
	// An acknowledgement under another sink's name would move that one's hold. One
	// that takes the name after this has begun later, however long this instance is paused.
	if err := r.reporter.askForName(ctx, Progress{}); err != nil {
		return Progress{}, err
	}
	if err := r.partitions.checkAllPresent(ctx); err != nil {
		return Progress{}, err
	}
	p := Progress{Version: ProgressVersion, Settings: r.settings, Destination: rand.Text(), Start: start, Checkpoint: start, KnowsLosses: true, OrdersFrom: r.owner.started}
	trial, err := r.source.read(ctx, r.options(p))
	if err != nil {
		return Progress{}, err
	}
	trial.Close()
	if err := r.owner.ack(ctx, start); err != nil { // The trial has made sure that the name is no reader's.
		return Progress{}, err
	}
	p.History = trial.History()
	return r.loads.begin(p), nil
}

// commit stores p, with the dead letters as they are once the destination has judged all that was written.
func (r *runner) commit(ctx context.Context, w Writer, p Progress) (Progress, error) {
	r.reporter.noteWait(awaitsCommit)
	defer r.reporter.noteWait("")
	if err := w.Flush(ctx); err != nil {
		return p, err
	}
	p, err := r.partitions.checkPositions(ctx, p)
	if err != nil {
		return p, err
	}
	if err := r.deadLetters.checkFolded(ctx, p.Checkpoint); err != nil {
		return p, err
	}
	p.Letters = r.deadLetters.settle(ctx, p)
	if p, err = r.discards.noteDiscards(ctx, p); err != nil {
		return p, err
	}
	if p, err = r.discards.keep(ctx, p); err != nil {
		return p, err
	}
	p.Unproved, p.Proving = r.spelling.unprovedIn(p), r.spelling.proving
	p = p.withRequirements().withHashes(r.needs.Tables)
	sealed, err := p.withLoadSealed(r.needs.Tables)
	if err != nil {
		return p, err
	}
	if err := w.Commit(ctx, sealed); err != nil {
		return p, err
	}
	r.losses.noteCommitted()
	r.noteStored(w, p)
	return p, nil
}

func (r *runner) noteStored(w Writer, p Progress) {
	if r.stored.Load() == nil {
		r.numbers.noteCommit(w)
	}
	r.reporter.noteProgress(p, r.partitions.siblingsFor(p)) // First, so that whoever follows p reports it.
	r.stored.Store(&p)
	if p.Loading {
		r.reporter.setState(client.SinkLoading)
		return
	}
	r.reporter.setState(client.SinkRunning)
	r.metrics.checkpoint.Set(float64(p.Checkpoint.Time().UnixMilli()) / 1000)
}
