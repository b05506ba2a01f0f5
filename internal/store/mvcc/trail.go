package mvcc

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A trail's costs are in steps from one version to the next. journal/backlogs.md has the measurements.
const (
	// A search for one key seeks in every layer of the engine, and reads a block or two for itself.
	searchSteps = 64
	// A walk begins with a block of every layer.
	beginSteps = 96
	// A walk may cost so much more than searches would have. It then pauses for so many changes, and for twice as many each time.
	maxCreditSteps, firstPause = 192, 32
	// A walk copies each of a key's older values, since it cannot tell which is the last. So it leaves a key with more to a search.
	maxOlderVersions, maxOlderBytes = 8, 64 << 10
	// maxTrailSteps includes collected garbage, which a walk passes unseen.
	maxTrailSteps = 1 << 17
)

// A Trail follows a scan of changes, and finds the value that each has replaced. Where the changes are
// close together it walks over the versions between them, and elsewhere it searches for each key.
type Trail struct {
	reader engine.Reader
	until  timestamp.TS
	getter Getter          // Not opened until it is needed.
	walker engine.Iterator // Nor is this.
	// placed says that the walker stands on the change that was last asked for.
	placed                   bool
	credit, pause, nextPause int
	stem, value              []byte
}

// NewTrail returns a trail of changes at or below until, which must be closed. It is for about
// so many of them, and does not try to walk for a few.
func NewTrail(r engine.Reader, until timestamp.TS, changes int) *Trail {
	t := &Trail{reader: r, until: until, credit: maxCreditSteps, nextPause: firstPause, value: []byte{}}
	if changes < firstPause {
		t.pause = firstPause
	}
	return t
}

// Jump says that the next change may lie anywhere. Otherwise each must follow the last, by key and then by time.
func (t *Trail) Jump() { t.placed = false }

// Replaced returns key's value just before its change at ts, or nil if it had none, and how many steps that was worth.
// The value lasts until the next call.
func (t *Trail) Replaced(key []byte, ts timestamp.TS) (value []byte, steps int, err error) {
	if t.pause > 0 {
		t.pause--
	} else {
		var found bool
		value, found, steps = t.walk(key, ts)
		if t.credit -= steps; found {
			t.credit = min(t.credit+searchSteps, maxCreditSteps)
		} else if t.credit -= searchSteps; t.credit > 0 { // Only this key was too much, and its later changes lie side by side.
			t.placed, steps = t.walker.SeekGE(appendAt(t.stem, ts)), steps+searchSteps
		}
		if t.credit <= 0 {
			t.placed, t.pause, t.nextPause, t.credit = false, t.nextPause, 2*t.nextPause, maxCreditSteps
		}
		if found {
			return value, steps, nil
		}
	}
	if t.getter.it == nil {
		t.getter = NewGetter(t.reader, t.until)
	}
	value, _, err = t.getter.Replaced(key, ts)
	return value, steps + searchSteps, err
}

// walk moves the walker to key's change at ts, unless that costs too much or a read fails.
func (t *Trail) walk(key []byte, ts timestamp.TS) (value []byte, found bool, steps int) {
	if t.walker == nil {
		b := engine.Prefixed(engine.VersionPrefix)
		b.Until, b.MaxSteps = t.until, maxTrailSteps
		t.walker = t.reader.Iter(b)
	}
	it, ok := t.walker, true
	if t.stem = AppendKey(t.stem[:0], engine.VersionPrefix, key); !t.placed {
		ok, steps = it.SeekGE(t.stem), beginSteps
	}
	for ; ok && bytes.Compare(it.Key(), t.stem) < 0; steps++ {
		ok = steps < t.credit && it.Next()
	}
	for older, olderBytes := 0, 0; ok && bytes.HasPrefix(it.Key(), t.stem); older++ {
		v, err := decodeKey(it.Key())
		if err == nil && v.TS == ts {
			t.placed = true
			return value, true, steps + older
		}
		if olderBytes += it.ValueLen(); err != nil || older == maxOlderVersions || olderBytes > maxOlderBytes {
			break
		}
		if value = nil; v.Kind == Put {
			t.value = append(t.value[:0], it.Value()...)
			value = t.value
		}
		ok = it.Next()
	}
	if !ok {
		steps = max(steps, t.credit)
	}
	return nil, false, steps
}

// Close frees the trail. Its answers mean nothing unless this returns nil.
func (t *Trail) Close() (err error) {
	if t.walker != nil {
		if err = t.walker.Close(); errors.Is(err, engine.ErrTooManySteps) {
			err = nil
		}
	}
	if t.getter.it != nil {
		err = cmp.Or(err, t.getter.Close())
	}
	return err
}
