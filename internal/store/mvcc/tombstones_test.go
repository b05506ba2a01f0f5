package mvcc

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestNoLookupStepsOverTheGarbageOfOtherKeysOrOfALiveOne(t *testing.T) {
	const pile, horizon, maxSteps = 1000, 2000, 8
	e, w := openPebble(t), Writer{}
	for i := range timestamp.TS(pile) {
		for _, v := range []Version{
			{Key: fmt.Append(nil, "deleted", i), Kind: Delete}, {Key: []byte("emptied"), Kind: Delete},
			{Key: []byte("hot"), Kind: Put}, {Key: []byte("hot"), Kind: Rollback}, {Key: []byte("hot"), Kind: Touch},
		} {
			v.TS, v.Start = 10+i, 10+i
			w.Write(e, v)
		}
	}
	e.Commit()
	changes, err := FindGarbage(e, span.Span{}, 0, horizon, 10*pile)
	check(t, err)
	markers, err := FindOldMarkers(e, span.Span{}, horizon, 10*pile)
	check(t, err)
	for _, key := range append(changes.Garbage, markers.Garbage...) {
		e.Delete(key)
	}
	e.Commit()

	keys := [][]byte{[]byte("z"), []byte("hot"), []byte("emptied"), []byte("f"), []byte("a")}
	for _, key := range keys {
		for _, start := range []timestamp.TS{1, horizon + 1} {
			cursor := NewCursor(e, keys, start, horizon)
			cursor.Since(key)
			cursor.Last(key)
			if steps := cursor.Stepped(); steps > maxSteps {
				t.Errorf("a cursor at %d took %d steps for %s", start, steps, key)
			}
			check(t, cursor.Close())
		}
		getter := NewGetter(e, timestamp.Max)
		_, _, err := getter.Replaced(key, horizon+1)
		if check(t, err); getter.it.Stepped() > maxSteps {
			t.Errorf("the previous value of %s took %d steps", key, getter.it.Stepped())
		}
		check(t, getter.Close())
	}
}

func TestNoLookupStepsOverTheGarbageOfItsOwnDeletedKey(t *testing.T) {
	const pile, horizon, maxSteps = 1000, 2000, 8
	e, w, key := openPebble(t), Writer{}, []byte("emptied")
	for i := range timestamp.TS(pile) {
		w.Write(e, Version{Key: key, Kind: Delete, TS: 10 + i, Start: 10 + i})
	}
	e.Commit()
	found, err := FindGarbage(e, span.Span{}, 0, horizon, 10*pile)
	check(t, err)
	for _, version := range found.Garbage {
		e.Delete(version)
	}
	e.Commit()
	cursor := NewCursor(e, [][]byte{key}, horizon+1, horizon)
	if cursor.Last(key).Kind == Put || cursor.Stepped() > maxSteps {
		t.Errorf("it took %d steps", cursor.Stepped())
	}
	check(t, cursor.Close())
}

// The garbage may come a little at a time.
func TestSweepAfterSweepLeavesALookupFewSteps(t *testing.T) {
	for _, each := range []timestamp.TS{1, 5, 100} {
		e, w, key := openPebble(t), Writer{}, []byte("emptied")
		for horizon := each; horizon <= 500; horizon += each {
			for i := range each {
				w.Write(e, Version{Key: key, Kind: Delete, TS: horizon - i, Start: horizon - i})
			}
			e.Commit()
			for range 2 {
				found, err := FindGarbage(e, span.Span{}, 0, horizon, 1000)
				check(t, err)
				for _, version := range found.Garbage {
					e.Delete(version)
				}
				e.Commit()
			}
			cursor := NewCursor(e, [][]byte{key}, horizon+1, horizon)
			if cursor.Last(key).Kind == Put || cursor.Stepped() > 3*maxBuried {
				t.Fatalf("with %d versions for each sweep, a lookup at %d took %d steps", each, horizon, cursor.Stepped())
			}
			check(t, cursor.Close())
		}
	}
}

// The tests above measure with Stepped.
func TestCollectedVersionsCountAsSteps(t *testing.T) {
	const pile, horizon = 1000, 2000
	e, w, key := openPebble(t), Writer{}, []byte("emptied")
	for i := range timestamp.TS(pile) {
		v := Version{Key: key, Kind: Put, TS: 10 + i, Start: 10 + i}
		w.Write(e, v)
		e.Commit()
		e.Delete(v.appendKey(nil))
	}
	e.Commit()
	cursor := NewCursor(e, [][]byte{key}, horizon+1, horizon)
	if cursor.Last(key).Kind == Put || cursor.Stepped() < pile {
		t.Errorf("a key whose versions have all been collected took %d steps", cursor.Stepped())
	}
	check(t, cursor.Close())
}
