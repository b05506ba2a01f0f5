package engine

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// ErrTooManySteps ends an iterator that has used up its [Bounds.MaxSteps].
var ErrTooManySteps = errors.New("the read has stepped over too many keys")

// A fallibleIterator is for the bounds that allow a failure. It remembers that, and makes no move afterwards.
type fallibleIterator struct {
	strictIterator
	survivesDamage bool
	stepsLeft      int
	// Pebble stops a move only at a key, which it looks at anew after each step. These lie beyond all keys until the steps are used up.
	forwardLimit, backwardLimit []byte
	err                         error
}

func (e *Pebble) newFallibleIterator(b Bounds, opts *pebble.IterOptions) *fallibleIterator {
	it := &fallibleIterator{survivesDamage: b.SurviveDamage && e.marked, stepsLeft: b.MaxSteps}
	if b.MaxSteps > 0 {
		it.forwardLimit, it.backwardLimit, opts.SkipPoint = []byte{0xff}, []byte{0}, it.step
	}
	return it
}

// step is told of every key, deleted ones too.
func (it *fallibleIterator) step([]byte) (skip bool) {
	if it.stepsLeft--; it.stepsLeft < 0 {
		it.err, it.forwardLimit[0], it.backwardLimit[0] = ErrTooManySteps, 0, 0xff
	}
	return false
}

func (it *fallibleIterator) note(err error) {
	if !it.survivesDamage || !IsDamage(err) {
		it.e.must(err)
	} else if it.err == nil {
		it.err = errors.Join(ErrDamagedTable, err)
	}
}

func (it *fallibleIterator) moved(state pebble.IterValidityState) bool {
	if state != pebble.IterValid {
		it.note(it.Iterator.Error())
	}
	return state == pebble.IterValid && it.err == nil
}

func (it *fallibleIterator) First() bool { return it.SeekGE([]byte{0}) }

func (it *fallibleIterator) Next() bool {
	return it.err == nil && it.moved(it.NextWithLimit(it.forwardLimit))
}

func (it *fallibleIterator) Prev() bool {
	return it.err == nil && it.moved(it.PrevWithLimit(it.backwardLimit))
}

func (it *fallibleIterator) SeekGE(key []byte) bool {
	return it.err == nil && it.moved(it.SeekGEWithLimit(key, it.forwardLimit))
}

func (it *fallibleIterator) SeekLT(key []byte) bool {
	return it.err == nil && it.moved(it.SeekLTWithLimit(key, it.backwardLimit))
}

func (it *fallibleIterator) Value() []byte {
	value, err := it.ValueAndErr()
	it.note(err)
	return value
}

func (it *fallibleIterator) Error() error { return it.err }
func (it *fallibleIterator) Close() error { return cmp.Or(it.err, it.Iterator.Close()) }
