package engine

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const closedRows = 4 * rowsPerWrite

// writeAndClose leaves rows in tables of several ages, and in the log.
func writeAndClose(t *testing.T, files vfs.FS, dir string) {
	e, err := OpenPebble(PebbleConfig{Dir: dir, FS: files, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	check(t, err)
	for first := 0; first < closedRows; first += rowsPerWrite {
		if first == 2*rowsPerWrite {
			e.Compact(t.Context())
		}
		check(t, e.DB().Flush())
		writeRows(e, first)
	}
	check(t, e.Close())
}

// Pebble writes that file anew at each start, and it holds no data.
func TestADamagedFileOfOptionsCostsNothing(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]byte) []byte{
		"cut short":     func(b []byte) []byte { return b[:bytes.Index(b, []byte("comparer="))+4] },
		"a wrong value": func(b []byte) []byte { return bytes.Replace(b, []byte("Bytewise"), []byte("Bytesise"), 1) },
	} {
		cfg := PebbleConfig{Dir: t.TempDir(), Log: slog.Default(), Fatal: func(err error) { panic(err) }}
		writeAndClose(t, vfs.Default, cfg.Dir)
		paths, err := filepath.Glob(filepath.Join(cfg.Dir, "OPTIONS-*"))
		check(t, err)
		options, err := os.ReadFile(paths[0])
		check(t, errors.Join(err, os.WriteFile(paths[0], damage(options), 0o600)))
		e, err := OpenPebble(cfg)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if rows := countRows(t, e); rows != closedRows {
			t.Errorf("%s: %d rows are left", name, rows)
		}
		check(t, e.Close())
	}
}

// A read that fails may work again, so it must neither retire the data nor change it.
func TestAStartWhoseReadFailsIsNotTakenForDamageAndLosesNothing(t *testing.T) {
	t.Parallel()
	closed := vfs.NewCrashableMem()
	writeAndClose(t, closed, "data")
	for failing := int64(1); ; failing++ {
		var reads atomic.Int64
		var failed atomic.Pointer[errorfs.Op]
		files, ended := closed.CrashClone(vfs.CrashCloneCfg{}), make(chan error, 16)
		var left atomic.Pointer[vfs.MemFS] // The disk as of the end of the process.
		end := func(err error) {
			left.CompareAndSwap(nil, files.CrashClone(vfs.CrashCloneCfg{}))
			ended <- err
		}
		faulty := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead && op.Kind != errorfs.OpGetDiskUsage && reads.Add(1) == failing {
				failed.Store(&op)
				return syscall.EIO
			}
			return nil
		}))
		go func() {
			e, err := OpenPebble(PebbleConfig{Dir: "data", FS: faulty, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) {
				end(err)
				select {} // As near as a test can come to ending the process.
			}})
			if err == nil {
				if rows := countRows(t, e); rows != closedRows {
					t.Errorf("after %+v has failed, it serves %d rows", failed.Load(), rows)
				}
				err = e.Close()
			}
			end(err)
		}()
		if err := <-ended; IsDamage(err) || errors.Is(err, ErrDamagedTable) {
			t.Errorf("the failure of %+v is taken for damage: %v", failed.Load(), err)
		}
		if rows := countRows(t, open(t, left.Load())); rows != closedRows {
			t.Errorf("after %+v has failed, the next start has %d rows", failed.Load(), rows)
		}
		if failed.Load() == nil {
			return
		}
	}
}
