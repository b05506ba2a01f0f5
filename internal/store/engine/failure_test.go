package engine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rangefeed/rangefeed/internal/disk/crashfs"
)

// errDisk wraps no errno: the engine must not need one.
var errDisk = errors.New("the disk has failed")

var failingOps = []errorfs.OpKind{
	errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo,
}

// writeEveryWay numbers its groups, and stores in synced the last that it was told is durable.
func writeEveryWay(e *Pebble, synced *atomic.Int32) {
	var group int32
	for round := range 3 {
		for range 8 { // Enough to fill blocks of the log with nobody waiting, and the first memtables.
			group++
			e.Set(fmt.Appendf(nil, "m%03d", group), bytes.Repeat([]byte{'x'}, 40<<10))
			e.Commit()
		}
		e.Sync()()
		synced.Store(group)
		if round == 0 {
			stage := e.NewStage(Prefixed(LockPrefix))
			e.must(stage.Set([]byte("lock"), nil))
			stage.(*pebbleStage).overflow()
			e.must(stage.Finish())
			e.Install(stage, []Pair{{[]byte("r"), nil}})
			stage.Discard()
		}
	}
}

// failAt makes the n-th call that writes fail, and with lasting all later ones too. It
// reports false if there are fewer calls.
func failAt(t *testing.T, n int32, lasting bool) (reached bool) {
	var calls, synced atomic.Int32
	disk := crashfs.New()
	failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(failingOps, op.Kind) {
			if call := calls.Add(1); call == n || lasting && call > n {
				return errDisk
			}
		}
		return nil
	}))
	fatal, ended := make(chan error), make(chan any, 1)
	go func() {
		defer func() { ended <- recover() }()
		e, err := OpenPebble(PebbleConfig{Dir: "data", FS: failing, Log: slog.Default(), Fatal: func(err error) {
			fatal <- err
			select {} // As near as a test can come to ending the process.
		}})
		if err == nil {
			writeEveryWay(e, &synced)
			e.Compact(t.Context())
			err = e.Close()
		}
		if err != nil {
			fatal <- err // The caller has it, which is as good.
		}
	}()

	select {
	case err := <-fatal:
		if calls.Load() < n {
			t.Fatalf("before call %d: %v", n, err)
		}
	case cause := <-ended:
		if cause != nil || calls.Load() >= n {
			t.Fatalf("call %d failed, and Fatal was not told; the writer ended with the panic %v", n, cause)
		}
		return false
	case <-time.After(time.Minute):
		t.Fatalf("call %d failed, and the writer hangs", n)
	}
	acknowledged := int(synced.Load())
	after, err := OpenPebble(PebbleConfig{Dir: "data", FS: disk.CrashClone(vfs.CrashCloneCfg{}), Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	check(t, err)
	if kept := len(contents(t, after, Prefixed(MetaPrefix))); kept < acknowledged {
		t.Fatalf("call %d failed, and of %d synced groups %d are left", n, acknowledged, kept)
	}
	check(t, after.Close())
	return true
}

func TestAFailureOfAnyWriteIsFatalAndLosesNothingSynced(t *testing.T) {
	t.Parallel()
	for _, lasting := range []bool{true, false} {
		n := int32(1)
		for failAt(t, n, lasting) {
			n++
		}
		if t.Logf("failed each of %d calls", n-1); n < 50 {
			t.Fatal("that is too few to have passed through the log, a flush and an ingestion")
		}
	}
}
