package scan

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A slowDisk makes each key's seek wait.
type slowDisk struct {
	engine.Reader
	wait      time.Duration
	iterators atomic.Int64
}

type slowIterator struct {
	engine.Iterator
	wait time.Duration
}

func (d *slowDisk) Iter(b engine.Bounds) engine.Iterator {
	d.iterators.Add(1)
	return slowIterator{d.Reader.Iter(b), d.wait}
}

func (it slowIterator) SeekLT(key []byte) bool {
	time.Sleep(it.wait)
	return it.Iterator.SeekLT(key)
}

// The clock is simulated, so only the disk takes time.
func TestALookupWaitsForTheDiskOnManyLanesAndOtherwiseUsesOne(t *testing.T) {
	const keys, valueBytes = 640, 8
	if missTime > time.Millisecond { // The waits below are longer, since the real time on a core is taken off them.
		t.Errorf("a disk that takes a millisecond starts no lane, since a miss must take %s", missTime)
	}
	e := engine.NewMemory()
	var changes []change.Change
	for i := range keys {
		key := fmt.Appendf(nil, "%0*d", valueBytes, i)
		new(mvcc.Writer).Write(e, mvcc.Version{Key: key, TS: 10, Start: 9, Kind: mvcc.Put, Value: key})
		new(mvcc.Writer).Write(e, mvcc.Version{Key: key, TS: 20, Start: 19, Kind: mvcc.Delete})
		changes = append(changes, change.Change{Key: key, TS: 20})
	}
	e.Commit()
	for _, c := range []struct {
		wait time.Duration
		want int
	}{{0, keys}, {time.Second, keys}, {time.Second, 100}, {time.Second, 1}} {
		synctest.Test(t, func(t *testing.T) {
			view, began := e.View(), time.Now()
			defer view.Close()
			disk := &slowDisk{Reader: view, wait: c.wait}
			found, err := NewBudget().Live.Previous(disk, changes, timestamp.Max, c.want*valueBytes)
			if err != nil || len(found) != c.want {
				t.Fatalf("%+v: found %d: %v", c, len(found), err)
			}
			for i, old := range found {
				if !old.Applied || string(old.Value) != string(changes[i].Key) {
					t.Fatalf("%+v: key %d has %+v", c, i, old)
				}
			}
			least := time.Duration(c.want/(maxLiveLanes+1)) * c.wait
			if took := time.Since(began); took < least || took > least+5*c.wait || c.wait == 0 && disk.iterators.Load() > 1 {
				t.Errorf("%+v: it took %s and %d iterators", c, took, disk.iterators.Load())
			}
		})
	}
}
