package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockFile   = "rangefeed.lock"
	markerFile = "rangefeed.json"

	// diskFormat rises when an older binary would misread a directory.
	diskFormat = 4

	// A process that was just killed holds its lock and its port a little longer.
	releaseWait = time.Second
	releasePoll = 20 * time.Millisecond
)

// A marker says whose directory this is.
type marker struct {
	Role   string `json:"role"`
	Format int    `json:"format"`
	Check  uint32 `json:"check"` // Tells damage from another role or format.
}

func newMarker(role string, format int) marker {
	return marker{role, format, crc32.ChecksumIEEE(fmt.Append(nil, role, format))}
}

// CheckDir returns an error if the data directory has been deleted, moved or covered since the node opened it.
// Writes to the files that are open then go on succeeding, and are gone at the next start.
func (n *Node) CheckDir() error {
	held, err := n.lock.Stat()
	if err != nil {
		return err
	}
	found, err := os.Stat(n.lock.Path())
	if err == nil && !os.SameFile(held, found) {
		return fmt.Errorf("%s is no longer the file that this node has locked", n.lock.Path())
	}
	return err
}

// claimDir locks dir, and marks it as role's unless it is already.
func claimDir(dir, role string) (*flock.Flock, error) {
	if dir == "" {
		return nil, errors.New("no data directory: give one with --data")
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	for deadline := time.Now().Add(releaseWait); ; time.Sleep(releasePoll) {
		locked, err := lock.TryLock()
		if err != nil {
			return nil, fmt.Errorf("lock the data directory: %w", err)
		}
		if locked {
			break
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("data directory %s is in use by another process: stop that, or give this node its own --data", dir)
		}
	}
	if err := checkMarker(dir, newMarker(role, diskFormat)); err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

func checkMarker(dir string, want marker) error {
	path := filepath.Join(dir, markerFile)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return writeMarker(path, want)
	}
	if err != nil {
		return err
	}
	var got marker
	switch err := json.Unmarshal(b, &got); {
	case err != nil || got != newMarker(got.Role, got.Format):
		// The marker guards against mistakes and holds no data. Each role's own
		// files have their own checksums and versions.
		slog.Warn("replacing a damaged file", "file", path)
		return writeMarker(path, want)
	case got.Role != want.Role:
		return fmt.Errorf("data directory %s belongs to a %s node, not a %s node: choose another --data", dir, got.Role, want.Role)
	case got.Format != want.Format:
		return fmt.Errorf("data directory %s has format version %d, but this binary reads version %d: run the release that wrote it",
			dir, got.Format, want.Format)
	}
	return nil
}

// writeMarker leaves the marker whole or absent after a power cut. An absent
// one is written again, so the directory itself needs no sync.
func writeMarker(path string, m marker) error {
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(m), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
