package parquet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// An inventory is how far this copy has got in looking for the files that its partition's manifests list.
// It begins with the last, because a file that was written again has the size of its latest entry.
type inventory struct {
	begun     bool
	last      sink.Progress    // That of the first manifest that it has checked.
	next      uint64           // The number of the manifest to check, or zero.
	rewritten map[string]int64 // The sizes that later manifests give, by path.
	// skipped says that a later manifest is archived. It may have given any file another size.
	skipped bool
}

// A listing is the sizes of the files in a directory.
type listing struct {
	directory string
	sizes     map[string]int64
}

// listings keeps each table's last listing, since its files come directory by directory.
type listings map[string]listing

// sizeOf reports whether a file is there, and how large it is.
func (ls listings) sizeOf(ctx context.Context, from objects.Store, f File) (size int64, found bool, _ error) {
	directory, name := path.Split(f.Path)
	if ls[f.Table].directory != directory {
		sizes, err := from.Sizes(ctx, directory)
		if err != nil {
			return 0, false, fmt.Errorf("list %s: %w", directory, err)
		}
		ls[f.Table] = listing{directory, sizes}
	}
	size, found = ls[f.Table].sizes[name]
	return size, found, nil
}

// Follow implements sink.Follower. Once after each start it makes sure that what was published is still
// there, which it need not be in a restored location. A reader of tables/ alone could not tell.
func (d *Destination) Follow(ctx context.Context, _ sink.Feed, cfg sink.Config, _ client.Timestamp) (err error) {
	slot, at := sink.Session{Name: cfg.Name, Partition: cfg.Keys.Partition}.Slot(), &d.inventory
	if !at.begun {
		at.next, _, err = lastManifest(func(n uint64) ([]byte, error) { return d.objects.Read(ctx, manifestPath(slot, n)) })
		at.begun, at.rewritten = err == nil, map[string]int64{}
	}
	for seen := (listings{}); err == nil && at.next > 0; {
		if err = d.checkManifest(ctx, manifestPath(slot, at.next), seen); err == nil {
			at.next--
		} else if errors.As(err, new(*sink.SkippedError)) {
			at.next = 0
		}
	}
	if at.next == 0 {
		at.rewritten = nil
	}
	return err
}

// checkManifest returns a SkippedError if a manifest or one of its files is missing, or is not what was published.
func (d *Destination) checkManifest(ctx context.Context, manifest string, seen listings) error {
	missing := func(path string) error {
		return &sink.SkippedError{Reason: path + " was published and is missing or damaged, as others may be, so a reader may lack rows; " +
			"put it back and restart the sink, or load a new location"}
	}
	data, err := d.objects.Read(ctx, manifest)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return missing(manifest)
	case errors.Is(err, objects.ErrArchived):
		d.inventory.skipped = true
		return nil
	case err != nil:
		return err
	}
	m, err := parseManifest(data, manifest)
	if err != nil {
		return missing(manifest)
	}
	if d.inventory.last.Version == 0 {
		d.inventory.last = m.Progress
	}
	latest := d.inventory.rewritten
	for _, f := range m.Rewritten {
		latest[f.Path] = cmp.Or(latest[f.Path], f.Bytes)
	}
	for _, f := range m.Files {
		if !slices.ContainsFunc(d.layouts, func(l *layout) bool { return l.table.Name == f.Table }) || d.inventory.last.LeavesAlone(f.Table) {
			continue // The table has been dropped or retired.
		}
		switch size, found, err := seen.sizeOf(ctx, d.objects, f); {
		case err != nil:
			return err
		case !found:
			return missing(f.Path)
		case size != cmp.Or(latest[f.Path], f.Bytes) && !d.inventory.skipped:
			return &sink.SkippedError{Reason: fmt.Sprintf("%s has %d bytes and was published with %d, so a reader may lack rows or columns; "+
				"put it back and restart the sink, with --resend %s if the copy is from before the file was last written anew, or load a new location",
				f.Path, size, cmp.Or(latest[f.Path], f.Bytes), f.Table)}
		}
	}
	return nil
}
