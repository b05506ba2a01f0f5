package lockquota

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A store is crowded with crowdedTxns, or with one for every keysPerTxn of the limit on a
	// transaction if that is more. Each writer may then open writerTxns.
	crowdedTxns, keysPerTxn, writerTxns = 4096, 8, 64
	// Up to strandedTxns more do not count while their primaries' ranges are silent, since nobody can end those.
	strandedTxns = 16 * writerTxns
	// A writer's share of refusals is over about so many of its prewrites, and fades in about fadeTime.
	shareMemory, fadeTime = 32, 200 * time.Millisecond
	// A writer that has nothing open is forgotten after writerMemory, and its weight fades in about that time.
	writerMemory = 2 * time.Second
	// A transaction has settled in once it has been open for settleTime, which few are even in an overload,
	// or for writerMemory if it is lasting and too few are being opened to make half a crowd in settleTime.
	settleTime = 10 * time.Second
)

var (
	errCrowded = errors.New("the store has too many open transactions, and this writer has its share of them")
	errSilent  = errors.New("the store has too many open transactions, and the range of this one's primary key does not answer")
)

// An openLimit bounds the transactions that are open on a store.
//
// Each that grows old must be pushed again and again. Clients that are too busy to end their transactions
// begin more all the same, and their prewrites wait in no queue, so nothing else would refuse them
// before pushing had taken all of the store's time. In a crowded store each writer may therefore open only
// a few more. There is no bound on all together but the [Quota], so no writer can use up another's share.
type openLimit struct {
	// silent reports whether a primary's range has long answered no push.
	silent func(primary string) bool

	// settled counts those that had settled in at the last call of Review, if there were many.
	settled int
	writers map[txn.Writer]*share
	now     time.Duration
}

// A share is what one writer has opened in a crowd. Some of it may have ended since.
type share struct {
	opened   []*opening
	stranded int     // How many of them were found not to count.
	refused  float64 // The part of its latest prewrites.
	weight   float64 // How many transactions it has opened of late.
	// These are when it last sent a prewrite, and when opened was last gone through.
	askedAt, countedAt time.Duration
}

// An opening is a transaction, with the ranges in which it was let in and may not have ended.
type opening struct {
	start   timestamp.TS
	claims  []claim
	primary string
}

// takes adds a claim, unless that is of another transaction. A range keeps each primary's locks apart, so each counts as one there.
func (o *opening) takes(next claim) bool {
	if o.start != next.start {
		return false
	}
	if i := slices.IndexFunc(o.claims, func(c claim) bool { return c.rangeID == next.rangeID }); i >= 0 {
		return o.claims[i].mark == next.mark
	}
	o.claims = append(o.claims, next)
	return true
}

func (q *Quota) crowdSize() int { return max(crowdedTxns, q.Limit.Keys/keysPerTxn) }

// reviewOpen counts the transactions that have settled in.
func (q *Quota) reviewOpen(fence timestamp.TS, now time.Duration) {
	c := &q.open
	if c.settled = 0; q.Open < q.crowdSize()/2 {
		return
	}
	var young, lasting int
	for _, h := range q.tables.Holders() {
		switch age := now - h.Since(); {
		case age >= settleTime:
			c.settled++
		case age < writerMemory:
			young++
		case h.Lasting(fence):
			lasting++
		}
	}
	if young*int(settleTime/writerMemory) < q.crowdSize()/2 {
		c.settled += lasting
	}
}

// AdmitOpen is like [Quota.AdmitSize], for the number of open transactions. It must be asked first.
func (q *Quota) AdmitOpen(e *txn.Effects, t *txn.Table, w txn.Writer) *kvrpcpb.PrewriteResponse {
	// A sealed part holds the checkpoint until it has asked every other anchor.
	if e.Questions > 0 && q.questions+q.questionsInFlight+e.Questions > sequence.MaxQuestions {
		return txn.Unavailable()
	}
	if w == 0 || q.Open+len(q.inFlightOf) < q.crowdSize() {
		return nil
	}
	c, next := &q.open, claimOf(e, t)
	if next.heldIn(t) {
		return nil
	}
	s := c.writers[w]
	if s == nil {
		if c.writers == nil {
			c.writers = map[txn.Writer]*share{}
		}
		s = &share{}
		c.writers[w] = s
	}
	s.askedAt, s.refused = c.now, s.refused-s.refused/shareMemory
	for _, o := range s.opened {
		if o.takes(next) {
			return nil
		}
	}
	primary := e.ID().Primary
	if c.silent(primary) { // This is no sign of an overload, so it has nobody shed.
		return txn.BeginAgain(errSilent)
	}
	if s.usedUp() && s.countedAt != c.now {
		s.countedAt = c.now
		q.recount(s)
	}
	if s.usedUp() {
		s.refused += 1.0 / shareMemory
		return txn.BeginAgain(errCrowded)
	}
	s.opened, s.weight = append(s.opened, &opening{e.Start(), []claim{next}, primary}), s.weight+1
	return nil
}

func (s *share) usedUp() bool { return len(s.opened)-s.stranded >= writerTxns }

// recount drops the transactions that have ended, and counts those that are stranded.
func (q *Quota) recount(s *share) {
	s.opened = slices.DeleteFunc(s.opened, func(o *opening) bool {
		for ; len(o.claims) > 0; o.claims = o.claims[1:] {
			if q.stands(o.claims[0]) {
				return false
			}
		}
		return true
	})
	s.stranded = 0
	for _, o := range s.opened {
		if s.stranded < strandedTxns && q.open.silent(o.primary) {
			s.stranded++
		}
	}
}

// Tick returns the part of their prewrites that most writers are being refused. Each counts by the transactions
// that it opens, since connections and refusals cost it nothing. One share more counts as refused nothing,
// so that a client that only sits on its locks has nobody shed, even while no other writes.
//
// To shed new transactions does not thin a crowd that has settled in. So the part is zero unless the others make half a crowd.
func (q *Quota) Tick(now time.Duration) (refused float64) {
	c := &q.open
	fade := func(in time.Duration) float64 { return float64(in) / float64(in+now-c.now) }
	var shares []*share
	total := float64(writerTxns)
	maps.DeleteFunc(c.writers, func(_ txn.Writer, s *share) bool {
		s.refused, s.weight = s.refused*fade(fadeTime), s.weight*fade(writerMemory)
		if now-s.askedAt < writerMemory {
			shares, total = append(shares, s), total+s.weight
			return false
		}
		if now-s.countedAt >= writerMemory {
			s.countedAt = now
			q.recount(s)
		}
		return len(s.opened) == 0
	})
	if c.now = now; c.settled > 0 && q.Open-c.settled < q.crowdSize()/2 {
		return 0
	}
	slices.SortFunc(shares, func(a, b *share) int { return cmp.Compare(b.refused, a.refused) })
	var sum float64
	for _, s := range shares {
		if sum += s.weight; sum > total/2 {
			return s.refused
		}
	}
	return 0
}
