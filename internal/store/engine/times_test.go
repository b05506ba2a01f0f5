package engine

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func versionAt(ts timestamp.TS) sstable.InternalKey {
	return sstable.InternalKey{UserKey: append(binary.BigEndian.AppendUint64([]byte{VersionPrefix, 'k'}, uint64(ts)), make([]byte, VersionSuffixBytes-8)...)}
}

func timesOf(c *timesCollector, stamps []timestamp.TS) []byte {
	for _, ts := range stamps {
		_ = c.AddPointKey(versionAt(ts), nil)
	}
	runs, _ := c.FinishDataBlock(nil)
	c.AddPrevDataBlockToIndexBlock()
	return runs
}

func TestTimesNeverHideAVersionAndAreExactWhileTheyFit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		c := &timesCollector{}
		width := uint64(1) << (tickBits + rng.IntN(12))
		draw := func() timestamp.TS { return timestamp.TS(rng.Uint64N(width)) }
		timesOf(c, []timestamp.TS{draw()})
		stamps := make([]timestamp.TS, rng.IntN(100))
		for i := range stamps {
			stamps[i] = draw()
		}
		block := timesOf(c, stamps)
		index, _ := c.FinishIndexBlock(nil)
		table, _ := c.FinishTable(nil)
		for range 50 {
			after := draw()
			until := after + draw()>>rng.IntN(12)
			want := slices.ContainsFunc(stamps, func(ts timestamp.TS) bool { return after>>tickBits <= ts>>tickBits && ts>>tickBits <= until>>tickBits })
			for level, runs := range [][]byte{block, index, table} {
				got, err := newTimesFilter(after, until).Intersects(runs)
				if err != nil || want && !got || got && !want && level == 0 && len(stamps) <= maxRuns {
					t.Fatalf("level %d of %v in (%d, %d]: got %v, %v", level, stamps, after, until, got, err)
				}
			}
		}
	}
}

func TestTimesSpendTheirRunsOnWhatIsRecent(t *testing.T) {
	now := timestamp.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	stamps := []timestamp.TS{now, now.Add(-time.Hour)}
	for day := range 200 {
		stamps = append(stamps, now.Add(-24*time.Hour*time.Duration(day+1)))
	}
	runs := timesOf(&timesCollector{}, stamps)
	if got, _ := newTimesFilter(now.Add(-40*time.Minute), now.Add(-20*time.Minute)).Intersects(runs); got || len(runs) > maxRuns*8 {
		t.Fatalf("%d bytes, and a quiet window matches: %v", len(runs), got)
	}
}

// An index block that matched every window would have each scan read the whole index.
func TestAnIndexBlockMatchesOnlyTheTimesOfItsRecentVersions(t *testing.T) {
	now := timestamp.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	c := &timesCollector{}
	for block := range 100 {
		stamps := []timestamp.TS{now.Add(-time.Duration(block) * time.Minute)}
		for row := range 30 {
			stamps = append(stamps, now.Add(-24*time.Hour-time.Duration(30*block+row)*time.Minute))
		}
		timesOf(c, stamps)
	}
	runs, _ := c.FinishIndexBlock(nil)
	for minute := range 100 {
		written := now.Add(-time.Duration(minute) * time.Minute)
		busy, _ := newTimesFilter(written-1, written).Intersects(runs)
		quiet, _ := newTimesFilter(written.Add(-50*time.Second), written.Add(-10*time.Second)).Intersects(runs)
		if !busy || quiet {
			t.Fatalf("%d minutes ago, the write matches: %v, and the time before it: %v", minute, busy, quiet)
		}
	}
}

func FuzzTimesFilter(f *testing.F) {
	f.Add(timesOf(&timesCollector{}, []timestamp.TS{1, 1 << tickBits, 9 << tickBits, timestamp.Max}), uint64(5<<tickBits))
	f.Add([]byte{3, 0x80}, uint64(0))
	f.Fuzz(func(_ *testing.T, runs []byte, after uint64) {
		_, _ = newTimesFilter(timestamp.TS(after), timestamp.Max).Intersects(runs)
	})
}

// BenchmarkTimesOfABlock is what a flush or compaction pays for 30 versions.
func BenchmarkTimesOfABlock(b *testing.B) {
	rng, c := rand.New(rand.NewPCG(1, 1)), &timesCollector{}
	keys := make([]sstable.InternalKey, 30*1024)
	for i := range keys {
		keys[i] = versionAt(timestamp.TS(rng.Uint64N(1 << (tickBits + 20))))
	}
	var buf []byte
	for i := 0; b.Loop(); i = (i + 30) % len(keys) {
		for _, key := range keys[i : i+30] {
			_ = c.AddPointKey(key, nil)
		}
		buf, _ = c.FinishDataBlock(buf[:0])
		c.AddPrevDataBlockToIndexBlock()
		if i%(30*256) == 0 {
			buf, _ = c.FinishIndexBlock(buf[:0])
		}
	}
}

func TestASearchForRecentMarkersFindsThemAndSkipsMostOthers(t *testing.T) {
	const markers, recent = 20_000, 1234
	e := open(t, vfs.NewMem())
	for i := range uint64(markers) {
		key := binary.BigEndian.AppendUint64([]byte{MarkerPrefix}, i)
		e.Set(append(binary.BigEndian.AppendUint64(append(key, TimedMarker), i<<tickBits), make([]byte, 8)...), nil)
	}
	e.Sync()()
	check(t, e.DB().Flush())
	b := Prefixed(MarkerPrefix)
	b.After, b.Until = recent<<tickBits-1, recent<<tickBits
	it, seen, found := e.Iter(b), 0, false
	for ok := it.First(); ok; ok = it.Next() {
		ts, _ := markerTS(it.Key())
		seen, found = seen+1, found || ts == b.Until
	}
	if check(t, it.Close()); !found || seen > markers/4 {
		t.Errorf("the search has read %d markers, and found the recent one: %t", seen, found)
	}
}
