package quorum

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func FuzzOnlyAnUnfinishedLastRecordIsDropped(f *testing.F) {
	// A record of 4 bytes and as many of padding, which sets the checksum to 0.
	const whole = "\x04\x00\x00\x00\x00\x00\x00\x84\x08\x04\x10\x00\x00\x00\x00\x00"
	f.Add([]byte(whole + "\x28\x00\x00\x00\x00\x00\x00\x00\x08\x02\x10\x01\x1a\x22abc"))
	f.Add([]byte(whole + "\x08\x00\x00\x00\x00\x00\x00\x00damaged!" + whole))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, written []byte) {
		dir := t.TempDir()
		path, log := filepath.Join(datadir.ToWALDir(dir), "0.wal"), append(bytes.Clone(written), make([]byte, 1024)...)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, log, 0o600), settleFiles(dir)); err != nil {
			t.Fatal(err)
		}
		after, err := os.ReadFile(path)
		if err != nil || len(after) != len(log) || !bytes.HasPrefix(log, bytes.TrimRight(after, "\x00")) {
			t.Fatalf("%q became %q, %v", written, bytes.TrimRight(after, "\x00"), err)
		}
		if bytes.HasPrefix(log, []byte(whole)) && !bytes.HasPrefix(after, []byte(whole)) {
			t.Fatal("a whole record was dropped")
		}
	})
}

// A cachedFile has an image of what is on its disk. As in Linux, what a failed sync has left in the cache
// can be read, but reaches the disk only if it is written again.
type cachedFile struct {
	disk  []byte
	dirty map[int64][]byte
}

func (f *cachedFile) WriteAt(p []byte, at int64) (int, error) {
	f.dirty[at] = bytes.Clone(p)
	return len(p), nil
}

func (f *cachedFile) Sync() error {
	for at, p := range f.dirty {
		copy(f.disk[at:], p)
	}
	return nil
}

func TestEntriesWhoseSyncFailedAreDurableOnceAStartHasReadThem(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "control[1]"} {
		n := newNode(t, "", nil)
		n.cfg.Dir = filepath.Join(n.cfg.Dir, name)
		check(t, os.Mkdir(n.cfg.Dir, 0o700))
		startAll(n)
		synced, err := os.ReadFile(n.logFile())
		check(t, err)
		n.writeHold()
		n.stop()
		cached, err := readLog(n.etcdDir())
		check(t, err)

		file := &cachedFile{disk: synced, dirty: map[int64][]byte{}}
		check(t, settleLog(n.etcdDir(), func(*os.File) syncer { return file }))
		check(t, os.WriteFile(n.logFile(), file.disk, 0o600)) // The power is cut.
		if kept, err := readLog(n.etcdDir()); err != nil || kept.end != cached.end {
			t.Errorf("in %s, the start saw entries up to %v, and those up to %v are left: %v", name, cached.end, kept.end, err)
		}
	}
}
