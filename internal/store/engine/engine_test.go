package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/disk/crashfs"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

var everything = Bounds{Lower: []byte{positionPrefix + 1}, Upper: []byte{0xff}}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, fs vfs.FS) *Pebble {
	e, err := OpenPebble(PebbleConfig{Dir: "data", FS: fs, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	check(t, err)
	t.Cleanup(func() { check(t, e.Close()) })
	return e
}

// contents lists what lies within b, leaving out what an iterator may skip.
func contents(t *testing.T, r Reader, b Bounds) (pairs []string) {
	it := r.Iter(b)
	for ok := it.First(); ok; ok = it.Next() {
		if ts, isVersion := versionTS(it.Key()); !isVersion || b.Until == 0 || b.After < ts && ts <= b.Until {
			pairs = append(pairs, fmt.Sprintf("%q=%.20q", it.Key(), it.Value()))
		}
	}
	check(t, it.Close())
	return pairs
}

type dice struct{ *rand.Rand }

// ts is at the edge of a tick, or just beside it.
func (d dice) ts() timestamp.TS { return timestamp.TS((1+d.IntN(8))<<tickBits + d.IntN(3) - 1) }

func (d dice) key() []byte {
	if d.IntN(4) == 0 {
		return []byte{LockPrefix, byte(d.IntN(8))}
	}
	return append(binary.BigEndian.AppendUint64([]byte{VersionPrefix, byte(d.IntN(8))}, uint64(d.ts())), make([]byte, VersionSuffixBytes-8)...)
}

func (d dice) bounds() Bounds {
	keys := [][]byte{d.key(), d.key()}
	slices.SortFunc(keys, bytes.Compare)
	return Bounds{Lower: keys[0], Upper: append(keys[1], 0)}
}

// write does the same thing to each engine.
func (d dice) write(engines ...Engine) {
	op, key, b, value := d.IntN(20), d.key(), d.bounds(), bytes.Repeat(fmt.Append(nil, d.Uint32()), d.IntN(3)*300)
	for _, e := range engines {
		switch {
		case op == 0:
			e.DeleteRange(b)
		case op < 5:
			e.Delete(key)
		default:
			e.Set(key, value)
		}
	}
}

// walk makes some moves, and describes where each ended.
func walk(seed uint64, r Reader, b Bounds) (stops []string) {
	d, it, standing := dice{rand.New(rand.NewPCG(seed, 0))}, r.Iter(b), false
	defer it.Close()
	for range 12 {
		switch move := d.IntN(5); {
		case move == 0 && standing:
			standing = it.Next()
		case move == 1 && standing:
			standing = it.Prev()
		case move == 2:
			standing = it.SeekLT(d.key())
		case move == 3:
			standing = it.SeekGE(d.key())
		default:
			standing = it.First()
		}
		if stops = append(stops, "nowhere"); standing {
			stops[len(stops)-1] = fmt.Sprintf("%q=%.20q", it.Key(), it.Value())
		}
	}
	return stops
}

func TestPebbleReadsAsItsTwinInMemoryDoes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		d, disk, twin := dice{rand.New(rand.NewPCG(seed, 0))}, open(t, vfs.NewMem()), NewMemory()
		diskView, twinView := disk.View(), twin.View()
		t.Cleanup(func() { diskView.Close() })
		for step := range 500 {
			switch op := d.IntN(40); {
			case op < 6:
				disk.Commit()
				twin.Commit()
			case op < 8:
				disk.Sync()()
				twin.Sync()()
			case op < 10:
				check(t, disk.DB().Flush())
			case op == 10:
				disk.Compact(t.Context())
			case op == 11:
				diskView.Close()
				diskView, twinView = disk.View(), twin.View()
			case op == 12:
				b := d.bounds()
				for _, e := range []Engine{disk, twin} {
					stage := e.NewStage(b)
					check(t, errors.Join(stage.Set(b.Lower, []byte("staged")), stage.Finish()))
					e.Install(stage, []Pair{{[]byte{MetaPrefix}, fmt.Append(nil, step)}})
					stage.Discard()
				}
			default:
				d.write(disk, twin)
			}
			b, window, moves := d.bounds(), Prefixed(VersionPrefix), d.Uint64()
			window.After, window.Until = d.ts(), d.ts()
			for _, pair := range [][2]Reader{{disk, twin}, {diskView, twinView}} {
				got := slices.Concat(walk(moves, pair[0], b), contents(t, pair[0], window))
				if want := slices.Concat(walk(moves, pair[1], b), contents(t, pair[1], window)); !slices.Equal(got, want) {
					t.Fatalf("seed %d, step %d:\nPebble: %v\nmemory: %v", seed, step, got, want)
				}
			}
		}
	}
}

func TestAPowerCutKeepsAPrefixOfTheGroupsWithAllThatWereSynced(t *testing.T) {
	lost := 0
	for seed := range uint64(40) {
		fs := crashfs.New()
		d, disk, twin := dice{rand.New(rand.NewPCG(seed, 0))}, open(t, fs), NewMemory()
		var compaction sync.WaitGroup // It empties the spent logs, and must spare the others.
		for range 30 + d.IntN(30) {
			if seed%2 == 1 && d.IntN(20) == 0 {
				compaction.Wait()
				compaction.Go(func() { disk.Compact(t.Context()) })
			}
			for range 1 + d.IntN(20) {
				d.write(disk, twin)
			}
			if d.IntN(8) == 0 {
				disk.Sync()()
				twin.Sync()()
			} else {
				disk.Commit()
				twin.Commit()
			}
		}
		got := contents(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: d.IntN(3) * 50, RNG: d.Rand})), everything)
		compaction.Wait()
		kept := twin.Unsynced()
		for ; !slices.Equal(got, contents(t, twin.Crash(kept), everything)); kept-- {
			if lost++; kept == 0 {
				t.Fatalf("seed %d: what survived is no prefix of the groups since the last sync", seed)
			}
		}
	}
	if lost == 0 {
		t.Fatal("no group was ever lost, so nothing is tested")
	}
}

func TestAStageTooLargeForMemoryIsInstalledWholeOrNotAtAll(t *testing.T) {
	fs := crashfs.New()
	disk, twin := open(t, fs), NewMemory()
	crashed := func() []string { return contents(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), everything) }
	bounds := []Bounds{Prefixed(LockPrefix), {Lower: []byte("vb"), Upper: []byte("vd")}}
	var stages []Stage
	for _, e := range []Engine{disk, twin} {
		for _, key := range []string{"lold", "mold", "va", "vb", "vc-old", "vd"} {
			e.Set([]byte(key), []byte("old"))
		}
		e.Sync()()
		stage := e.NewStage(bounds...)
		for i := range 3 * maxStagedInMemoryBytes >> 16 {
			check(t, stage.Set(fmt.Appendf(nil, "vc%04d", i), bytes.Repeat([]byte{byte(i)}, 1<<16)))
		}
		check(t, stage.Finish())
		stages = append(stages, stage)
	}
	if staged, _ := fs.List(disk.stageDir()); len(staged) == 0 {
		t.Fatal("the stage is still in memory, so nothing is tested")
	}
	before := contents(t, twin, everything)
	if !slices.Equal(contents(t, disk, everything), before) || !slices.Equal(crashed(), before) {
		t.Fatal("the stage shows before it is installed")
	}

	for i, e := range []Engine{disk, twin} {
		e.Set([]byte("kearlier"), nil) // Unsynced, and not to be overtaken.
		e.Set([]byte("vc-late"), nil)
		e.Install(stages[i], []Pair{{[]byte("rb"), []byte("new")}, {[]byte("mold"), []byte("new")}})
		stages[i].Discard()
	}
	after := contents(t, twin, everything)
	if got := contents(t, disk, everything); !slices.Equal(got, after) || !slices.Equal(crashed(), after) {
		t.Fatalf("installed, the engine has %.200v, want %.200v", got, after)
	}
	if staged, _ := fs.List(disk.stageDir()); len(staged) > 0 {
		t.Errorf("%v are left in the staging directory", staged)
	}
}

func TestAStageRefusesKeysOutOfOrderOrOutOfBounds(t *testing.T) {
	for _, e := range []Engine{open(t, vfs.NewMem()), NewMemory()} {
		stage := e.NewStage(Bounds{Lower: []byte("vb"), Upper: []byte("vd")})
		check(t, stage.Set([]byte("vc"), nil))
		for _, key := range []string{"vc", "vb", "vd", "w", ""} {
			if stage.Set([]byte(key), nil) == nil {
				t.Errorf("%T took %q", e, key)
			}
		}
		stage.Discard()
	}
}

// The function that Sync returns runs on another goroutine, and may run after later commits. If
// one of those got into Pebble or the log first, an old value would replace a new one, at once
// or at the next start, and a crash could keep the later group without the earlier.
func TestACommitDoesNotOvertakeASyncThatHasYetToBeWritten(t *testing.T) {
	fs := crashfs.New()
	e, key := open(t, fs), []byte("k")
	e.Set(key, []byte("earlier"))
	wait := e.Sync()
	e.Set(key, []byte("later"))
	e.Commit()
	wait()
	e.Sync()()
	for name, r := range map[string]Reader{"running": e, "restarted": open(t, fs.CrashClone(vfs.CrashCloneCfg{}))} {
		value, err := Get(r, key)
		if check(t, err); string(value) != "later" {
			t.Errorf("in the %s engine the key has the %s value", name, value)
		}
	}
}
