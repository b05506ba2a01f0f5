package parquet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
)

// An engine that reads a table's directory knows nothing of manifests. So while the table lacks a part of its first
// load, or its files differ in their columns, the directory has a marker: a file that is named like the others, but that no engine can read.
//
// A partition writes a marker before each such commit, and names it after that manifest. Any partition removes the marker once it
// has found that manifest in place and the table whole. So none can remove the marker of a commit that is still to come.
//
// An engine may be given only an hour's directory, or the snapshot's. So each directory that such a commit changes gets the marker too.
// The table's own is written first and removed last, and the others are looked for only while it is there.

const markerText = "This file makes queries fail while the table is being loaded or its columns are changing. Run the sink of every partition, which removes it.\n"

var markerName = regexp.MustCompile(`^this-table-is-unfinished\.(\d+)\.(\d+)\.parquet$`)

// isWhole is given a manifest of each partition, which is the zero one if that has none.
func isWhole(table string, all []lastRead) bool {
	return !slices.ContainsFunc(all, func(m lastRead) bool {
		return m.Tables[table] == "" || m.Tables[table] != all[0].Tables[table] || m.Progress.Unanswered(table)
	})
}

// markUnfinished comes before the next manifest is decided.
func (w *writer) markUnfinished(ctx context.Context, next Manifest) error {
	all := []lastRead{{w.number, next}}
	for _, sibling := range w.siblings {
		all = append(all, sibling)
	}
	for _, l := range w.layouts {
		name := l.table.Name
		rewrites := slices.ContainsFunc(next.Rewritten, func(f File) bool { return f.Table == name }) // They are moved one by one.
		if next.Progress.Tables[name] == "" || isWhole(name, all) && !rewrites {
			continue
		}
		directories := []string{l.directory}
		if inner := next.directoriesOf(name); len(inner) > 0 {
			directories = slices.Concat(directories, inner, directories) // If this copy was paused and fenced, its successor may have removed the first.
		}
		for _, directory := range directories {
			marker := fmt.Sprintf("%sthis-table-is-unfinished.%d.%d.parquet", directory, w.session.Partition.Index, w.number)
			if err := w.objects.Write(ctx, marker, []byte(markerText)); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
	}
	return nil
}

// directoriesOf returns those of a table in which the manifest adds or replaces a file.
func (m Manifest) directoriesOf(table string) (directories []string) {
	for _, f := range slices.Concat(m.Files, m.Rewritten) {
		if f.Table == table {
			directories = append(directories, path.Dir(f.Path)+"/")
		}
	}
	slices.Sort(directories)
	return slices.Compact(directories)
}

// removeMarkers follows a commit. Of an unfinished table's markers, it removes only those that a later one of this partition has replaced.
func (w *writer) removeMarkers(ctx context.Context, committed Manifest) error {
	var all []lastRead
	for _, l := range w.layouts {
		outer, err := w.listMarkers(ctx, l.directory)
		if err == nil && len(outer) > 0 && all == nil {
			all, err = w.readPublished(ctx)
		}
		if err != nil {
			return err
		} else if len(outer) == 0 {
			continue
		}
		whole, inner := isWhole(l.table.Name, all), committed.directoriesOf(l.table.Name)
		isSpent := func(m marker) bool { return whole && m.number <= all[m.partition].number }
		if slices.ContainsFunc(outer, isSpent) {
			if inner, err = w.hoursSince(ctx, l, 0); err != nil {
				return err
			}
			inner = append(inner, l.directory+snapshotDirectory)
		}
		for _, directory := range inner {
			markers, err := w.listMarkers(ctx, directory)
			if err == nil {
				err = w.removeNeedless(ctx, markers, isSpent)
			}
			if err != nil {
				return err
			}
		}
		if err := w.removeNeedless(ctx, outer, isSpent); err != nil {
			return err
		}
	}
	return nil
}

// removeNeedless is given the markers of one directory.
func (w *writer) removeNeedless(ctx context.Context, markers []marker, isSpent func(marker) bool) error {
	for _, m := range markers {
		replaces := func(later marker) bool {
			return later.partition == m.partition && m.number < later.number && later.number < w.number
		}
		if !isSpent(m) && (m.partition != uint64(w.session.Partition.Index) || !slices.ContainsFunc(markers, replaces)) {
			continue
		}
		if err := w.objects.Remove(ctx, m.path); err != nil {
			return err
		}
	}
	return nil
}

type marker struct {
	path              string
	partition, number uint64
}

func (w *writer) listMarkers(ctx context.Context, directory string) (markers []marker, _ error) {
	names, err := w.objects.List(ctx, directory, "")
	for _, name := range names {
		found := markerName.FindStringSubmatch(name)
		if found == nil {
			continue
		}
		partition, _ := strconv.ParseUint(found[1], 10, 64)
		if number, _ := strconv.ParseUint(found[2], 10, 64); partition < uint64(w.session.Partition.Of) {
			markers = append(markers, marker{directory + name, partition, number})
		}
	}
	return markers, err
}

// readPublished returns each partition's last manifest whose files are in place.
func (w *writer) readPublished(ctx context.Context) (all []lastRead, _ error) {
	of := w.session
	for of.Partition.Index = 0; of.Partition.Index < of.Partition.Of; of.Partition.Index++ {
		number, data, err := lastManifest(func(n uint64) ([]byte, error) { return w.objects.Read(ctx, manifestPath(of.Slot(), n)) })
		var last Manifest
		if err == nil && number > 0 {
			last, err = parseManifest(data, manifestPath(of.Slot(), number))
		}
		if err != nil {
			return nil, err
		}
		all = append(all, lastRead{number, last})
	}
	return all, nil
}
