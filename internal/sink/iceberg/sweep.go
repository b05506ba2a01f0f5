package iceberg

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	// sweepsPerRetain sweeps are made in the time of Config.Retain.
	sweepsPerRetain = 2
	// keptMetadataFiles is Iceberg's default for a table's earlier metadata files. Not every catalog removes the others.
	keptMetadataFiles = 100
)

var metadataFile = regexp.MustCompile(`^v?(\d+)[-.].*metadata\.json$`)

// versionOf returns that of a table's metadata file, if a name is one's.
func versionOf(name string) (uint64, bool) {
	if !metadataFile.MatchString(name) {
		return 0, false
	}
	number, err := strconv.ParseUint(metadataFile.FindStringSubmatch(name)[1], 10, 64)
	return number, err == nil
}

// A sweep removes the files that no snapshot lists, that no query can still be reading, and that no commit can come to list.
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
		data, err := s.progress.Read(ctx, s.log.Path(numbers[first-1]))
		if errors.Is(err, fs.ErrNotExist) && first < len(numbers) {
			break
		} else if err != nil {
			return err
		}
		r, err := decodeRecord(numbers[first-1], data)
		if err != nil {
			return err
		}
		for _, share := range r.Partitions[s.session.Partition.Index].Shares {
			for _, run := range share.Runs {
				needed[run.Name] = true
			}
		}
		if r.Time.Before(s.cutoff) {
			older++
		}
	}
	for _, t := range s.tables {
		if err := s.sweepTable(ctx, t.storage, numbers[first], needed); err != nil {
			return err
		}
	}
	if err := s.sweepTable(ctx, s.progress, numbers[first], needed); err != nil {
		return err
	}
	for _, number := range numbers[:first] {
		if err := s.progress.Remove(ctx, s.log.Path(number)); err != nil {
			return err
		}
	}
	return nil
}

// sweepTable is given the names that the records from the one numbered oldest need.
func (s sweep) sweepTable(ctx context.Context, in *storage, oldest uint64, needed map[string]bool) error {
	t, err := s.catalog.mustLoad(ctx, in.table)
	if err != nil {
		return err
	}
	for _, snapshot := range t.Metadata.Snapshots {
		if snapshot.commit() < oldest {
			if err := in.mark(ctx, snapshot, needed); err != nil {
				return err
			}
		}
	}
	version, _ := versionOf(path.Base(t.MetadataLocation))
	keep := func(file string) bool {
		if name := nameIn(file); name != "" {
			owner, record := parseName(name)
			if owner == snapshotOwner {
				return record >= oldest || needed[name]
			}
			return owner != s.session.Partition.Index || record >= s.settled || needed[name]
		}
		earlier, ok := versionOf(file)
		return !ok || earlier+keptMetadataFiles >= version
	}
	for _, directory := range []string{dataDirectory, metadataDirectory} {
		names, err := in.List(ctx, directory, "")
		if err != nil {
			return err
		}
		for _, name := range slices.DeleteFunc(names, keep) {
			if err := in.Remove(ctx, directory+name); err != nil {
				return err
			}
		}
	}
	return nil
}

// mark adds the names that a snapshot needs.
func (s *storage) mark(ctx context.Context, of snapshot, needed map[string]bool) error {
	needed[nameIn(of.ManifestList)] = true
	manifests, err := readAvro[object](ctx, s, of.ManifestList) // Another program's may have other fields.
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
