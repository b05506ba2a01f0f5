package sequence

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A transaction is dropped once a part is lateFactor times as late as is usual, within these bounds.
	minLate, maxLate, lateFactor = 500 * time.Millisecond, 5 * time.Second, 8
	// A drop is remembered for so long, so that a part that comes late is not kept locked while it waits for the others.
	dropMemory = 20 * time.Second
	// maxDrops bounds the drops that are remembered. The oldest are forgotten first, which costs only that wait.
	maxDrops = 1 << 17
	// A message has room for minAnswers more answers than is usual in its session, so that few must grow.
	minAnswers = 16
	// maxSpareBallots are kept for reuse, which is a quarter of a second's worth at full size.
	maxSpareBallots = 1 << 16
)

// A voter is where an answer goes.
type voter struct {
	seat   *seat
	ticket uint64
	serial uint64
}

// A ballot is the votes of one transaction.
type ballot struct {
	hash   uint64
	next   *ballot // In its bucket.
	name   Name
	count  uint8
	heard  uint64  // A bit for each part.
	voters []voter // Those that have yet to be answered.
	// The stamp must be above floor, and wait until round is confirmed.
	floor timestamp.TS
	round uint64
	began time.Duration
	uses  uint32 // How many transactions it has served before.

	dropped, logged bool
	room            [2]voter
}

// A motion is a transaction whose parts are all in favour, and which waits for its stamp.
type motion struct {
	name   Name
	floor  timestamp.TS
	round  uint64
	count  uint8
	logged bool
}

// A use is a ballot for as long as it serves one transaction.
type use struct {
	*ballot
	number uint32
}

func (u use) over() bool { return u.uses != u.number }

// A tally counts votes, and forgets a transaction once it has heard all its parts.
type tally struct {
	open ballots
	// Each open ballot is in one of these, by age. They also have some that have closed.
	young, drops []use
	// ready has the motions, and voters those of each in turn. A step reads both from end to end, which misses no cache.
	ready  []motion
	voters []voter
	// The last of the spare ballots is likely to be in the cache. A new one never is, and costs the collector as much again.
	spare []*ballot
	// spread is the mean time from a transaction's first vote to its last.
	spread  time.Duration
	spreads peak
}

// add counts a vote.
func (t *tally) add(from voter, v *Vote, hash uint64, floor timestamp.TS, round uint64, now time.Duration) {
	b := t.open.find(v.Name, hash)
	if b == nil {
		b = t.blank()
		b.hash, b.name, b.count, b.floor, b.round, b.began, b.logged = hash, v.Name, v.Count, v.Start, round, now, v.Serial != 0
		if b.voters = b.room[:0]; v.Count > 1 {
			t.open.insert(b)
			t.young = append(t.young, use{b, b.uses})
		}
	}
	b.voters = append(b.voters, from)
	if b.dropped || v.Against || v.Count != b.count || b.heard&(1<<v.Index) != 0 || b.logged != (v.Serial != 0) {
		b.drop()
	}
	b.heard, b.floor, b.round = b.heard|1<<v.Index, max(b.floor, floor), min(b.round, round)
	if b.heard != 1<<b.count-1 {
		return
	}
	if b.count > 1 {
		t.open.remove(b)
		// A few stragglers must not make everything wait, so one transaction moves the mean only a little.
		t.spread += (min(now-b.began, 4*t.spread+time.Millisecond) - t.spread) / 64
		t.spreads.observe(t.spread, now)
	}
	if !b.dropped {
		t.ready, t.voters = append(t.ready, motion{b.name, b.floor, b.round, b.count, b.logged}), append(t.voters, b.voters...)
	}
	t.reuse(b)
}

// settle offers each motion in turn, and forgets those that have been answered.
func (t *tally) settle(answered func(*motion, []voter) bool) {
	ready, voters, next := t.ready[:0], t.voters[:0], 0
	for i := range t.ready {
		m := &t.ready[i]
		own := t.voters[next:][:m.count]
		if next += len(own); !answered(m, own) {
			ready, voters = append(ready, *m), append(voters, own...)
		}
	}
	t.ready, t.voters = ready, voters
}

func (t *tally) blank() *ballot {
	if len(t.spare) == 0 {
		return new(ballot)
	}
	b := t.spare[len(t.spare)-1]
	t.spare = t.spare[:len(t.spare)-1]
	return b
}

// reuse takes a ballot that is not open.
func (t *tally) reuse(b *ballot) {
	if b.uses, b.heard, b.dropped = b.uses+1, 0, false; len(t.spare) < maxSpareBallots {
		t.spare = append(t.spare, b)
	}
}

func (b *ballot) drop() {
	b.dropped = true
	answer(b.voters, 0)
	b.voters = b.room[:0]
}

func answer(voters []voter, commit timestamp.TS) {
	for _, v := range voters {
		if v.seat.answers == nil {
			v.seat.answers = make([]Answer, 0, min(v.seat.unanswered, v.seat.usualAnswers+minAnswers))
		}
		v.seat.answers = append(v.seat.answers, Answer{v.ticket, commit})
	}
}

// expire drops the transactions that have waited too long for a part.
func (t *tally) expire(now time.Duration) {
	late := min(max(lateFactor*t.spreads.get(now), minLate), maxLate)
	for ; len(t.young) > 0 && (t.young[0].over() || now-t.young[0].began > late); t.young[0], t.young = (use{}), t.young[1:] {
		if u := t.young[0]; !u.over() {
			u.drop()
			t.drops = append(t.drops, u)
		}
	}
	for ; len(t.drops) > maxDrops || len(t.drops) > 0 && (t.drops[0].over() || now-t.drops[0].began > dropMemory); t.drops[0], t.drops = (use{}), t.drops[1:] {
		if u := t.drops[0]; !u.over() {
			t.open.remove(u.ballot)
			t.reuse(u.ballot)
		}
	}
}
