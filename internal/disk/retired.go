package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A node that gives up its data, because it is damaged or out of date, cannot tell
// whether a better copy still exists. So it moves the data under retired/, and deletes
// it only when the cluster that it came from has shown that it does not need it.

func retiredDir(nodeDir string) string { return filepath.Join(nodeDir, "retired") }

func retiredPrefix(cluster uint64) string { return fmt.Sprintf("cluster-%d-", cluster) }

// Retire durably moves the directory nodeDir/name to a new place under nodeDir/retired,
// and returns that place, or "" if there is no such directory. It never replaces what was
// retired before. cluster is the id of the cluster that the data belongs to, or 0 if
// that is unknown.
func Retire(nodeDir, name string, cluster uint64) (string, error) {
	from, parent := filepath.Join(nodeDir, name), retiredDir(nodeDir)
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	// The time is only for the operator. A random suffix keeps the name unique.
	holder, err := os.MkdirTemp(parent, retiredPrefix(cluster)+time.Now().UTC().Format("20060102T150405Z-"))
	if err != nil {
		return "", err
	}
	// The new parents are synced first, or a power cut could leave the data in neither place.
	if err := errors.Join(SyncDir(parent), SyncDir(nodeDir)); err != nil {
		return "", err
	}
	to := filepath.Join(holder, name)
	if err := os.Rename(from, to); err != nil {
		return "", err
	}
	return to, errors.Join(SyncDir(holder), SyncDir(nodeDir))
}

// Retired lists the directories that Retire has made for one cluster's data. Those of
// another cluster, or of an unknown one, are left for the operator to delete.
func Retired(nodeDir string, cluster uint64) ([]string, error) {
	entries, err := os.ReadDir(retiredDir(nodeDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var paths []string
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), retiredPrefix(cluster)) {
			paths = append(paths, filepath.Join(retiredDir(nodeDir), e.Name()))
		}
	}
	return paths, err
}

// Disown renames a directory that Retired has listed, so that it is of an unknown cluster, and returns its new path.
func Disown(path string, cluster uint64) (string, error) {
	dir, name := filepath.Split(path)
	kept := filepath.Join(dir, retiredPrefix(0)+strings.TrimPrefix(name, retiredPrefix(cluster)))
	return kept, errors.Join(os.Rename(path, kept), SyncDir(dir))
}

// SyncDir makes a directory's entries durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
