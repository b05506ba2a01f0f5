package sink

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// promptStart is ample time for an instance that is not held up to get a timestamp. See noteStart.
const promptStart = 250 * time.Millisecond

// errSuperseded ends a connection, so that the next one finds out whether the later instance writes to this
// destination too.
var errSuperseded = errors.New("the cluster knows a later copy of this sink")

// ownership decides whether this instance may write to the destination, and moves the sink's holds on the cluster's
// history.
//
// The instance that started last owns the progress. A destination cannot show that it is a backup or a copy, so the
// cluster remembers the latest owner too, and lets only that one move the holds.
type ownership struct {
	*job
	source   *source
	reporter *reporter

	id      string           // Names this instance, as Progress.Owner.
	started client.Timestamp // Orders it among the instances.
	claimed bool             // Whether it has owned the progress, on any connection.
	// contended says that the latest connection was admitted to progress that an earlier instance owns.
	contended bool
	// holdsInPlace says that the cluster's holds are not above what the destination needs.
	holdsInPlace bool
}

// noteStart sets started by a timestamp from the cluster, and returns that timestamp. If the instance was paused, or
// had to wait for the cluster, its start is dated back by that time. Otherwise the local clock plays no part, so only
// an instance that really started later can fence this one.
func (o *ownership) noteStart(ctx context.Context, began time.Time) (now client.Timestamp, err error) {
	var asked time.Time
	for range 2 { // It is not known when a slow answer was made.
		asked = time.Now()
		if now, err = o.source.Now(ctx); err != nil {
			return 0, err
		}
		if time.Since(asked) <= promptStart {
			break
		}
	}
	o.started = now
	if delay := asked.Sub(began) - promptStart; delay > 0 {
		o.started = now.Add(-delay)
	}
	return now, nil
}

// admit fails unless this instance may take, or keep, the stored progress.
func (o *ownership) admit(ctx context.Context, stored Progress) error {
	switch {
	case stored.Version == 0 && o.claimed:
		return Fatal(errors.New("the sink's progress has vanished from the destination; restore it, or load a new destination"))
	case stored.Version == 0:
		return nil
	case !stored.isKnown() || stored.Owner == o.id:
	case o.claimed && stored.OwnerStarted < o.started:
		return Fatal(fmt.Errorf("%w; if none has, the destination has been set back to before this one started, so start it again", ErrFenced))
	case o.claimed:
		return Fatal(ErrFenced)
	case stored.OwnerStarted > o.started:
		// A start that lies in the future was by another cluster's timestamps, and says nothing.
		now, err := o.source.Now(ctx)
		if err != nil || stored.OwnerStarted <= now {
			return Fatal(cmp.Or(err, ErrFenced))
		}
	}
	o.contended = stored.Owner != o.id
	return nil
}

// askForName fails if the cluster knows the sink's name as another destination's. An owner has asked already.
func (o *ownership) askForName(ctx context.Context, p Progress) error {
	if o.claimed {
		return nil
	}
	return o.reporter.askForName(ctx, p)
}

// claim stores this instance as the owner of p.
func (o *ownership) claim(ctx context.Context, w Writer, p Progress, commit commitFunc) (_ Progress, err error) {
	if p.Owner != o.id {
		p.Owner, p.OwnerStarted = o.id, o.started
		if p, err = commit(ctx, w, p); err != nil {
			return p, err
		}
	}
	o.claimed = true
	return p, nil
}

// secureName gives the destination a new id if it has been copied, and moves the sink's name to that id, so that the
// cluster refuses the sink of the copy for good. It also finishes a move that was interrupted.
func (o *ownership) secureName(ctx context.Context, w Writer, p Progress, copied bool, commit commitFunc) (_ Progress, err error) {
	if copied {
		o.cfg.Log.Warn("a later sink of this name writes to a copy of this destination; this one keeps the name, and that one will be refused")
		p.Origin, p.Formerly, p.Destination = p.origin(), p.Destination, rand.Text()
		if o.needs.Numbered { // It gets here only if the cluster has just forgotten the other. See numberGuard.
			p.Renumbered++
		}
		if p, err = commit(ctx, w, p); err != nil {
			return p, err
		}
	}
	if p.Formerly == "" {
		return p, nil
	}
	if err := o.reporter.holdName(ctx); errors.Is(err, errSiblingDiffers) {
		return p, err
	} else if err != nil {
		return p, Fatal(err)
	}
	p.Formerly, o.holdsInPlace = "", false // The sink of the copy has moved them.
	return commit(ctx, w, p)
}

// placeHolds moves the cluster's holds back to what p needs, since the destination may have been restored from a
// backup. Last is the progress that this instance had before it connected, if any. IsNew says that it has begun the
// partition.
func (o *ownership) placeHolds(ctx context.Context, w Writer, p Progress, last *Progress, isNew bool) error {
	if last != nil && p.Checkpoint < last.Checkpoint {
		o.holdsInPlace = false
	}
	if o.holdsInPlace = o.holdsInPlace || last == nil && isNew; o.holdsInPlace {
		return nil
	}
	holds, err := o.neededHolds(ctx, w, p)
	if err != nil {
		return err
	}
	if err := o.reporter.holdName(ctx); err != nil { // First, so that an earlier instance no longer moves them.
		return Fatal(err)
	}
	if err := o.reporter.askAsOwner(ctx, holds); err != nil {
		return Fatal(err)
	}
	o.holdsInPlace = true
	return nil
}

// hold acknowledges a stored checkpoint, unless the name has passed to another destination or a later instance. That
// instance may have moved the hold back for a backup, while this one is still trying to reach the destination that was
// lost.
func (o *ownership) hold(ctx context.Context, ts client.Timestamp, last *lastStored) error {
	err := o.reporter.askAsOwner(ctx, nil)
	if err == nil && !o.reporter.isSuperseded() {
		err = o.ack(ctx, ts)
	}
	if stored := last.Load().Checkpoint; err == nil && stored < ts { // The destination has gone back meanwhile.
		err = o.reporter.askAsOwner(ctx, map[string]client.Timestamp{o.cfg.Consumer(): stored})
	}
	if _, taken := errors.AsType[*nameTakenError](err); taken {
		return Fatal(err)
	}
	return err
}

// ack fails for good or not at all, since the client retries whatever can be retried.
func (o *ownership) ack(ctx context.Context, ts client.Timestamp) (err error) {
	if as := o.reporter.current(); as.Destination != "" {
		err = o.source.AckAsSink(ctx, as.Name, ts, as)
	} else { // It is about to store its first progress.
		err = o.source.Ack(ctx, as.Name, ts)
	}
	if _, behind := errors.AsType[*client.ResumeTooOldError](err); err == nil || behind {
		return nil // A reader that the horizon has overtaken may yet go on. If not, it will say so.
	}
	return Fatal(fmt.Errorf("acknowledge %s as consumer %q: %w", ts, o.cfg.Consumer(), err))
}

// neededHolds says, for each of the sink's consumers, from when the destination needs history.
func (j *job) neededHolds(ctx context.Context, w Writer, p Progress) (holds map[string]client.Timestamp, err error) {
	holds = map[string]client.Timestamp{j.cfg.Consumer(): p.Checkpoint}
	if f, ok := w.(Ledger); ok {
		holds[j.cfg.Name+j.needs.FollowerSuffix], err = f.Followed(ctx)
	}
	return holds, err
}
