package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Hedge says when a Reader follows a shard on two capture nodes, and takes each change from the first to bring it.
// That doubles the shard's traffic while it lasts. It does not apply to a snapshot or a long catch-up.
type Hedge int

const (
	// HedgeWhenLate adds a second node once the first is late and the second is further on.
	// It keeps both for as long as each is sometimes well ahead of the other.
	HedgeWhenLate Hedge = iota
	// HedgeAlways also spares the first delay, of about a tenth of a second. It is not the default because it
	// doubles the traffic of a quiet cluster too. journal/reading-two-nodes.md has the figures.
	HedgeAlways
	// HedgeNever leaves a node only once that has failed, is silent for Config.Silence, or trails another by 200 ms.
	HedgeNever
)

var hedgeNames = [...]string{"late", "always", "never"}

// String, Set and Type make a Hedge a flag.
func (h Hedge) String() string { return hedgeNames[h] }

// Set reads what String returns.
func (h *Hedge) Set(text string) error {
	i := slices.Index(hedgeNames[:], text)
	if i < 0 {
		return fmt.Errorf("%q is not late, always or never", text)
	}
	*h = Hedge(i)
	return nil
}

// Type names the flag's value.
func (*Hedge) Type() string { return "WHEN" }

const (
	// worthwhile is the least lead that is worth a second stream, beyond the usual time between two checkpoints.
	worthwhile = 20 * time.Millisecond
	// idleGap is the time between an idle cluster's checkpoints.
	idleGap = 250 * time.Millisecond
	// muteAfter is longer than any live node goes without a message.
	muteAfter = 450 * time.Millisecond
	// Two streams are kept for trialTime, and each for keepTime after it was last well ahead.
	trialTime, keepTime = 2 * time.Second, 10 * time.Second
	// The pause between two looks at the other nodes doubles up to maxLookPause while the feed is late,
	// and that after a second stream which did not help doubles from minRest to maxRest.
	maxLookPause     = 2 * time.Second
	minRest, maxRest = 500 * time.Millisecond, 30 * time.Second
	// A feed that is further behind than liveWithin is catching up, perhaps from the stores, which must not be asked twice.
	liveWithin = 5 * time.Second
)

// A tempo learns how a feed's checkpoints usually arrive, and says when to look for a second node and when to give one up.
// It goes mainly by arrivals, since timestamps leap ahead of all clocks when the oracle changes, and then stand nearly still.
type tempo struct {
	interval time.Duration // The feed's.
	gap      time.Duration // The usual time between two checkpoints.
	leastAge time.Duration // Of a checkpoint on arrival. It includes the difference between the clocks.
	lastAt   time.Time
	// lateSince is zero if the last checkpoint was about as young as any.
	lateSince time.Time
	// waited is the time spent waiting for the nodes since countedFrom. A feed whose caller is slow spends little.
	waited      time.Duration
	countedFrom time.Time

	lookAt, restUntil time.Time
	lookPause, rest   time.Duration
}

// lead is how far a node must be ahead of another for that to count.
func (t *tempo) lead() time.Duration { return max(t.gap, t.interval) + worthwhile }

// patience is how long a checkpoint may be in coming.
func (t *tempo) patience() time.Duration { return 2 * t.lead() }

// arrived notes a checkpoint. It reports whether the feed has been late for so long that this must count as usual.
func (t *tempo) arrived(checkpoint Timestamp, now time.Time) (adrift bool) {
	const memory = 16
	age := now.Sub(checkpoint.Time())
	if t.lastAt.IsZero() {
		t.leastAge = age
	} else {
		t.gap += (min(now.Sub(t.lastAt), idleGap) - t.gap) / memory
	}
	t.lastAt, t.leastAge = now, min(t.leastAge, age)
	if age-t.leastAge > t.patience() {
		t.lateSince = cmp.Or(t.lateSince, now)
		if adrift = now.Sub(t.lateSince) > trialTime; !adrift {
			return false
		}
		t.leastAge = age
	} else {
		t.lookAt, t.lookPause = time.Time{}, 0
	}
	t.lateSince, t.waited, t.countedFrom = time.Time{}, 0, now
	return adrift
}

// late reports whether checkpoints come late although the caller waits for them.
func (t *tempo) late(now time.Time) bool {
	return !t.lateSince.IsZero() && t.waited > now.Sub(t.countedFrom)/2
}

// look reports whether the other nodes may be asked now, and if so counts that.
func (t *tempo) look(now time.Time) bool {
	if now.Before(t.lookAt) {
		return false
	}
	t.lookPause = min(max(2*t.lookPause, worthwhile), maxLookPause)
	t.lookAt, t.waited, t.countedFrom = now.Add(t.lookPause), 0, now
	return true
}

// ended notes that the feed is back to one stream.
func (t *tempo) ended(helped bool, now time.Time) {
	if t.rest = min(max(2*t.rest, minRest), maxRest); helped {
		t.rest = 0
	}
	t.restUntil = now.Add(t.rest)
}

// A standing is how one of two streams compares with the other.
type standing struct {
	// owed is a checkpoint that the other stream brought at owedSince, and that this one has yet to reach. Otherwise it is 0.
	owed      Timestamp
	owedSince time.Time
	keptUntil time.Time
}

// compare takes the stream's checkpoint and the feed's. It returns for how long the stream has been behind.
func (s *standing) compare(own, feed Timestamp, now time.Time) time.Duration {
	if own >= s.owed {
		s.owed = 0
	}
	if s.owed == 0 {
		if s.owedSince = now; own < feed {
			s.owed = feed
		}
	}
	return now.Sub(s.owedSince)
}
