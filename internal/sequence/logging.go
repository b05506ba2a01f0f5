package sequence

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// This file is what a Sequencer does for the log of decisions.

const (
	// The batches cease to be complete after maxIdle without a logged transaction. The stores then need no guards.
	maxIdle = 5 * time.Second
	// An empty batch only moves the checkpoint. It follows the one before by at least emptyBatchGap.
	emptyBatchGap = 5 * time.Millisecond
	// maxBatchGuards bounds the guards of one batch.
	maxBatchGuards = 4096
)

// Terms are what the cluster's records let an epoch do at present.
type Terms struct {
	Timeline uint64
	// A logged transaction is stamped only if Logs is set, and it began above Floor.
	// Floor must be at or above all timestamps of earlier epochs and earlier timelines.
	Logs  bool
	Floor timestamp.TS
	// Complete says that all new transactions are logged. One that is not is then dropped.
	Complete bool
	// Final, unless it is zero, is the highest stamp. Questions are answered even beyond it.
	Final timestamp.TS
}

// MayComplete reports whether batches may be complete on these terms.
func (t Terms) MayComplete() bool { return t.Complete && t.Logs && t.Final == 0 }

// A Log keeps one epoch's decisions. A Sequencer calls it on its own goroutine, and no method may block.
type Log interface {
	Terms() Terms
	// Begin comes before a stretch of complete batches. It returns a new timestamp, which the first of them follows, or 0 if it has none.
	// End comes after such a stretch, with its last fence, once a later batch that is not complete is durable. See [Bridge].
	Begin() (after timestamp.TS)
	End(last timestamp.TS)
	// Append takes a batch that is not empty, or that follows a stretch of complete ones, and returns its number. Those count from 1.
	Append(*Batch) uint64
	// Durable returns the number up to which every later epoch will find the batches.
	Durable() uint64
	// Publish passes a batch on to capture. It and all earlier ones are durable, unless they were not appended.
	Publish(*Batch)
	// Ask looks for the stamps of transactions that can get none from now on. It calls then in the order of its own
	// calls, and on the Sequencer's goroutine. Step must follow.
	Ask(names []Name, then func([]Verdict))
}

// logging is the part of a Sequencer's state that serves its Log.
type logging struct {
	// Log is set before the first step. Without one, all logged transactions are dropped and no question is answered.
	Log Log

	terms    Terms
	complete bool         // A stretch of complete batches is open.
	covered  timestamp.TS // Its batches reach up to here.
	// A stretch that has ended at endedAt is not over for the Log until the batch with the number endNumber is durable. Zero means none.
	endedAt   timestamp.TS
	endNumber uint64

	loggedAt time.Duration // When a logged transaction was last due.
	closedAt time.Duration // When the last batch was.
	batch    Batch         // The one that the step is filling.
	appended uint64
	serials  []Serial
	recent   recentSerials

	guards    []guardRequest
	inquiries []inquiry
	bars      bars
	// answered says that some seat has verdicts to send.
	answered bool
}

type guardRequest struct {
	Guard
	from *seat
}

// An inquiry is the questions of one message. Once they are barred, fence is the step's.
type inquiry struct {
	from  *seat
	names []Name
	fence timestamp.TS
}

// A heldStep is all that must wait until the batches up to the number awaits are durable.
type heldStep[S any] struct {
	awaits    uint64
	batch     *Batch
	messages  []heldMessage[S]
	inquiries []inquiry
}

type heldMessage[S any] struct {
	to   S
	seat *seat
	*Down
}

func (l *logging) durable() uint64 {
	if l.appended == 0 {
		return 0
	}
	return l.Log.Durable()
}

func (l *logging) hearErrands(from *seat, m *Up) {
	for _, g := range m.Guards {
		l.guards = append(l.guards, guardRequest{g, from})
	}
	if len(m.Questions) > 0 && l.Log != nil {
		l.inquiries = append(l.inquiries, inquiry{from: from, names: m.Questions})
	}
}

// review takes the present terms, and ends a stretch of complete batches that must not go on. It reports whether one may begin.
func (l *logging) review(now time.Duration) (mayComplete bool) {
	if l.Log == nil {
		return false
	}
	timeline := l.terms.Timeline
	l.terms = l.Log.Terms()
	mayComplete = l.terms.MayComplete()
	if l.complete && (!mayComplete || l.terms.Timeline != timeline || now-l.loggedAt > maxIdle) {
		l.complete, l.endedAt, l.endNumber = false, l.covered, l.appended+1
	}
	return mayComplete && l.endNumber == 0
}

// Continue begins an epoch amid a stretch of complete batches, of which the first will follow floor. It comes before the first step.
func (l *logging) Continue(floor timestamp.TS, now time.Duration) {
	l.terms, l.complete, l.covered, l.loggedAt = l.Log.Terms(), true, floor, now
}

// endOnceDurable lets the Log name a gap, now that no successor can take the stretch before it for open.
func (l *logging) endOnceDurable(durable uint64) {
	if l.endNumber != 0 && l.endNumber <= durable {
		l.endNumber = 0
		l.Log.End(l.endedAt)
	}
}

// expectLogged comes before a step takes the timestamps for some logged transactions.
func (l *logging) expectLogged(now time.Duration) {
	if l.loggedAt = now; !l.complete && l.review(now) {
		l.covered = l.Log.Begin()
		l.complete = l.covered != 0
	}
}

// openBatch follows the taking of the step's timestamps, which are those above after. It makes room for so many logged transactions and parts.
func (l *logging) openBatch(after, fence timestamp.TS, logged, parts int, now time.Duration) {
	if l.review(now); l.complete { // The oracle has learned of a final timestamp before it takes a higher one.
		after = l.covered
	}
	l.batch = Batch{Timeline: l.terms.Timeline, After: after, Fence: fence, Complete: l.complete}
	if logged > 0 {
		const perStamp, perPart, perStore = 1, 3, 6 // Usually.
		l.batch.stamps, l.batch.names = make([]byte, 0, perStamp*logged+perPart*parts+perStore*min(parts, len(l.recent))), make([]byte, 0, nameBytes*logged)
		l.recent, l.batch.recent = recentSerials{}, &l.recent
	}
}

// decide reports whether a transaction may have a stamp, and logs that if the transaction is logged.
func (l *logging) decide(b *motion, voters []voter, commit timestamp.TS) bool {
	switch {
	case l.terms.Final != 0 && commit > l.terms.Final:
		return false
	case !b.logged:
		return !l.complete
	case !l.terms.Logs || b.name.Start <= l.terms.Floor || l.bars.has(b.name):
		return false
	}
	l.serials = l.serials[:0]
	for _, v := range voters {
		l.serials = append(l.serials, Serial{v.seat.store, v.seat.incarnation, v.serial})
	}
	l.batch.Add(b.name, commit, l.serials)
	return true
}

// closeBatch stamps the guards, and appends the batch. It returns nil if capture has no use for that.
func (l *logging) closeBatch(fence timestamp.TS, now time.Duration) *Batch {
	n := min(len(l.guards), maxBatchGuards)
	for _, g := range l.guards[:n] {
		stamp := timestamp.TS(0)
		if l.complete && g.Life <= MaxGuardLife {
			stamp, l.batch.Guards = fence, append(l.batch.Guards, g.Guard)
		}
		g.from.guards = append(g.from.guards, stamp)
	}
	l.guards = slices.Delete(l.guards, 0, n)
	mustLog := !l.batch.Empty() || l.endNumber > l.appended
	if !mustLog && (!l.complete || now-l.closedAt < emptyBatchGap) {
		return nil
	}
	l.batch.recent = nil
	batch := new(l.batch)
	if l.covered, l.closedAt = fence, now; mustLog {
		l.appended = l.Log.Append(batch)
	}
	return batch
}

// barAsked bars the transactions that stores have asked about, unless a later epoch might stamp them.
func (l *logging) barAsked(t *tally, fence timestamp.TS, now time.Duration) {
	for i := range l.inquiries {
		l.inquiries[i].fence = fence
		for _, name := range l.inquiries[i].names {
			if name.Start > fence {
				continue
			}
			l.bars.add(name, now)
			if b := t.open.find(name, t.open.hash(name)); b != nil {
				b.drop()
			}
		}
	}
}

func (l *logging) takeInquiries() (barred []inquiry) {
	barred, l.inquiries = l.inquiries, nil
	return barred
}

// ask has the log answer questions that are barred, once all that was stamped before is durable.
func (l *logging) ask(asked inquiry) {
	l.Log.Ask(asked.names, func(verdicts []Verdict) {
		for i, name := range asked.names {
			if name.Start > asked.fence {
				verdicts[i] = Verdict{Later: true}
			}
		}
		asked.from.verdicts, l.answered = append(asked.from.verdicts, verdicts...), true
	})
}

// release sends what has waited for the log.
func (q *Sequencer[S]) release(now time.Duration, send func(S, *Down)) {
	durable := q.durable()
	for q.endOnceDurable(durable); len(q.held) > 0 && q.held[0].awaits <= durable; {
		step := q.held[0]
		q.held[0], q.held = heldStep[S]{}, q.held[1:]
		for _, m := range step.messages {
			if m.seat.held, m.seat.sentAt = m.seat.held-1, now; q.seats[m.to] == m.seat {
				send(m.to, m.Down)
			}
		}
		if step.batch != nil { // After the stores' messages, which are far smaller, and share the network with it.
			q.Log.Publish(step.batch)
		}
		for _, asked := range step.inquiries {
			q.ask(asked)
		}
	}
	if !q.answered {
		return
	}
	q.answered = false
	for _, name := range q.sessions {
		if s := q.seats[name]; len(s.verdicts) > 0 {
			m := &Down{Verdicts: s.verdicts, Window: q.window()}
			s.errands, s.verdicts, s.sentAt = s.errands-len(s.verdicts), nil, now
			send(name, m)
		}
	}
}
