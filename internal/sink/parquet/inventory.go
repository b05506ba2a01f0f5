package parquet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// An inventory is how far this copy has got in looking for the files that its partition's manifests list.
type inventory struct {
	checked, last uint64 // Numbers of manifests.
}

// A listing is the sorted names in a directory.
type listing struct {
	directory string
	names     []string
}

// Follow implements sink.Follower. Once after each start it makes sure that what was published is still
// there, which it need not be in a restored location. A reader of tables/ alone could not tell.
func (d *Destination) Follow(ctx context.Context, _ sink.Feed, cfg sink.Config, _ client.Timestamp) (err error) {
	slot, at := sink.Session{Name: cfg.Name, Partition: cfg.Keys.Partition}.Slot(), &d.inventory
	if at.last == 0 {
		at.last, _, err = lastManifest(func(n uint64) ([]byte, error) { return d.objects.read(ctx, manifestPath(slot, n)) })
	}
	listings := map[string]listing{}
	for err == nil && at.checked < at.last {
		var missing string
		if missing, err = d.findMissing(ctx, manifestPath(slot, at.checked+1), listings); missing != "" {
			at.checked = at.last
			return &sink.SkippedError{Reason: missing + " was published and is missing or damaged, as others may be, so a reader may lack rows; " +
				"put it back and restart the sink, or load a new location"}
		}
		if err == nil {
			at.checked++
		}
	}
	return err
}

// findMissing returns the path of a manifest or of one of its files, if that is not there or the manifest is damaged. It keeps each table's last listing.
func (d *Destination) findMissing(ctx context.Context, manifest string, listings map[string]listing) (string, error) {
	data, err := d.objects.read(ctx, manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return manifest, nil
	} else if err != nil {
		return "", err
	}
	m, err := parseManifest(data, manifest)
	if err != nil {
		return manifest, nil //nolint:nilerr // One that is damaged is as good as missing.
	}
	for _, f := range m.Files {
		if !slices.ContainsFunc(d.layouts, func(l *layout) bool { return l.table.Name == f.Table }) {
			continue // The table has been dropped.
		}
		directory, name := path.Split(f.Path)
		if listings[f.Table].directory != directory {
			names, err := d.objects.list(ctx, directory, "")
			if err != nil {
				return "", fmt.Errorf("list %s: %w", directory, err)
			}
			slices.Sort(names)
			listings[f.Table] = listing{directory, names}
		}
		if _, found := slices.BinarySearch(listings[f.Table].names, name); !found {
			return f.Path, nil
		}
	}
	return "", nil
}
