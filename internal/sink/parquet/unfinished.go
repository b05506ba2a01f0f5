package parquet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
)

// An engine that reads a table's directory knows nothing of manifests. So while the table lacks a part of its first
// load, or its files differ in their columns, the directory has a marker: a file that is named like the others, but that no engine can read.
//
// A partition writes a marker before each such commit, and names it after that manifest. Any partition removes the marker once it
// has found that manifest in place and the table whole. So none can remove the marker of a commit that is still to come.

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
		marker := fmt.Sprintf("%sthis-table-is-unfinished.%d.%d.parquet", l.directory, w.session.Partition.Index, w.number)
		if err := w.objects.Write(ctx, marker, []byte(markerText)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// removeMarkers follows a commit. Of an unfinished table's markers, it removes only those that a later one of this partition has replaced.
func (w *writer) removeMarkers(ctx context.Context) error {
	var all []lastRead
	for _, l := range w.layouts {
		names, err := w.objects.List(ctx, l.directory, "")
		if err != nil {
			return err
		}
		var newest uint64
		var markers []marker
		for _, name := range names {
			if m, ok := parseMarker(name); ok && m.partition < uint64(w.session.Partition.Of) {
				if markers = append(markers, m); m.partition == uint64(w.session.Partition.Index) && m.number < w.number {
					newest = max(newest, m.number)
				}
			}
		}
		for _, m := range markers {
			if all == nil {
				if all, err = w.readPublished(ctx); err != nil {
					return err
				}
			}
			replaced := m.partition == uint64(w.session.Partition.Index) && m.number < newest
			if !replaced && (m.number > all[m.partition].number || !isWhole(l.table.Name, all)) {
				continue
			}
			if err := w.objects.Remove(ctx, l.directory+m.name); err != nil {
				return err
			}
		}
	}
	return nil
}

type marker struct {
	name              string
	partition, number uint64
}

func parseMarker(name string) (marker, bool) {
	found := markerName.FindStringSubmatch(name)
	if found == nil {
		return marker{}, false
	}
	partition, _ := strconv.ParseUint(found[1], 10, 64)
	number, _ := strconv.ParseUint(found[2], 10, 64)
	return marker{name, partition, number}, true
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
