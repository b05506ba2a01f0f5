package engine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rangefeed/rangefeed/internal/disk/crashfs"
	"github.com/rangefeed/rangefeed/internal/lab/note"
)

const smallLogFileBytes = 16 << 10

func withSmallFiles(fs vfs.FS) (*Pebble, error) {
	return OpenPebble(PebbleConfig{Dir: "data", FS: fs, Log: slog.Default(), Fatal: func(err error) { panic(err) }, Sizes: Sizes{LogFileBytes: smallLogFileBytes}})
}

// state is all that a start finds in an engine.
func state(t *testing.T, e Engine) string {
	found := contents(t, e, Bounds{Lower: []byte{LockPrefix}, Upper: everything.Upper})
	check(t, e.Records(func(n uint64, record []byte) error {
		found = append(found, fmt.Sprintf("%d=%.20q", n, record))
		return nil
	}))
	return fmt.Sprint(found)
}

// installTables installs a stage that, in Pebble, has overflowed into tables.
func installTables(t *testing.T, e Engine, b Bounds, value []byte) {
	stage := e.NewStage(b)
	defer stage.Discard()
	check(t, stage.Set(b.Lower, value))
	if s, ok := stage.(*pebbleStage); ok {
		s.overflow()
	}
	check(t, stage.Finish())
	e.Install(stage, []Pair{{[]byte{ReplicaPrefix}, value}})
}

func TestAPowerCutAtAnyCallKeepsAPrefixOfTheGroupsAndOfTheJournal(t *testing.T) {
	t.Parallel()
	var reused atomic.Bool
	t.Cleanup(func() {
		if !reused.Load() {
			t.Error("no file of the log was reused, so too little is tested")
		}
	})
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cutAtEachCall(t, seed, &reused)
		})
	}
}

func cutAtEachCall(t *testing.T, seed uint64, reused *atomic.Bool) {
	type cut struct {
		fs     *crashfs.FS
		synced int
	}
	var (
		mu     sync.Mutex
		cuts   []cut
		synced atomic.Int64
	)
	disk, tearing := crashfs.New(), rand.New(rand.NewPCG(seed, 1))
	e, err := withSmallFiles(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind == errorfs.OpReuseForWrite {
				reused.Store(true)
			}
			acknowledged := int(synced.Load())
			cuts = append(cuts, cut{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: tearing.IntN(3) * 50, RNG: tearing}), acknowledged})
		}
		return nil
	})))
	check(t, err)
	mu.Lock()
	cuts = nil // Pebble's own creation is not atomic. A store starts afresh from what a cut leaves of it.
	mu.Unlock()
	d, twin := dice{rand.New(rand.NewPCG(seed, 0))}, NewMemory()
	states := []string{state(t, twin)}
	for n := range uint64(120) {
		record, op := bytes.Repeat(fmt.Append(nil, n), d.IntN(2000)), d.IntN(20)
		for range d.IntN(4) {
			d.write(e, twin)
		}
		for _, e := range []Engine{e, twin} {
			if op%4 == 0 {
				e.Truncate()
			}
			if op%3 != 0 {
				e.Append(n, record)
			}
			e.Commit()
		}
		states = append(states, state(t, twin))
		switch op := d.IntN(20); {
		case op < 6:
			e.Sync()()
			synced.Store(int64(len(states) - 1))
		case op < 9:
			check(t, e.DB().Flush())
		case op == 9 && seed%2 == 1:
			e.Compact(t.Context())
		case op == 10 || op == 11:
			if op == 11 { // With nothing to flush, the ingestion alone must wait for the log.
				check(t, e.DB().Flush())
			}
			b := Bounds{Lower: []byte{VersionPrefix, byte(d.IntN(4))}, Upper: []byte{VersionPrefix, 5}}
			installTables(t, e, b, fmt.Append(nil, n))
			installTables(t, twin, b, fmt.Append(nil, n))
			states = append(states, state(t, twin))
		}
	}
	check(t, e.Close())
	for i, c := range cuts {
		first, fs := "", c.fs
		for start := range 2 { // What one start has found, the next must find too.
			after, err := withSmallFiles(fs)
			if err != nil {
				t.Fatalf("seed %d, call %d, start %d: %v", seed, i, start, err)
			}
			found := state(t, after)
			if !slices.Contains(states[c.synced:], found) || start == 1 && found != first {
				t.Fatalf("seed %d, call %d, start %d: %d groups were synced, and the engine is as after %d", seed, i, start, c.synced, slices.Index(states, found))
			}
			first, fs = found, fs.CrashClone(vfs.CrashCloneCfg{})
			check(t, after.Close())
		}
	}
	note.Printf(t, "cut the power at %d calls", len(cuts))
}

func TestTheWriterGoesOnAndReadsItsWritesWhileTheDiskHangs(t *testing.T) {
	var hanging sync.RWMutex
	e, twin := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			hanging.RLock()
			defer hanging.RUnlock()
		}
		return nil
	}))), NewMemory()
	staged := Prefixed('w')
	stage := e.NewStage(staged)
	check(t, stage.Set([]byte("w"), []byte("staged")))
	stage.(*pebbleStage).overflow()
	check(t, stage.Finish())

	hanging.Lock()
	giveUp := time.AfterFunc(time.Minute, hanging.Unlock)
	for range 3 * e.opts.MemTableSize >> 20 {
		e.Set([]byte("z"), make([]byte, 1<<20))
		e.Commit()
	}
	e.DB() // Those have filled memtables, which cannot be flushed.
	var syncs sync.WaitGroup
	syncs.Go(e.Sync())
	e.Install(stage, nil)
	stage.Discard()
	d := dice{rand.New(rand.NewPCG(1, 0))}
	var views [][2]View
	for step := range 40 { // They wait behind the ingestion, and together stay under maxOverlayBytes.
		d.write(e, twin)
		e.Commit()
		twin.Commit()
		b, moves := d.bounds(), d.Uint64()
		if got, want := walk(moves, e, b), walk(moves, twin, b); !slices.Equal(got, want) {
			t.Errorf("step %d:\nPebble: %v\nmemory: %v", step, got, want)
		}
		e.View().Close()
		views = append(views, [2]View{e.View(), twin.View()})
	}
	if !giveUp.Stop() {
		t.Fatal("the writer waited for the disk")
	}
	hanging.Unlock()
	if got := contents(t, e, staged); len(got) != 1 {
		t.Errorf("the installed stage has %v", got)
	}
	for step, pair := range views {
		b := Bounds{Lower: []byte{LockPrefix}, Upper: staged.Lower}
		if !slices.Equal(contents(t, pair[0], b), contents(t, pair[1], b)) {
			t.Errorf("the view of step %d is of another moment", step)
		}
		pair[0].Close()
	}
	syncs.Wait()
}

// Prewrites that are rolled back fill the log, and leave next to nothing in the memtable.
func TestTheLogStaysSmallThoughTheMemtableNeverFills(t *testing.T) {
	e, err := withSmallFiles(vfs.NewMem())
	check(t, err)
	defer e.Close()
	for n := range uint64(400) {
		e.Truncate()
		e.Append(n, make([]byte, smallLogFileBytes))
		e.Sync()()
		// The log is tidied in the background, and a test in memory can outrun that.
		for deadline := time.Now().Add(time.Minute); e.log.Load().Bytes() > 100*smallLogFileBytes; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("after %d records the log has %d bytes", n, e.log.Load().Bytes())
			}
		}
		e.DB()
		check(t, e.log.Load().Tidy(1)) // So that each record has a file of its own.
	}
}

// A copy of a running store's directory can have its tables and its log from different times.
func TestTablesAndALogThatDoNotMeetAreReportedAsDamaged(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var copies []*vfs.MemFS
	for range 2 {
		e, err := withSmallFiles(disk)
		check(t, err)
		for range 3 {
			e.Set([]byte("k"), nil)
			e.Commit()
			e.Compact(t.Context())
		}
		e.Set([]byte("k"), nil)
		e.Commit()
		check(t, e.Close())
		copies = append(copies, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	for i, logs := range []vfs.FS{copies[1], copies[0], vfs.NewMem()} {
		mixed := copies[i%2].CrashClone(vfs.CrashCloneCfg{})
		check(t, errors.Join(mixed.RemoveAll("data/raftlog"), logs.MkdirAll("data/raftlog", 0o755)))
		_, err := vfs.Clone(logs, mixed, "data/raftlog", "data/raftlog")
		check(t, err)
		if _, err := withSmallFiles(mixed); !IsDamage(err) {
			t.Errorf("mixture %d: %v", i, err)
		}
	}
}

func FuzzGroup(f *testing.F) {
	f.Add(op{kind: opTruncate}.append(op{opAppend, make([]byte, 8), []byte("record")}.append(op{opSet, []byte("k"), nil}.append(nil))))
	f.Add(op{kind: opAppend}.append(nil))
	f.Fuzz(func(t *testing.T, group []byte) {
		if err := new(Pebble).recoverJournal(1, group); err != nil && !IsDamage(err) {
			t.Fatal(err)
		}
	})
}

// With nothing in the memtable, no flush syncs the log on the ingestion's behalf.
func TestAnIngestionIntoAFlushedEngineDoesNotOvertakeTheLog(t *testing.T) {
	disk := crashfs.New()
	e := open(t, disk)
	e.Set([]byte("z"), nil)
	e.Sync()()
	check(t, e.DB().Flush())
	installTables(t, e, Prefixed('w'), []byte("staged"))
	want := state(t, e) // Reading waits for the ingestion.
	if got := state(t, open(t, disk.CrashClone(vfs.CrashCloneCfg{}))); got != want {
		t.Fatalf("after a power cut the engine has %s, want %s", got, want)
	}
}

// The log names the staged tables, so they may go only once a start would not look for them.
func TestAnIngestionBehindASlowFlushIsDurableWhenItsStagedTablesGo(t *testing.T) {
	disk := crashfs.New()
	e := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})))
	e.Set([]byte("w-overlapped"), nil)
	installTables(t, e, Prefixed('w'), []byte("staged"))
	want := state(t, e)
	check(t, syncDir(e.cfg.FS, e.stageDir()))
	if got := state(t, open(t, disk.CrashClone(vfs.CrashCloneCfg{}))); got != want {
		t.Fatalf("after a power cut the engine has %s, want %s", got, want)
	}
}
