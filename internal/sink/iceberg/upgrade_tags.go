package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"

	parquetgo "github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

// This file mends the tagged snapshots of builds that matched deletes by the key's bytes. Their data files
// have no text to match by, and must keep their columns. So those stay, and the deletes name rows by position.

type positionDelete struct {
	Path string `parquet:"file_path,id(2147483546),plain"`
	Row  int64  `parquet:"pos,id(2147483545)"`
}

const deletedPathID = 2147483546

// upgradeTags follows a commit. It waits until the table has been rewritten, since that expires all other such snapshots.
func (w *writer) upgradeTags(ctx context.Context, t *table) error {
	for tried := map[int64]bool{}; !t.tagsUpgraded; {
		found, err := w.catalog.reload(ctx, t.storage)
		if err != nil || !found.Metadata.schema().hasMatchColumn() {
			return err
		}
		tags := found.Metadata.tags()
		i := slices.IndexFunc(tags, func(of tag) bool { return !tried[of.Snapshot] && found.Metadata.matchesByBytes(of.state) })
		if t.tagsUpgraded = i < 0; t.tagsUpgraded {
			break
		}
		tried[tags[i].Snapshot] = true
		slog.Info("rewriting the deletes of a tag once, so that older readers apply them", "table", t.table, "tag", tags[i].name)
		state, err := t.withPositionDeletes(ctx, tags[i].state, t.newName(w.session.Partition.Index|tagBit, w.last.Number))
		if errors.Is(err, fs.ErrNotExist) { // Another partition has been quicker, or else no reader can answer either.
			slog.Warn("a file of the tag is missing", "table", t.table, "tag", tags[i].name, "error", err)
			continue
		} else if err != nil {
			return fmt.Errorf("rewrite the deletes of the tag %s, which you may drop instead: %w", tags[i].name, err)
		}
		if err := w.catalog.replaceTagged(ctx, t.storage, state); err != nil {
			return err
		}
	}
	return nil
}

func (m *metadata) matchesByBytes(s snapshot) bool {
	then := metadata{Schemas: m.Schemas, CurrentSchema: s.Schema}
	return s.commit() != 0 && s.Summary[equalityDeletesProperty] != "0" && !then.schema().hasMatchColumn()
}

// replaceTagged puts a snapshot in the place of the one with its id, if that is still tagged.
func (c *catalog) replaceTagged(ctx context.Context, s *storage, state snapshot) (failed error) {
	var tried string
	for range maxRaces {
		t, err := c.reload(ctx, s)
		if err != nil {
			return err
		}
		tags := slices.DeleteFunc(t.Metadata.tags(), func(of tag) bool { return of.Snapshot != state.ID || !t.Metadata.matchesByBytes(of.state) })
		if len(tags) == 0 {
			return c.mendMetadataFile(ctx, s)
		} else if failed != nil && t.MetadataLocation == tried {
			break
		}
		tags[0].state, tried = state, t.MetadataLocation
		with := newChange(&t.Metadata)
		with.relist(tags)
		_, failed = c.update(ctx, s.table, with)
	}
	return cmp.Or(failed, errors.New("the catalog has not kept a tag's new deletes"))
}

// withPositionDeletes returns a snapshot with the same rows and no equality deletes. Its new files have some name.
func (t *table) withPositionDeletes(ctx context.Context, s snapshot, name string) (snapshot, error) {
	listed, err := readAvro[listEntry](ctx, t.storage, s.ManifestList)
	if err != nil {
		return s, err
	}
	slices.SortFunc(listed, func(a, b listEntry) int {
		return cmp.Or(cmp.Compare(b.MinSequence, a.MinSequence), cmp.Compare(a.Content, b.Content))
	})
	live, err := t.liveRows(ctx, listed)
	if err != nil {
		return s, err
	}
	var kept []listEntry
	var deletes []dataFile
	var dataBytes int64
	for i, m := range listed {
		if m.Content == contentDeletes {
			continue
		}
		entries, err := readAvro[manifestEntry](ctx, t.storage, m.Path)
		if err != nil {
			return s, err
		}
		for _, e := range entries {
			if rows := live[i][:e.File.Rows]; slices.Contains(rows, false) {
				file, err := t.writePositionDeletes(ctx, fmt.Sprintf("%s%s-%d.parquet", dataDirectory, name, len(deletes)), e.File.Path, rows)
				if err != nil {
					return s, err
				}
				deletes = append(deletes, file)
			}
			live[i], dataBytes = live[i][e.File.Rows:], dataBytes+e.File.Bytes
		}
		kept = append(kept, m)
	}
	r := run{Name: name, Sequence: s.Sequence, Added: s.Sequence, Snapshot: s.ID}
	if r.Deletes, err = t.writeManifest(ctx, r.deletesPath(), t.fields, manifestEntry{Status: statusAdded, Snapshot: &s.ID}, deletes); err != nil {
		return s, err
	}
	s.Summary = maps.Clone(s.Summary)
	maps.Copy(s.Summary, map[string]string{
		equalityDeletesProperty: "0", "total-position-deletes": fmt.Sprint(r.Deletes.Rows),
		"total-delete-files": fmt.Sprint(r.Deletes.Files), "total-files-size": fmt.Sprint(dataBytes + r.Deletes.Bytes),
	})
	if kept, err = t.withDeletes(ctx, append(kept, t.listEntries([]run{r})...), name, s, t.declared.manifestHeader(t.fields, "deletes")); err != nil {
		return s, err
	}
	s.Parent = 0
	s.ManifestList, err = t.writeList(ctx, s, name, kept)
	return s, err
}

// liveRows takes manifests with the newest first, and says of each row in their data files whether it is the key's present one.
func (t *table) liveRows(ctx context.Context, listed []listEntry) ([][]bool, error) {
	live, sources := make([][]bool, len(listed)), make([]source, len(listed))
	for i, m := range listed {
		sources[i] = func(yield func([]entry, error) bool) {
			for entries, err := range t.sourceOf(ctx, m.Path, int64(m.AddedFiles), false) {
				for j := range entries { // The row's place stands in for its value.
					entries[j].value = le.AppendUint64(le.AppendUint64(nil, uint64(i)), uint64(len(live[i])))
					live[i] = append(live[i], false)
				}
				if !yield(entries, err) {
					return
				}
			}
		}
	}
	return live, merge(ctx, sources, func(e entry) error {
		live[le.Uint64(e.value)][le.Uint64(e.value[8:])] = e.flags&deleted == 0
		return nil
	})
}

// writePositionDeletes deletes the rows of one data file that are not live.
func (t *table) writePositionDeletes(ctx context.Context, path, of string, live []bool) (f dataFile, err error) {
	bound := []perColumn[[]byte]{{deletedPathID, []byte(of)}}
	f = dataFile{Content: contentPositionDeletes, Path: t.location + path, Format: "PARQUET", Lower: bound, Upper: bound}
	var encoded bytes.Buffer
	w := parquetgo.NewGenericWriter[positionDelete](&encoded, parquetgo.Compression(&parquetgo.Zstd))
	for row := 0; row < len(live) && err == nil; row++ {
		if !live[row] {
			_, err = w.Write([]positionDelete{{of, int64(row)}})
			f.Rows++
		}
	}
	if err := cmp.Or(err, w.Close()); err != nil {
		return f, err
	}
	data, err := parquet.WithoutPageIndex(encoded.Bytes())
	if err != nil {
		return f, err
	}
	f.Bytes = int64(len(data))
	return f, t.Write(ctx, path, data)
}
