package node

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/djherbis/times"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// BirthFile holds its own birth time, which no program can give to a copy of it.
	BirthFile = "rangefeed.birth"
	// CopiedFile is empty, and marks a directory as a copy until its role has dealt with that.
	// An operator creates it in a copy that cannot be detected.
	CopiedFile = "rangefeed.copied"

	// rebirthInterval is how often BirthFile is replaced. A backup that is written over the directory that it
	// came from keeps the files' birth times, and is noticed only if BirthFile has been replaced since.
	rebirthInterval = 2 * time.Second
	// maxClockError is how wrong the clock of the machine that makes a copy may be.
	maxClockError = 10 * 365 * 24 * time.Hour
)

// A CopyMark says whether a data directory has been copied file by file, and so may be an old backup.
// Renaming it, changing its owner and mounting it again are no copies. See journal/copied-directories.md.
// It is safe for concurrent use. The zero value is that of an original directory.
type CopyMark struct {
	dir string
	mu  sync.Mutex // Held while the mark changes.
	set atomic.Bool
}

// IsSet reports whether the directory is marked as a copy.
func (m *CopyMark) IsSet() bool { return m.set.Load() }

// Set marks the directory durably.
func (m *CopyMark) Set() error {
	return m.change(true, func(path string) error { return os.WriteFile(path, nil, 0o600) })
}

// Clear durably makes the directory count as an original.
func (m *CopyMark) Clear() error { return m.change(false, os.RemoveAll) }

func (m *CopyMark) change(to bool, apply func(path string) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.IsSet() == to {
		return nil
	}
	if err := errors.Join(apply(filepath.Join(m.dir, CopiedFile)), disk.SyncDir(m.dir)); err != nil {
		return fmt.Errorf("the disk is full or failing: %w", err)
	}
	m.set.Store(to)
	return nil
}

// detectCopy marks dir if it has been copied since a node last ran in it.
func detectCopy(dir string) (*CopyMark, error) {
	m := &CopyMark{dir: dir}
	if _, err := os.Lstat(filepath.Join(dir, CopiedFile)); !errors.Is(err, fs.ErrNotExist) {
		m.set.Store(true)
		return m, err
	}
	return m, m.checkBirth()
}

// checkBirth sets the mark only on proof. There is none if BirthFile is
// absent or damaged, or was written on a file system without birth times.
func (m *CopyMark) checkBirth() error {
	path := filepath.Join(m.dir, BirthFile)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var recorded int64
	_, _ = fmt.Sscan(string(text), &recorded) // The comparison below finds any damage.
	if recorded == 0 || string(text) != birthRecord(recorded) {
		return nil
	}
	t, err := times.Stat(path)
	if err != nil || t.HasBirthTime() && !provesCopy(time.Unix(0, recorded), t.BirthTime(), t.ChangeTime()) {
		return err
	}
	return m.Set()
}

// provesCopy reports whether a file's birth time is that of a copy of the one that was born at the recorded time.
// One that is long before that, or long after the file last changed, is damage. Btrfs leaves such a time after
// a power cut, in kernels that lack the fix "btrfs: populate otime when logging an inode item".
func provesCopy(recorded, born, changed time.Time) bool {
	return !born.Equal(recorded) && born.After(recorded.Add(-maxClockError)) && born.Before(changed.Add(maxClockError))
}

// renewBirth replaces BirthFile. The directory needs no sync, since the earlier file is as good after a power cut.
func (m *CopyMark) renewBirth() error {
	path := filepath.Join(m.dir, BirthFile)
	if err := errors.Join(m.checkBirth(), os.RemoveAll(path+".new")); err != nil {
		return err
	}
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	born, err := birthTime(f.Name())
	if err == nil {
		_, err = f.WriteString(birthRecord(born))
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

func birthRecord(born int64) string {
	return fmt.Sprintln(born, crc32.ChecksumIEEE(fmt.Append(nil, born)))
}

// birthTime returns nanoseconds since 1970, or 0 if the file system keeps none.
func birthTime(path string) (int64, error) {
	t, err := times.Stat(path)
	if err != nil || !t.HasBirthTime() {
		return 0, err
	}
	return t.BirthTime().UnixNano(), nil
}

// KeepBirthFresh renews BirthFile until ctx ends. A role that minds copies runs it beside Serve.
func (n *Node) KeepBirthFresh(ctx context.Context) {
	if born, err := birthTime(n.lock.Path()); err == nil && born == 0 {
		n.Log.Warn("this file system keeps no birth times, so a copy of the data directory is not noticed; when you restore one, create the file " + CopiedFile + " in it")
	}
	for {
		// If the disk is full the earlier file stands, and the role's own writes report that.
		if n.CheckDir() == nil {
			_ = n.Copied.renewBirth()
		}
		if !sleep.Aligned(ctx, rebirthInterval) {
			return
		}
	}
}
