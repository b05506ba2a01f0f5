package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// These are neighbours in the ways that an encoding can get wrong.
var keys = []string{"\x00", "\x00\x00", "\x00\x01", "\x00\xff", "a", "a\x00", "a\x00\x01", "a\x01", "b", "\xff", "\xff\xff"}

// second is long enough that versions so far apart may be in blocks that a scan skips.
const second = timestamp.TS(1000 << timestamp.LogicalBits)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openPebble(t *testing.T) *engine.Pebble {
	e, err := engine.OpenPebble(engine.PebbleConfig{Dir: "data", FS: vfs.NewMem(), Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	check(t, err)
	t.Cleanup(func() { check(t, e.Close()) })
	return e
}

// A list is the naive twin: every version, in order of key and then of time.
type list []Version

// fill writes n versions, one each second. One key has a third of them.
func fill(e engine.Engine, r *rand.Rand, n int, afterEach func()) (all list) {
	var w Writer
	for i := range n {
		v := Version{Key: []byte(keys[min(r.IntN(len(keys)+4), len(keys)-1)]), TS: timestamp.TS(i+1) * second}
		v.Kind, v.Start = []Kind{Put, Put, Put, Delete, Touch, Rollback}[r.IntN(6)], v.TS
		if v.Kind != Rollback {
			v.Start -= timestamp.TS(1 + r.IntN(1000))
		}
		if v.Kind == Put {
			v.Value = bytes.Repeat(fmt.Append(nil, i), r.IntN(3))
		}
		w.Write(e, v)
		e.Commit()
		afterEach()
		all = append(all, v)
	}
	slices.SortStableFunc(all, func(a, b Version) int { return bytes.Compare(a.Key, b.Key) })
	return all
}

func (v Version) String() string {
	return fmt.Sprintf("%q@%d/%d/%d=%q", v.Key, v.TS, v.Start, v.Kind, v.Value)
}

func (l list) versions(sp span.Span, after, until timestamp.TS) (found []string) {
	for _, v := range l {
		if sp.Contains(v.Key) && after < v.TS && v.TS <= until && v.Kind.IsChange() {
			found = append(found, v.String())
		}
	}
	return found
}

func (l list) since(key []byte, start timestamp.TS) (first Version, rolledBack bool) {
	for _, v := range l {
		switch {
		case !bytes.Equal(v.Key, key) || v.TS < start:
		case v.Kind == Rollback:
			rolledBack = rolledBack || v.TS == start
		case first.Kind == 0:
			first, first.Value = v, nil
		}
	}
	return first, rolledBack
}

func (l list) rows(sp span.Span, ts timestamp.TS) (found []string) {
	for _, key := range keys {
		var last Version
		for _, v := range l {
			if string(v.Key) == key && v.TS <= ts && v.Kind.IsChange() {
				last = v
			}
		}
		if last.Kind == Put && sp.Contains(last.Key) {
			found = append(found, fmt.Sprintf("%q=%q", key, last.Value))
		}
	}
	return found
}

func versionsOf(t *testing.T, r engine.Reader, sp span.Span, after, until timestamp.TS) (found []string) {
	check(t, Versions(r, sp, after, until, func(v Version) bool {
		found = append(found, v.String())
		return true
	}))
	return found
}

func rowsOf(t *testing.T, read func(engine.Reader, span.Span, timestamp.TS, func(k, v []byte) bool) error, r engine.Reader, sp span.Span, ts timestamp.TS) (found []string) {
	check(t, read(r, sp, ts, func(key, value []byte) bool {
		found = append(found, fmt.Sprintf("%q=%q", key, value))
		return true
	}))
	return found
}

func same(t *testing.T, what string, got, want []string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("%s:\n got %v\nwant %v", what, got, want)
	}
}

// Flushes fall anywhere, so each window's edges cut through tables and between them.
func TestEveryReadEqualsAFullScanOfAList(t *testing.T) {
	const n = 150
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		var e engine.Engine = engine.NewMemory()
		flush := func() {}
		if seed%2 == 0 {
			disk := openPebble(t)
			e, flush = disk, func() {
				if r.IntN(10) == 0 {
					check(t, disk.DB().Flush())
				}
			}
		}
		all := fill(e, r, n, flush)
		when := func() timestamp.TS { return timestamp.TS(1+r.IntN(n))*second + timestamp.TS(r.IntN(3)) - 1 }
		bound := func() []byte { return []byte(append(keys, "", "")[r.IntN(len(keys)+2)]) }
		for range 200 {
			sp, key, after, ts := span.Span{Start: bound(), End: bound()}, []byte(keys[r.IntN(len(keys))]), when(), when()
			what := fmt.Sprintf("seed %d, %v or %q, %d to %d: ", seed, sp, key, after, ts)
			same(t, what+"Versions", versionsOf(t, e, sp, after, ts), all.versions(sp, after, ts))
			rows := all.rows(sp, ts)
			same(t, what+"Rows", rowsOf(t, Rows, e, sp, ts), rows)
			slices.Reverse(rows)
			same(t, what+"RowsBackward", rowsOf(t, RowsBackward, e, sp, ts), rows)

			var got []string
			value, found, err := Get(e, key, ts)
			if check(t, err); found {
				got = []string{fmt.Sprintf("%q=%q", key, value)}
			}
			same(t, what+"Get", got, all.rows(span.Key(key), ts))
			cursor := NewCursor(e, [][]byte{{0}, key, {0xff, 0xff}}, ts, 0)
			same(t, what+"Since", []string{fmt.Sprint(cursor.Since(key))}, []string{fmt.Sprint(all.since(key, ts))})
			if exists := cursor.Last(key).Kind == Put; exists != found {
				t.Fatalf("%sExists says %v", what, exists)
			}
			check(t, cursor.Close())
		}
	}
}

func TestTheValueBeforeAChangeIsFoundInATableThatTheChangesScanSkips(t *testing.T) {
	e, w, key := openPebble(t), Writer{}, []byte("k")
	for _, v := range []Version{{Key: key, TS: second, Kind: Put, Value: []byte("old")}, {Key: key, TS: 3600 * second, Kind: Delete}} {
		w.Write(e, v)
		e.Commit()
		check(t, e.DB().Flush())
	}
	var got []string
	check(t, Changes(e, span.Span{}, 3000*second, timestamp.Max, func(c change.Change) bool {
		before, _, err := Get(e, c.Key, c.TS-1)
		got = append(got, fmt.Sprintf("%v %s", c.Delete, before))
		return err == nil
	}))
	same(t, "changes, each with the value before it", got, []string{"true old"})
}

// The horizon is at a version, or just beside one. A crash may come after any deletion.
func TestCollectingAnyPrefixOfTheGarbageChangesNothingAtOrAboveTheHorizon(t *testing.T) {
	const n = 80
	for seed := range uint64(150) {
		r, e, whole := rand.New(rand.NewPCG(seed, 0)), engine.NewMemory(), span.Span{}
		all := fill(e, r, n, func() {})
		horizon, limit := timestamp.TS(1+r.IntN(n))*second+timestamp.TS(r.IntN(3))-1, 1+r.IntN(10)
		what := fmt.Sprintf("seed %d: ", seed)
		size, err := Size(e, whole)
		check(t, err)
		earlier := timestamp.TS(r.IntN(2)) * timestamp.TS(r.Uint64N(uint64(horizon))) / second * second // The horizon of a sweep before this one.
		for _, find := range []func(span.Span) (Sweep, error){
			func(sp span.Span) (Sweep, error) { return FindGarbage(e, sp, 0, earlier, limit) },
			func(sp span.Span) (Sweep, error) { return FindGarbage(e, sp, earlier, horizon, limit) },
			func(sp span.Span) (Sweep, error) { return FindOldMarkers(e, sp, horizon, limit) },
		} {
			for rest, more := whole, true; more; {
				sweep, err := find(rest)
				check(t, err)
				for _, key := range sweep.Garbage {
					e.Delete(key)
					e.Commit()
					same(t, what+"rows at the horizon", rowsOf(t, Rows, e, whole, horizon), all.rows(whole, horizon))
				}
				size, rest.Start, more = size-sweep.Bytes, sweep.Resume, sweep.Resume != nil
			}
		}
		markers := 0
		check(t, visitAll(e, engine.MarkerPrefix, whole, func(Version, int) bool { markers++; return true }))
		if want := slices.DeleteFunc(slices.Clone(all), func(v Version) bool { return v.Kind.IsChange() || v.TS <= horizon }); markers != len(want) {
			t.Fatalf("%s%d markers are left, want %v", what, markers, want)
		}
		same(t, what+"versions above the horizon", versionsOf(t, e, whole, horizon, timestamp.Max), all.versions(whole, horizon, timestamp.Max))
		if left, live := versionsOf(t, e, whole, 0, horizon), all.rows(whole, horizon); len(left) != len(live) {
			t.Fatalf("%s%v are left for the rows %v", what, left, live)
		}
		if left, _ := Size(e, whole); left != size {
			t.Fatalf("%s%d bytes are left, and the sweeps account for all but %d", what, left, size)
		}
	}
}

func TestMiddleHalvesTheBytesAndLeavesKeysOnBothSides(t *testing.T) {
	for _, c := range []struct {
		sizes []int
		want  []byte
	}{
		{nil, nil},
		{[]int{9000}, nil},
		{[]int{9000, 1}, []byte{1}},
		{[]int{1000, 1000, 1000, 9000}, []byte{3}},
		{slices.Repeat([]int{100}, 21), []byte{10}},
	} {
		e, w := engine.NewMemory(), Writer{}
		for i, size := range c.sizes {
			w.Write(e, Version{Key: []byte{byte(i)}, TS: 1, Kind: Put, Value: make([]byte, size)})
		}
		e.Commit()
		if got, err := Middle(e, span.Span{}, func() bool { return false }); err != nil || !bytes.Equal(got, c.want) {
			t.Errorf("values of %v bytes: got %v, %v, want %v", c.sizes, got, err, c.want)
		}
	}
}

func TestMiddleFindsAKeyThoughItMayReadOnlyPartOfTheSpan(t *testing.T) {
	const versions = 10
	e, w := engine.NewMemory(), Writer{}
	for i := range 100 * versions {
		w.Write(e, Version{Key: []byte{byte(i / versions)}, TS: timestamp.TS(i + 1), Kind: Put, Value: make([]byte, 100)})
	}
	e.Commit()
	for limit, want := range map[int]byte{1: 1, versions: 1, 21 * versions: 10} {
		read := 0
		got, err := Middle(e, span.Span{}, func() bool {
			read++
			return read >= limit
		})
		if err != nil || !bytes.Equal(got, []byte{want}) || read > limit {
			t.Errorf("after %d of at most %d versions: got %v, %v, want %d", read, limit, got, err, want)
		}
	}
}

func FuzzVersionsSortByKeyThenTimeAndComeBackExactly(f *testing.F) {
	for i, key := range keys[1:] {
		f.Add([]byte(keys[i]), []byte(key), uint64(1<<63), uint64(i+1), []byte("value"))
	}
	f.Fuzz(func(t *testing.T, a, b []byte, tsA, tsB uint64, value []byte) {
		want := list{
			{Key: a, TS: timestamp.TS(max(tsA, 1)), Kind: Put, Start: timestamp.TS(tsB), Value: value},
			{Key: b, TS: timestamp.TS(max(tsB, 1)), Kind: Delete, Start: timestamp.TS(tsA)},
		}
		e, w := engine.NewMemory(), Writer{}
		w.Write(e, want[0])
		w.Write(e, want[1])
		e.Commit()
		slices.SortStableFunc(want, func(a, b Version) int { return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.TS, b.TS)) })
		same(t, "versions", versionsOf(t, e, span.Span{}, 0, timestamp.Max), want.versions(span.Span{}, 0, timestamp.Max))
	})
}

func FuzzAnyStoredPairIsAVersionOrAnError(f *testing.F) {
	for kind := Put; kind <= Signature; kind++ {
		key := Version{Key: []byte("k\x00"), TS: 9, Start: 7, Kind: kind}.appendKey(nil)
		f.Add(key[1:], kind.IsChange())
		f.Add(key[1:], !kind.IsChange())
		f.Add(key[2:len(key)-1], true)
		f.Add(append([]byte{0}, key[1:]...), true)
	}
	f.Fuzz(func(t *testing.T, key []byte, isChange bool) {
		key = append([]byte{engine.MarkerPrefix}, key...)
		if isChange {
			key[0] = engine.VersionPrefix
		}
		v, err := decodeKey(key)
		// Or a scan that seeks past this version could land on it again, for ever.
		if err == nil && (!bytes.Equal(v.appendKey(nil), key) || v.Kind > Signature) {
			t.Fatalf("%q passed for %v", key, v)
		}
	})
}
