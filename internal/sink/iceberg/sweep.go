package iceberg

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"
)

// sweepsPerRetain sweeps are made in the time of Config.Retain.
const sweepsPerRetain = 2

// A sweep removes the files that no snapshot lists, that no query can still be reading, and that no commit can come to list.
// It takes a file for the sink's own only if its name has the table's stamp, or a record has listed it.
type sweep struct {
	*writer
	// A run of this partition that was begun before the record settled has been committed, or never will be.
	settled uint64
	cutoff  time.Time
}

// sweepIfDue follows a commit.
func (w *writer) sweepIfDue() {
	if time.Since(w.swept) < w.cfg.Retain/sweepsPerRetain || !w.sweeping.TryLock() {
		return
	}
	w.swept = time.Now()
	s := sweep{w, w.last.Number, w.swept.Add(-w.cfg.Retain)}
	for _, t := range w.tables {
		for _, c := range t.compactions {
			s.settled = min(s.settled, c.begun)
		}
	}
	w.background.Go(func() {
		defer w.sweeping.Unlock()
		// A file that is missing has been taken by another partition's sweep.
		if err := s.run(w.life); err != nil && w.life.Err() == nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("old files could not be removed, and will be tried again", "error", err)
		}
	})
}

// finishSweep waits for one that is under way.
func (w *writer) finishSweep() {
	defer time.AfterFunc(w.limits.lastSweep, w.end).Stop()
	w.sweeping.Lock()
	defer w.sweeping.Unlock()
}

func (s sweep) run(ctx context.Context) error {
	numbers, err := s.log.Numbers(ctx, 0)
	if err != nil || len(numbers) == 0 {
		return err
	}
	// The runs of recent records are needed, whether or not a snapshot still shows them. So are those of
	// two more: the last at the cutoff, and the one before, which readers saw until that was published.
	needed, first := map[string]bool{}, len(numbers)
	for older := 0; first > 0 && older < 2; first-- {
		// A record below a gap is a stale copy's, in a place that had been swept. It says nothing of the snapshots in the gap.
		if first < len(numbers) && numbers[first-1]+1 != numbers[first] {
			break
		}
		r, err := s.addRuns(ctx, numbers[first-1], needed)
		if errors.Is(err, fs.ErrNotExist) && first < len(numbers) {
			break
		} else if err != nil {
			return err
		}
		if r.Time.Before(s.cutoff) && !r.isAmidEdit() {
			older++
		}
	}
	recorded := map[string]bool{}
	for _, number := range numbers[:first] {
		if _, err := s.addRuns(ctx, number, recorded); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, t := range s.tables {
		if _, err := s.sweepTable(ctx, t.storage, numbers[first], needed, recorded); err != nil {
			return err
		}
	}
	listed, err := s.sweepTable(ctx, s.progress, numbers[first], needed, recorded)
	if err != nil {
		return err
	}
	for _, number := range numbers[:first] {
		if slices.ContainsFunc(listed, func(of snapshot) bool { return of.commit() == number }) { // The record is that snapshot's data file.
			continue
		}
		if err := s.progress.Remove(ctx, s.log.Path(number)); err != nil {
			return err
		}
	}
	return nil
}

// isAmidEdit reports whether the partitions differ in a table's columns. Readers then see an earlier record's runs.
func (r record) isAmidEdit() bool {
	columns := map[string]string{}
	for _, p := range r.Partitions {
		for table, s := range p.Shares {
			if others, seen := columns[table]; seen && others != s.Definitions {
				return true
			}
			columns[table] = s.Definitions
		}
	}
	return false
}

// addRuns reads a record, and adds the names of its runs to a set.
func (s sweep) addRuns(ctx context.Context, number uint64, names map[string]bool) (record, error) {
	data, err := s.progress.Read(ctx, s.log.Path(number))
	if err != nil {
		return record{}, err
	}
	r, err := decodeRecord(number, data)
	for _, run := range r.runs() {
		names[run.Name] = true
	}
	return r, err
}

// sweepTable is given the names that the records from the one numbered oldest need, and those in earlier records. It returns the table's snapshots.
func (s sweep) sweepTable(ctx context.Context, in *storage, oldest uint64, needed, recorded map[string]bool) ([]snapshot, error) {
	t, err := s.catalog.reload(ctx, in)
	if err != nil {
		return nil, err
	}
	lost, err := in.lostTags(ctx, &t.Metadata)
	if err != nil {
		return nil, err
	}
	listed := t.Metadata.Snapshots
	for _, tag := range lost {
		listed = append(listed, tag.state)
	}
	for _, snapshot := range listed {
		// One without a parent may have been listed anew, with deletes that are in no record.
		if snapshot.commit() >= oldest && snapshot.Parent != 0 || !snapshot.hasList() {
			continue
		}
		if err := in.mark(ctx, snapshot, needed); err != nil {
			return nil, fmt.Errorf("read the snapshot %d of the table %s: %s", snapshot.ID, in.table, err.Error()) // Even a missing file is worth a warning.
		}
	}
	isGarbage := func(name string) bool {
		switch owner, record, stamped := in.parseName(name); {
		case needed[name]:
			return false
		case !stamped:
			return recorded[name]
		case owner == snapshotOwner:
			return record < oldest
		default:
			return (owner == s.session.Partition.Index || owner == s.session.Partition.Index|tagBit) && record < s.settled
		}
	}
	var files []string
	for _, directory := range []string{dataDirectory, metadataDirectory} {
		if files, err = in.List(ctx, directory, ""); err != nil {
			return nil, err
		}
		for _, file := range files {
			if !isGarbage(nameIn(file)) {
				continue
			}
			if err := in.Remove(ctx, directory+file); err != nil {
				return nil, err
			}
		}
	}
	return listed, in.sweepMetadata(ctx, t, files, s.cutoff.Add(-metadataLife))
}

// mark adds the names that a snapshot needs.
func (s *storage) mark(ctx context.Context, of snapshot, needed map[string]bool) error {
	needed[nameIn(of.ManifestList)] = true
	manifests, err := readAvro[object](ctx, s, of.ManifestList) // Another program's may have other fields.
	// One of the sink's that lacks its list has been swept, since this sweep loaded the table or before the catalog was set back.
	if of.isLoading() || of.commit() != 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, m := range manifests {
		location, _ := m["manifest_path"].(string)
		if name := nameIn(location); name != "" {
			needed[name] = true
			continue
		}
		entries, err := readAvro[object](ctx, s, location)
		if err != nil {
			return err
		}
		for _, e := range entries {
			file, _ := e["data_file"].(object)
			location, _ := file["file_path"].(string)
			needed[nameIn(location)] = true
		}
	}
	return err
}
