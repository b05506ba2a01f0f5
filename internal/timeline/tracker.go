package timeline

import (
	"errors"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// minEvidenceAge is a little more than a timeline's settled timestamp trails the
	// present. Evidence reaches at least this far back even in a replay of changes that
	// were settled long ago. A backup taken just after such a position has not recorded
	// them as settled yet, and needs the evidence to accept it.
	minEvidenceAge = 4 * time.Second
	// maxLookBack bounds the evidence that a new feed gathers from below its start.
	// Nothing settles while any range has no quorum, and feeds of other keys must not
	// have to read the whole outage. A backup from earlier in the outage has a lower
	// mark than the feed's positions claim, so it refuses them without the evidence.
	maxLookBack = 10 * time.Second
)

// evidenceFloor returns how far down the evidence of a position at ts may reach, if that is above
// the settled timestamp that its node has heard. The stores keep no more than that below the horizon.
// It allows for two windows of minEvidenceAge with some slack, and for a look back.
func evidenceFloor(ts, settled timestamp.TS) timestamp.TS {
	return min(settled, ts.Add(-minEvidenceAge)).Add(minEvidenceAge - maxLookBack)
}

// A Tracker gives each checkpoint of one feed its evidence, from the sums that
// the checkpoints have anyway. All its state is in the latest position, so a feed
// that is resumed from there goes on as if it had not been broken.
type Tracker struct {
	at      Position
	keys    Keys
	settled timestamp.TS // As heard at the last Advance.
	before  timestamp.TS // Where that began.
}

// Track begins at start. Unless start has evidence about the same keys, the caller
// must call LookBack before Advance.
func Track(start Position, keys Keys) *Tracker {
	if start.Keys != keys {
		start.Keys, start.Older, start.Newer = "", Window{}, Window{}
	}
	return &Tracker{at: start, keys: keys}
}

// Position returns the latest checkpoint's position, or else the start's.
func (t *Tracker) Position() Position { return t.at }

// LookBack gives the start its evidence, if it has none. A new feed does not deliver
// the changes just below its start. But its snapshot shows their effects and each of its
// checkpoints vouches for them, so their loss must be noticed too.
//
// It calls count for the sum of the feed's changes above from and at or below until.
// If that fails with a *timestamp.TooOldError, it counts from the horizon instead.
func (t *Tracker) LookBack(count func(from, until timestamp.TS) (change.Sum, error)) error {
	if t.at.Keys != "" {
		return nil
	}
	for from, until := max(t.at.Settled, t.at.TS.Add(-maxLookBack)), t.at.TS; from < until; {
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
// and whose changes add up to sum.
func (t *Tracker) Advance(next Position, sum change.Sum) Position {
	older, newer := t.at.Older, t.at.Newer
	older.Sum, newer.Sum = older.Sum.Plus(sum), newer.Sum.Plus(sum)
	if newer.From <= min(next.Settled, next.TS.Add(-minEvidenceAge)) {
		older, newer = newer, Window{From: next.TS}
	}
	t.settled, t.before = next.Settled, t.at.TS
	// Claiming more than the evidence needs would make older backups refuse the position.
	next.Settled = min(next.Settled, older.From)
	next.Keys, next.Older, next.Newer = t.keys, older, newer
	t.at = next
	return next
}

// Overlong reports whether the position from Advance must be shortened before it is handed out. That
// is so when one checkpoint has covered a long time, or when much has been settled at once after an outage.
func (t *Tracker) Overlong() bool {
	return t.at.TS > t.settled && t.at.Older.From < evidenceFloor(t.at.TS, t.settled)
}

// Shorten replaces overlong evidence by what a feed that began at the position would have, or by
// all the unsettled changes of its last checkpoint if those are more.
// It calls count for the sum of the feed's changes above from and at or below until.
func (t *Tracker) Shorten(count func(from, until timestamp.TS) (change.Sum, error)) (Position, error) {
	if !t.Overlong() {
		return t.at, nil
	}
	from := max(t.settled, min(t.before, t.at.TS.Add(-maxLookBack)))
	sum, err := count(from, t.at.TS)
	if err == nil {
		t.at.Settled = t.settled
		t.supply(Window{from, sum})
	}
	return t.at, err
}
