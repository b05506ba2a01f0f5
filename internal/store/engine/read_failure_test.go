package engine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const savedKeys = 100

func savedKey(i int) []byte   { return fmt.Appendf(nil, "m%03d", i) }
func savedValue(i int) []byte { return bytes.Repeat(savedKey(i), 1+i%2*200) }

// savedDisk has a closed engine whose keys are in tables, in files of values and in the log.
func savedDisk(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	e, err := OpenPebble(PebbleConfig{Dir: "data", FS: disk, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	check(t, err)
	for i := range savedKeys {
		e.Set(savedKey(i), savedValue(i))
		if e.Sync()(); i%40 == 39 {
			check(t, e.DB().Flush())
		}
	}
	check(t, e.Close())
	return disk
}

// readSaved reads in every way, and like a careless caller asks for no error. It reports whether all was right.
func readSaved(e *Pebble) bool {
	view, right := e.View(), 0
	defer view.Close()
	for _, r := range []Reader{view, e} {
		it := r.Iter(Prefixed(MetaPrefix))
		count := func(found bool, i int) {
			if found && bytes.Equal(it.Value(), savedValue(i)) {
				right++
			}
		}
		for i := range savedKeys {
			count(it.SeekLT(savedKey(savedKeys-i)), savedKeys-i-1)
		}
		count(it.First(), 0)
		for i := 1; i < savedKeys; i++ {
			count(it.Next(), i)
		}
		_ = it.Close()
	}
	return right == 4*savedKeys
}

// openAndRead returns what ended an engine that read all of savedDisk, or nil if nothing did.
func openAndRead(t *testing.T, fs vfs.FS) error {
	ended := make(chan error)
	go func() {
		e, err := OpenPebble(PebbleConfig{Dir: "data", FS: fs, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) {
			ended <- err
			select {} // As near as a test can come to ending the process.
		}})
		if err == nil {
			if !readSaved(e) {
				t.Error("a read gave a short or empty answer")
			}
			err = e.Close()
		}
		ended <- err
	}()
	return <-ended
}

func TestAFailureOfAnyReadIsFatalAndIsNotTakenForDamage(t *testing.T) {
	reads := []errorfs.OpKind{errorfs.OpOpen, errorfs.OpList, errorfs.OpStat, errorfs.OpFileStat, errorfs.OpFileRead, errorfs.OpFileReadAt}
	saved := savedDisk(t)
	for n := int32(1); ; n++ {
		var calls atomic.Int32
		disk := saved.CrashClone(vfs.CrashCloneCfg{})
		err := openAndRead(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains(reads, op.Kind) && calls.Add(1) == n {
				return syscall.EIO
			}
			return nil
		})))
		if marked, _ := Marked(disk, "data"); marked || IsDamage(err) {
			t.Fatalf("the failure of call %d was taken for damage: %v", n, err)
		}
		check(t, openAndRead(t, disk.CrashClone(vfs.CrashCloneCfg{})))
		if calls.Load() < n {
			t.Logf("failed each of %d calls", n-1)
			return
		}
	}
}

func TestAFileWithABrokenInodeIsDamaged(t *testing.T) {
	saved := savedDisk(t)
	for part, stops := range map[string]bool{"MANIFEST-": true, ".log": true, ".sst": false, ".blob": false} {
		disk := saved.CrashClone(vfs.CrashCloneCfg{})
		err := openAndRead(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.Contains(op.Path, part) {
				return syscall.EBADMSG
			}
			return nil
		})))
		if IsDamage(err) != stops || errors.Is(err, ErrDamagedTable) == stops {
			t.Errorf("with %s broken, it ended with %v", part, err)
		}
	}
}

func TestADamagedTableOrFileOfValuesMarksItsDirectory(t *testing.T) {
	saved := savedDisk(t)
	names, err := saved.List("data")
	check(t, err)
	slices.Sort(names)
	for _, suffix := range []string{".sst", ".blob"} {
		path := "data/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]
		for name, damage := range map[string]func([]byte) []byte{
			"a bit of a block":    func(b []byte) []byte { b[100] ^= 1; return b },
			"a bit of the footer": func(b []byte) []byte { b[len(b)-20] ^= 1; return b },
			"cut short":           func(b []byte) []byte { return b[:len(b)/2] },
			"missing":             func([]byte) []byte { return nil },
		} {
			t.Run(path+" "+name, func(t *testing.T) {
				disk := saved.CrashClone(vfs.CrashCloneCfg{})
				data, err := readFile(disk, path)
				check(t, errors.Join(err, disk.Remove(path)))
				if data = damage(data); data != nil {
					f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
					check(t, err)
					_, err = f.Write(data)
					check(t, errors.Join(err, f.Close()))
				}
				if err := openAndRead(t, disk); !errors.Is(err, ErrDamagedTable) {
					t.Fatalf("it ended with %v", err)
				}
				if marked, _ := Marked(disk, "data"); !marked {
					t.Fatal("it left no mark")
				} else if suffix == ".sst" {
					return // A start has to read so small a table.
				}
				restarted := vfs.NewMem()
				_, err = vfs.Clone(disk, restarted, "data", "data")
				check(t, err)
				value, err := Get(open(t, restarted), savedKey(savedKeys-1))
				if err != nil || !bytes.Equal(value, savedValue(savedKeys-1)) {
					t.Fatalf("a key in another file has %d bytes: %v", len(value), err)
				}
			})
		}
	}
}
