package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// findAbsent returns, by path, an error for each file that is missing or has the wrong size. It lists directories, and reads no file.
func (a *Archive) findAbsent(ctx context.Context, files []*pb.ArchiveRef) (map[string]error, error) {
	byDirectory, absent := map[string][]*pb.ArchiveRef{}, map[string]error{}
	for _, f := range files {
		if dir := path.Dir(f.GetPath()); fs.ValidPath(f.GetPath()) {
			byDirectory[dir] = append(byDirectory[dir], f)
		} else {
			absent[f.GetPath()] = a.fault(f.GetPath(), errOutside)
		}
	}
	var mu sync.Mutex
	return absent, each(ctx, smallFilesAtOnce, slices.Collect(maps.Keys(byDirectory)), func(ctx context.Context, _ int, dir string) error {
		sizes, err := a.files.Sizes(ctx, dir)
		mu.Lock()
		defer mu.Unlock()
		for _, f := range byDirectory[dir] {
			if size, found := sizes[path.Base(f.Path)]; !found {
				absent[f.Path] = a.fault(f.Path, errMissing)
			} else if uint64(size) != f.Bytes {
				absent[f.Path] = a.faultf(f.Path, "is damaged or foreign: it has %d bytes, and should have %d", size, f.Bytes)
			}
		}
		return err
	})
}

func (a *Archive) checkPresent(ctx context.Context, files []*pb.ArchiveRef) error {
	absent, err := a.findAbsent(ctx, files)
	if err != nil || len(absent) == 0 {
		return err
	}
	if err = absent[slices.Min(slices.Collect(maps.Keys(absent)))]; len(absent) > 1 {
		return fmt.Errorf("%w, and %d more files are missing or damaged", err, len(absent)-1)
	}
	return err
}

// A Meter is told how many bytes there are to read, and then of each file that has been read.
type Meter interface {
	Begin(what string, totalBytes uint64)
	Add(bytes uint64)
}

// A checker gathers data files, and then reads them.
type checker struct {
	*Archive
	reads    []dataRead
	problems []error
}

type dataRead struct {
	rawBytes uint64
	read     func(context.Context) (change.Block, error)
}

func (c *checker) addBackup(ctx context.Context, b Backup) error {
	var spans []*pb.ArchiveRows
	err := b.Damage
	if b.Manifest != nil {
		spans, err = c.Spans(ctx, b.Manifest)
	}
	if errors.As(err, new(*FileError)) {
		c.problems, err = append(c.problems, err), nil
	}
	c.addRows(spans)
	c.addIDs(b.Manifest.GetIds())
	return err
}

func (c *checker) addRows(spans []*pb.ArchiveRows) {
	for _, s := range spans {
		if s.File != nil || s.Sum.GetCount() > 0 {
			c.reads = append(c.reads, dataRead{s.Sum.GetRawBytes(), func(ctx context.Context) (change.Block, error) { return c.ReadRows(ctx, s) }})
		}
	}
}

func (c *checker) addChanges(f *pb.ArchiveChanges) {
	c.reads = append(c.reads, dataRead{f.Sum.GetRawBytes(), func(ctx context.Context) (change.Block, error) {
		block, err := c.ReadChanges(ctx, f)
		if err != nil {
			return nil, fmt.Errorf("%w; its changes come after %s", err, Moment(timestamp.TS(f.First-1)))
		}
		return block, nil
	}})
}

func (c *checker) addIDs(ids *IDs) {
	for _, f := range ids.GetFiles() {
		c.reads = append(c.reads, dataRead{f.GetSum().GetRawBytes(), func(ctx context.Context) (change.Block, error) { return c.ReadIDs(ctx, f) }})
	}
}

func (c *checker) addLog(l *Log) {
	c.problems = append(c.problems, l.Damage...)
	for _, partition := range slices.Sorted(maps.Keys(l.segments)) {
		for _, s := range l.segments[partition] {
			c.addIDs(s.Ids)
			for _, f := range s.Changes {
				c.addChanges(f)
			}
		}
	}
}

// addSwitchover adds what `demote`, `promote` and `backup prune` read beside the backups and logs.
func (c *checker) addSwitchover(ctx context.Context) error {
	h, err := c.Handover(ctx)
	if err == nil {
		if h.Promoted == 0 {
			c.addIDs(h.Demotion.GetCarried().GetIds())
		}
		_, err = c.Standbys(ctx)
	}
	if errors.As(err, new(*FileError)) {
		c.problems, err = append(c.problems, fmt.Errorf("a switchover or a pruning would fail: %w: put a sound copy back, or back up to a new location", err)), nil
	}
	return err
}

func (c *checker) run(ctx context.Context, meter Meter) error {
	var total uint64
	for _, r := range c.reads {
		total += r.rawBytes
	}
	meter.Begin("checking", total)
	problems := make([]error, len(c.reads))
	err := each(ctx, dataFilesAtOnce, c.reads, func(ctx context.Context, i int, r dataRead) error {
		_, err := r.read(ctx)
		if meter.Add(r.rawBytes); errors.As(err, new(*FileError)) {
			problems[i], err = err, nil
		}
		return err
	})
	c.problems = append(c.problems, slices.DeleteFunc(problems, func(err error) bool { return err == nil })...)
	return err
}

// Check reads every file of every complete backup, of every log and of the handover. It returns how many data files there
// are, and all that would make a restore or a switchover fail. The error is for a location that could not be read.
func (a *Archive) Check(ctx context.Context, meter Meter) (files int, problems []error, err error) {
	contents, err := a.Contents(ctx)
	if err != nil {
		return 0, nil, err
	}
	c := checker{Archive: a}
	for _, b := range contents.Backups {
		if err := c.addBackup(ctx, b); err != nil {
			return 0, nil, err
		}
	}
	for _, l := range contents.Logs {
		c.addLog(l)
	}
	if err := c.addSwitchover(ctx); err != nil {
		return 0, nil, err
	}
	if latest, found := contents.base(timestamp.Max); !found {
		c.problems = append(c.problems, a.noBackup())
	} else if parted := contents.checkOneHistory(latest); parted != nil {
		c.problems = append(c.problems, parted)
	} else if obstacle := contents.obstacle(contents.Reach(latest.TS)); obstacle != nil && !slices.Contains(c.problems, obstacle) {
		c.problems = append(c.problems, fmt.Errorf("the latest backup cannot be brought up to date: %w", obstacle))
	} else if dead := contents.checkAlive(latest.TS); dead != nil && obstacle == nil {
		c.problems = append(c.problems, fmt.Errorf("the latest backup cannot be brought up to date: %w: start `rangefeed sink backup` again or, "+
			"if you no longer want any log, remove log/ and ends/ from the location", dead))
	}
	err = c.run(ctx, meter)
	return len(c.reads), c.problems, err
}

// CheckPlan reads a plan's backup, and its log up to a timestamp. It returns the first damage that it finds.
// The error is for a location that could not be read.
func (a *Archive) CheckPlan(ctx context.Context, p *Plan, until timestamp.TS, meter Meter) (damage, err error) {
	c := checker{Archive: a}
	c.addRows(p.Spans)
	for _, f := range p.Log {
		if f.First <= uint64(until) {
			c.addChanges(f.ArchiveChanges)
		}
	}
	err = c.run(ctx, meter)
	return cmp.Or(c.problems...), err
}

func (a *Archive) noBackup() error {
	return fmt.Errorf("%s holds no complete backup: take one with `rangefeed backup`", a)
}
