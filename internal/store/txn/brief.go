package txn

import (
	"cmp"
	"errors"

	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// A brief read takes at most briefSteps, which is a few milliseconds. So many bytes of values count as a step.
const briefSteps, stepBytes = 16 * yieldSteps, 512

// MaxBriefKeys is the most keys that a brief read could look up.
const MaxBriefKeys = briefSteps / seekSteps

// ErrNotBrief says that a read gave up because it was to be brief.
var ErrNotBrief = errors.New("the read needs more work than a brief one may do")

// GaveUp reports whether a read's error says only that it must be tried again.
func GaveUp(err error) bool { return errors.Is(err, ErrNoRoom) || errors.Is(err, ErrNotBrief) }

// Briefly returns a read that gives up with ErrNotBrief if it takes more than a little work.
func (c Command) Briefly() Command {
	eval := c.Eval
	c.Eval = func(r *Range) Outcome {
		out := eval(r)
		if read := out.Read; read != nil {
			out.Read = func(view engine.Reader, room Room) (any, error) {
				brief := &briefView{view: view}
				reply, err := read(brief, room)
				if brief.buried {
					return nil, ErrNotBrief
				}
				return reply, err
			}
		}
		return out
	}
	return c
}

// A briefView's iterators fail once they have taken briefSteps between them.
type briefView struct {
	view  engine.Reader
	steps int
	// buried says that the engine has given up within one move, which passes over all the garbage in its way.
	buried bool
}

func (v *briefView) Iter(b engine.Bounds) engine.Iterator {
	b.MaxSteps = 2 * briefSteps
	return &briefIterator{Iterator: v.view.Iter(b), read: v}
}

type briefIterator struct {
	engine.Iterator
	read *briefView
	err  error
}

func (it *briefIterator) may(steps int) bool {
	if it.read.steps += steps; it.read.steps > briefSteps {
		it.err = ErrNotBrief
	}
	return it.err == nil
}

func (it *briefIterator) Next() bool             { return it.may(1) && it.Iterator.Next() }
func (it *briefIterator) SeekLT(key []byte) bool { return it.may(seekSteps) && it.Iterator.SeekLT(key) }
func (it *briefIterator) Error() error           { return cmp.Or(it.Iterator.Error(), it.err) }

func (it *briefIterator) Close() error {
	err := it.Iterator.Close()
	it.read.buried = it.read.buried || errors.Is(err, engine.ErrTooManySteps)
	return cmp.Or(err, it.err)
}

func (it *briefIterator) Value() []byte {
	value := it.Iterator.Value()
	it.read.steps += len(value) / stepBytes
	return value
}
