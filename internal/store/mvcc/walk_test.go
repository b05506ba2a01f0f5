package mvcc

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// seekCounter is a reader that skips nothing by time, and its one iterator.
type seekCounter struct {
	engine.Iterator
	disk  engine.Reader
	seeks int
}

func (c *seekCounter) Iter(b engine.Bounds) engine.Iterator {
	c.Iterator = c.disk.Iter(engine.Bounds{Lower: b.Lower, Upper: b.Upper})
	return c
}

func (c *seekCounter) SeekGE(key []byte) bool { c.seeks++; return c.Iterator.SeekGE(key) }

func TestAWalkSeeksOnlyPastAHotKey(t *testing.T) {
	disk, w := engine.NewMemory(), Writer{}
	for i := range timestamp.TS(100) {
		w.Write(disk, Version{Key: fmt.Append(nil, "cold", i), TS: 1, Kind: Put})
		w.Write(disk, Version{Key: []byte("hot"), TS: 1 + i, Kind: Put})
	}
	disk.Commit()
	counter, found := &seekCounter{disk: disk}, 0
	err := Versions(counter, span.Span{}, 99, 100, func(Version) bool { found++; return true })
	if err != nil || found != 1 || counter.seeks != 1 {
		t.Errorf("found %d versions with %d seeks: %v", found, counter.seeks, err)
	}
}

// valueCounter is a seekCounter that counts the values asked for.
type valueCounter struct {
	seekCounter
	values int
}

func (c *valueCounter) Iter(b engine.Bounds) engine.Iterator { c.seekCounter.Iter(b); return c }
func (c *valueCounter) Value() []byte                        { c.values++; return c.Iterator.Value() }

func TestOnlyTheValuesThatAreWantedAreFetched(t *testing.T) {
	disk, w := engine.NewMemory(), Writer{}
	for i := range timestamp.TS(10) {
		w.Write(disk, Version{Key: fmt.Append(nil, i), TS: 1 + i, Kind: Put})
	}
	disk.Commit()
	counter, goOn := &valueCounter{seekCounter: seekCounter{disk: disk}}, func(Version) bool { return true }
	if err := Versions(counter, span.Span{}, 4, 5, goOn); err != nil || counter.values != 1 {
		t.Fatalf("a window with one version took %d values: %v", counter.values, err)
	}
	keys := [][]byte{[]byte("3"), []byte("7a")}
	cursor := NewCursor(counter, keys, 4, 0)
	if first, _ := cursor.Since(keys[0]); first.TS != 4 || counter.values != 1 {
		t.Fatalf("a cursor found %v, and took its value", first)
	}
}
