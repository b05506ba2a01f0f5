package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const fileBytes = 20 << 10

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recordOf is up to a few blocks long, so that a power cut can tear it.
func recordOf(n uint64) []byte { return bytes.Repeat(fmt.Append(nil, n, ","), int(n*n*97%2000)) }

// reopen checks that each record is what recordOf made.
func reopen(fs vfs.FS, from uint64) (*Log, error) {
	cfg := Config{FS: fs, FileBytes: fileBytes, SpareFiles: 2, Rotated: func() {}}
	return Open(cfg, from, func(n uint64, record []byte) error {
		if from++; n != from-1 || !bytes.Equal(record, recordOf(n)) {
			return fmt.Errorf("record %d is wrong, or is not %d", n, from-1)
		}
		return nil
	})
}

func open(t *testing.T, fs vfs.FS, from uint64) *Log {
	t.Helper()
	l, err := reopen(fs, from)
	check(t, err)
	return l
}

func appendAndSync(l *Log) error { return l.Sync(l.Append(recordOf(l.Last() + 1))) }

func TestAPowerCutAtAnyCallKeepsAllThatWasSyncedAndTheLogGoesOn(t *testing.T) {
	torn, reused := 0, 0
	for seed := range uint64(5) {
		rng, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		from, synced, appended := uint64(1), uint64(0), uint64(0)
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpReuseForWrite {
				reused++
			}
			for _, percent := range []int{0, 50, 90} {
				crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng})
				l := open(t, crashed, from)
				if l.Last() < synced {
					t.Fatalf("seed %d: %d records were synced, and %d are left", seed, synced, l.Last())
				} else if l.Last() < appended && percent > 0 && op.Kind == errorfs.OpFileSyncData {
					torn++
				}
				check(t, appendAndSync(l))
				if again := open(t, crashed.CrashClone(vfs.CrashCloneCfg{}), from); again.Last() != l.Last() {
					t.Fatalf("seed %d: after a second power cut, %d of %d records are left", seed, again.Last(), l.Last())
				}
			}
			return nil
		}))
		l := open(t, fs, from)
		for range 150 {
			switch op := rng.IntN(40); {
			case op < 20:
				appended = l.Append(recordOf(appended + 1))
			case op < 33:
				check(t, l.Sync(appended))
				synced = appended
			case op < 38:
				from += rng.Uint64N(synced + 2 - from)
				check(t, l.Tidy(from))
			case op == 38:
				check(t, l.Shrink(from))
			default:
				check(t, l.Close())
				l, synced = open(t, fs, from), appended
			}
		}
	}
	if torn == 0 || reused == 0 {
		t.Fatalf("%d frames were torn and %d files reused, so too little is tested", torn, reused)
	}
}

// failOnce returns fs with a switch that makes the next sync of a file fail.
func failOnce(fs vfs.FS) (_ vfs.FS, armed *bool) {
	armed = new(false)
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if *armed && op.Kind == errorfs.OpFileSyncData {
			*armed = false
			return errorfs.ErrInjected
		}
		return nil
	})), armed
}

// The kernel may drop the pages of a failed sync, and report the next as a success.
func TestNoSyncSucceedsAfterOneHasFailed(t *testing.T) {
	fs, armed := failOnce(vfs.NewMem())
	l := open(t, fs, 1)
	if *armed = true; appendAndSync(l) == nil || l.Sync(1) == nil || appendAndSync(l) == nil {
		t.Fatal("a sync succeeded")
	}
}

func TestWhatAKilledProcessLeftUnsyncedIsDurableOnceItHasBeenRead(t *testing.T) {
	disk := vfs.NewCrashableMem()
	fs, armed := failOnce(disk)
	killed := open(t, fs, 1)
	*armed = true
	_ = appendAndSync(killed)
	read := open(t, disk, 1).Last()
	if kept := open(t, disk.CrashClone(vfs.CrashCloneCfg{}), 1).Last(); read != 1 || kept != 1 {
		t.Fatalf("a start read %d records, and a power cut then left %d", read, kept)
	}
}

func read(t *testing.T, fs vfs.FS, name string) []byte {
	f, err := fs.Open(name)
	check(t, err)
	data, err := io.ReadAll(f)
	check(t, errors.Join(err, f.Close()))
	return data
}

func write(t *testing.T, fs vfs.FS, name string, data []byte) {
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.Write(data)
	check(t, errors.Join(err, f.Close()))
}

func TestDamageIsReportedUnlessItIsInTheLastFrame(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := open(t, disk, 1)
	for l.sequence < 4 || l.current.offset == 0 {
		check(t, errors.Join(appendAndSync(l), l.Tidy(1)))
	}
	lastFrameAt := int(l.current.offset)
	last := l.Append(recordOf(l.Last() + 1))
	check(t, l.Close())
	if l.current.last != last {
		t.Fatal("the last file must have two frames")
	}
	for _, f := range append(l.full, l.current) {
		data := read(t, disk, f.name())
		for at := range data {
			if at > 2*headerBytes && at%61 != 0 {
				continue
			}
			fs, flipped := disk.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(data)
			flipped[at] ^= 1 << (at % 8)
			write(t, fs, f.name(), flipped)
			got, err := reopen(fs, 1)
			if f == l.current && at >= lastFrameAt {
				if err != nil || got.Last() != last-1 {
					t.Fatalf("with byte %d of the last frame changed: %v", at, err)
				}
			} else if !errors.Is(err, ErrDamaged) {
				t.Fatalf("with byte %d of file %d changed: %v", at, f.sequence, err)
			}
		}
		fs := disk.CrashClone(vfs.CrashCloneCfg{})
		check(t, fs.Remove(f.name()))
		if _, err := reopen(fs, 1); f != l.current && !errors.Is(err, ErrDamaged) {
			t.Fatalf("without file %d: %v", f.sequence, err)
		}
	}
}

// A client can write any bytes, and they are still there when the file is reused.
func TestAValueThatLooksLikeAFrameIsNotRead(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, 1)
	forged := append(make([]byte, headerBytes), 1, 'x')
	seal(forged, l.current.salt, 3) // Its author has even learnt the salt of the file's first life.
	l.Append(append(make([]byte, len(recordOf(2))+10), forged...))
	check(t, l.Close())
	l = open(t, fs, 2) // This reuses the file, and writes record 2 just short of the forgery.
	check(t, errors.Join(appendAndSync(l), l.Close()))
	if last := open(t, fs, 2).Last(); last != 2 {
		t.Fatalf("the log ends at %d", last)
	}
}

func TestFilesAreReusedAndTheirSpaceIsGivenBackOnRequest(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, 1)
	onDisk := func() (sum uint64) {
		names, err := fs.List("")
		check(t, err)
		for _, name := range names {
			sum += uint64(len(read(t, fs, name)))
		}
		if sum != l.Bytes() {
			t.Fatalf("the files have %d bytes, and the log says %d", sum, l.Bytes())
		}
		return sum
	}
	for n := range uint64(1000) {
		check(t, errors.Join(appendAndSync(l), l.Tidy(n/100*100)))
	}
	if check(t, l.Tidy(1001)); onDisk() < 2*fileBytes || onDisk() > 8*fileBytes {
		t.Errorf("%d bytes are kept", onDisk())
	}
	if check(t, l.Shrink(1001)); onDisk() != 0 {
		t.Errorf("%d bytes are left", onDisk())
	}
}

func TestAFileThatABurstHasMadeVeryLargeIsNotReused(t *testing.T) {
	l := open(t, vfs.NewMem(), 1)
	check(t, l.Sync(l.Append(make([]byte, 20*fileBytes))))
	for range 100 {
		check(t, errors.Join(appendAndSync(l), l.Tidy(l.Last())))
	}
	if l.Bytes() > 8*fileBytes {
		t.Errorf("%d bytes are kept", l.Bytes())
	}
}

func FuzzRecords(f *testing.F) {
	const salt = 7
	frame := append(make([]byte, headerBytes), 1, 'a', 0, 2, 'b', 'c')
	seal(frame, salt, 5)
	f.Add(slices.Concat(frame, frame[:20], frame))
	f.Add(binary.AppendUvarint(nil, 1<<63))
	f.Fuzz(func(t *testing.T, data []byte) {
		sealed := append(make([]byte, headerBytes), data...) // The fuzzer would never guess a checksum.
		seal(sealed, salt, 1)
		for _, file := range [][]byte{data, sealed} {
			total := 0
			for _, record := range records(file, salt) {
				total += 1 + len(record)
			}
			if total > len(file) {
				t.Fatalf("%d bytes of records in a file of %d", total, len(file))
			}
		}
	})
}
