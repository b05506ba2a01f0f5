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

	"github.com/rangefeed/rangefeed/internal/version"
)

const (
	lockFile   = "rangefeed.lock"
	markerFile = "rangefeed.json"

	// baseFormat is the format of a directory that has no cluster version. A marker's format is this
	// plus the cluster version, so that releases from before cluster versions refuse later directories too.
	baseFormat = 4

	// A process that was just killed holds its lock and its port a little longer.
	releaseWait = time.Second
	releasePoll = 20 * time.Millisecond
)

// A marker says whose directory this is, and which cluster version it has.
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

// lockDir creates dir if it is missing, and locks it.
func lockDir(dir string) (*flock.Flock, error) {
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
	return lock, nil
}

// claimDir marks dir as role's unless it is already, and returns its cluster version.
func claimDir(dir, role string, supports version.Range) (*version.State, error) {
	path := filepath.Join(dir, markerFile)
	got, err := readMarker(path, newMarker(role, baseFormat))
	switch {
	case err != nil:
		return nil, err
	case got.Role != role:
		return nil, fmt.Errorf("data directory %s belongs to a %s node, not a %s node: choose another --data", dir, got.Role, role)
	case got.Format < baseFormat:
		return nil, fmt.Errorf("data directory %s has format version %d, but this binary reads none before version %d: run the release that wrote it",
			dir, got.Format, baseFormat)
	case got.Format-baseFormat > int(supports.Newest):
		return nil, fmt.Errorf("data directory %s has cluster version %d, but this binary supports only %s: run the release that wrote it, or a later one",
			dir, got.Format-baseFormat, supports)
	}
	return version.NewState(supports, version.Cluster(got.Format-baseFormat), func(v version.Cluster) error {
		return writeMarker(path, newMarker(role, baseFormat+int(v)))
	}), nil
}

// readMarker writes and returns blank if the marker is absent or damaged.
func readMarker(path string, blank marker) (marker, error) {
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return blank, writeMarker(path, blank)
	}
	if err != nil {
		return marker{}, err
	}
	var got marker
	if err := json.Unmarshal(b, &got); err != nil || got != newMarker(got.Role, got.Format) {
		// The marker guards against mistakes and holds no data. Control tells the node
		// the cluster version again, and refuses a binary that does not support it.
		slog.Warn("replacing a damaged file", "file", path)
		return blank, writeMarker(path, blank)
	}
	return got, nil
}

// writeMarker replaces the marker atomically and durably.
func writeMarker(path string, m marker) error {
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(m), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
