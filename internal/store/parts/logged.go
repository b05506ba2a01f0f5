package parts

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file has the store's dealings with the log of decisions.
//
// Capture may deliver a logged transaction as soon as its stamp is in the log. So a logged part that is sealed asks the
// log, and that decides. Only if the verdict is unsure does it take a [txn.Stance], and ask the other anchors as well.

// SetDecisionLog takes the cluster's setting, which may be nil.
func (t *Tracker) SetDecisionLog(setting *pb.DecisionLog) { t.setting = setting }

// Logs reports whether a new part is to be logged. If stores disagree, the oracle drops the transaction.
func (t *Tracker) Logs(start timestamp.TS) bool { return t.setting.Logs(uint64(start)) }

// NextSerial numbers a logged part that has been proposed. The numbers count from 1.
func (t *Tracker) NextSerial() uint64 {
	t.serial++
	return t.serial
}

// Guard has the oracle log a guard, in this session or a later one. It calls then once: with the guard's
// stamp, which the highest fence has reached by then, or with zero if the log is not complete at present.
func (t *Tracker) Guard(keys span.Span, life time.Duration, then func(stamp timestamp.TS)) {
	t.session.Guard(sequence.Guard{Span: keys, Life: life}, func(stamp timestamp.TS) {
		t.clock.Observe(stamp)
		then(stamp)
	})
}

// askLog puts the question for a sealed part.
func (t *Tracker) askLog(p *part) {
	id := p.anchor.Holder().ID
	p.consulting = true
	t.session.Ask(sequence.Name{Start: id.Start, Digest: [16]byte([]byte(id.Digest))}, func(v sequence.Verdict) { t.takeVerdict(p, v) })
}

func (t *Tracker) takeVerdict(p *part, v sequence.Verdict) {
	t.clock.Observe(v.Commit)
	switch p.consulting, p.stamp = false, v.Commit; {
	case p.ending || !t.stillLeads(p) || p.anchor.Holder().Decided():
	case v.Later:
		p.askAt = t.clock.Now + askAgainAfter
	case v.Unsure:
		p.consulting, t.wishes = true, append(t.wishes, p)
	case v.Commit != 0:
		p.anchor.StampFromLog(v.Commit)
		t.end(p)
	default:
		p.anchor.Recover(0)
		t.end(p)
	}
}

// confirmWishes is TakeEndings for the commands that confirm a leader, whose part then is willing.
func (t *Tracker) confirmWishes(run func(rangeID uint64, c txn.Command, done func(reply any, err error))) {
	wishes := t.wishes
	t.wishes = nil
	for _, w := range wishes {
		if !t.stillLeads(w) {
			continue
		}
		run(w.anchor.Holder().Range(), txn.Confirm(w.anchor), func(_ any, err error) {
			if w.consulting, w.askAt = false, 0; err == nil && !w.ending && t.stillLeads(w) {
				w.anchor.SetStance(txn.Willing)
				w.unsure = w.anchor.Others()
			}
		})
	}
}
