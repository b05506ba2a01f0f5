package txn

import (
	"runtime"

	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// A read gives way after so many steps, which take a fraction of a millisecond. A seek counts as several.
const yieldSteps, seekSteps = 1024, 16

// A yielder is one read's view of the engine. It keeps a long read from taking the loop's time.
//
// Go has no priorities, and lets a goroutine run for 10 ms at a time. Reads may far outnumber the
// cores, and the loop, and every message to or from it, would wait for each of them in turn.
type yielder struct {
	view  engine.Reader
	steps int
}

func (y *yielder) Iter(b engine.Bounds) engine.Iterator { return &yieldingIterator{y.view.Iter(b), y} }

func (y *yielder) step(n int) {
	if y.steps += n; y.steps >= yieldSteps {
		y.steps = 0
		runtime.Gosched()
	}
}

type yieldingIterator struct {
	engine.Iterator
	read *yielder
}

func (it *yieldingIterator) Next() bool {
	it.read.step(1)
	return it.Iterator.Next()
}

func (it *yieldingIterator) SeekLT(key []byte) bool {
	it.read.step(seekSteps)
	return it.Iterator.SeekLT(key)
}
