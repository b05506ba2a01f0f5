package scan

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A key that spends missTime off its core has waited for the disk. Its lane then starts up to laneFanOut more.
	missTime   = 100 * time.Microsecond
	laneFanOut = 6
	// After a value of largeValueBytes no lane is started, since each holds a value.
	largeValueBytes = 64 << 10
)

// Lanes bounds the goroutines that a store's lookups add, so as to wait for the disk together.
// A lookup whose keys are in memory adds none. With nil Lanes, a lookup reads its keys one by one.
type Lanes struct {
	slots chan struct{}
	run   func(lane func())
}

func (l *Lanes) tryGo(wg *sync.WaitGroup, lane func()) {
	select {
	case l.slots <- struct{}{}:
		wg.Go(func() {
			l.run(lane)
			<-l.slots
		})
	default:
	}
}

// A Replaced is what a change has replaced.
type Replaced struct {
	// Value is nil if the key had none.
	Value []byte
	// Applied says that the change itself is there, and so every version before it.
	Applied bool
}

// Previous reads what the first changes replaced: at least one, and more until their values have maxBytes.
// A value that was written after writtenBy counts as none.
func (l *Lanes) Previous(r engine.Reader, changes []change.Change, writtenBy timestamp.TS, maxBytes int) ([]Replaced, error) {
	found := make([]Replaced, len(changes))
	var taken, size atomic.Int64
	var failure atomic.Pointer[error]
	var others sync.WaitGroup
	untaken := func() int { return len(changes) - int(taken.Load()) }
	var newest timestamp.TS
	for _, c := range changes {
		newest = max(newest, c.TS)
	}
	var lane func()
	lane = func() {
		var err error
		versions := mvcc.NewGetter(r, newest)
		for err == nil && int(size.Load()) < maxBytes {
			i := int(taken.Add(1)) - 1
			if i >= len(changes) {
				break
			}
			waited := offCore(func() {
				found[i].Value, found[i].Applied, err = versions.ReplacedOf(changes[i].Key, changes[i].TS, writtenBy)
			})
			size.Add(int64(len(found[i].Value)))
			if l != nil && len(found[i].Value) < largeValueBytes && waited >= missTime {
				for range min(laneFanOut, untaken()-1) {
					l.tryGo(&others, lane)
				}
			}
		}
		if err = cmp.Or(err, versions.Close()); err != nil {
			failure.Store(&err)
		}
	}
	lane()
	others.Wait()
	if err := failure.Load(); err != nil {
		return nil, *err
	}
	n := 0
	for kept := 0; n < len(found) && kept < maxBytes; n++ { // Each lane may have gone over by a value.
		kept += len(found[n].Value)
	}
	return found[:n], nil
}
