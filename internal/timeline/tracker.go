package timeline

import (
	"errors"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// minEvidenceAge is a little more than a timeline's settled timestamp trails
	// the present. Evidence reaches at least this far back even where all is long
	// settled, so that a position read from the past is as good as one read live:
	// it is accepted by any copy of the disks that was taken after it.
	minEvidenceAge = 4 * time.Second
	// maxOwed bounds how far a new feed looks back before its start. Nothing
	// settles while any range has no quorum, and feeds of other keys must not
	// have to read all of that time.
	maxOwed = 10 * time.Second
)

// A Tracker gives each checkpoint of one feed its evidence, from the sums that
// the checkpoints have anyway. All its state is in the latest position, so a feed
// that is resumed from there goes on as if it had not been broken.
type Tracker struct {
	at   Position
	keys Keys
}

// Track begins at start. Unless that has evidence about the same keys, evidence is
// owed for the changes just below it. The feed does not deliver those, but a
// snapshot shows their effects, and every checkpoint claims them.
func Track(start Position, keys Keys) *Tracker {
	if start.Keys != keys {
		start.Keys, start.Older, start.Newer = "", Window{}, Window{}
	}
	return &Tracker{at: start, keys: keys}
}

// Position returns the latest checkpoint's position, or else the start's.
func (t *Tracker) Position() Position { return t.at }

// owed returns where the start's evidence must begin.
func (t *Tracker) owed() timestamp.TS { return max(t.at.Settled, t.at.TS.Add(-maxOwed)) }

// Pay gives the start its evidence, if that is owed. It calls count for the sum
// of the feed's changes above from and at or below until, and makes do with a
// shorter interval if that fails with a *timestamp.TooOldError.
func (t *Tracker) Pay(count func(from, until timestamp.TS) (change.Sum, error)) error {
	if t.at.Keys != "" {
		return nil
	}
	for from, until := t.owed(), t.at.TS; from < until; {
		sum, err := count(from, until)
		if old, ok := errors.AsType[*timestamp.TooOldError](err); ok && old.Horizon > from {
			from = old.Horizon
			continue
		}
		if err == nil {
			t.supply(Window{from, sum})
		}
		return err
	}
	t.supply(Window{From: t.at.TS})
	return nil
}

func (t *Tracker) supply(w Window) {
	t.at.Keys, t.at.Older, t.at.Newer = t.keys, w, Window{From: t.at.TS}
}

// Advance moves to the next checkpoint, whose position without evidence is next,
// and whose changes add up to sum. Nothing may be owed.
func (t *Tracker) Advance(next Position, sum change.Sum) Position {
	older, newer := t.at.Older, t.at.Newer
	older.Sum, newer.Sum = older.Sum.Plus(sum), newer.Sum.Plus(sum)
	if newer.From <= min(next.Settled, next.TS.Add(-minEvidenceAge)) {
		older, newer = newer, Window{From: next.TS}
	}
	// The position claims no more to be settled than its evidence needs.
	next.Settled = min(next.Settled, older.From)
	next.Keys, next.Older, next.Newer = t.keys, older, newer
	t.at = next
	return next
}
