package txn

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// This file has what is special about logged parts. Any leader may commit one on the word of the log of
// decisions, and not only the leader that voted. So to seal it does not show that it will not commit.

// A Stance is what the leader of a sealed logged part will do, if the log's word does not suffice.
// The leader takes one only after it has confirmed that it still leads, so no successor has acted on an earlier word.
type Stance uint8

const (
	// Undecided is any logged anchor that has taken no stance. It will end by itself, or take one.
	Undecided Stance = iota
	// Willing polls the other anchors. The first of them all decides, and the others end as it has.
	// Each restore of control may change the log's word, so two anchors that went by their own could differ.
	Willing
	// Refusing is the first anchor once it has chosen to roll back. Its successor may choose otherwise until that is replicated.
	Refusing
)

// First reports whether the anchor is the lowest of its transaction.
func (a *Anchor) First() bool {
	return !slices.ContainsFunc(a.Others(), func(other ID) bool { return other.Primary < a.lock.holder.Primary })
}

// Logged reports whether the part's transaction is.
func (a *Anchor) Logged() bool { return a.logged }

// Stance returns what SetStance was last given.
func (a *Anchor) Stance() Stance { return a.stance }

// SetStance changes what the anchor answers to questions.
func (a *Anchor) SetStance(s Stance) { a.stance = s }

// StampFromLog is Stamp for a sealed part. Unlike Recover, it has the anchor tell nobody of a commit that is not yet replicated.
func (a *Anchor) StampFromLog(commit timestamp.TS) {
	if commit < a.lock.minCommit {
		a.Recover(commit)
		return
	}
	a.Stamp(commit)
}

// Confirm does nothing. Like any such command, it succeeds only once the leader has been confirmed since it arrived.
func Confirm(a *Anchor) Command {
	return Command{Kind: Continues, Start: a.lock.holder.Start, Keys: [][]byte{a.lock.Key}, Eval: func(r *Range) Outcome {
		if h := a.lock.holder; h == nil || h.table != r.Table {
			return Outcome{Err: ErrInDoubt}
		}
		return Outcome{}
	}}
}
