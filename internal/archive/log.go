package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// segmentsPerGroup keeps each listing short, however long a log has run.
const segmentsPerGroup = 1000

// maxTrail is how far one partition may be behind another before it counts as stopped.
const maxTrail = time.Minute

// The sink uses these names, since package pb would also give it the cluster's internal calls.
type (
	// A Segment is one commit of a log.
	Segment = pb.ArchiveSegment
	// Changes describe one of a segment's data files.
	Changes = pb.ArchiveChanges
)

// A Slot is one partition of one log.
type Slot struct {
	Log       string
	Partition uint32
}

func (s Slot) dir() string { return fmt.Sprintf("log/%s.%d/", s.Log, s.Partition) }

func (s Slot) segmentPath(number uint64) string {
	return fmt.Sprintf("%s%09d/%012d", s.dir(), number/segmentsPerGroup, number)
}

// A logFile is a segment, or one of the data files that were written for it.
type logFile struct {
	path      string
	number    uint64
	isSegment bool
}

// listGroup returns the files of one group, in the order of their segments. It passes over any that are not the log's.
func (a *Archive) listGroup(ctx context.Context, slot Slot, group string) (files []logFile, _ error) {
	if _, err := strconv.ParseUint(group, 10, 64); err != nil {
		return nil, nil
	}
	names, err := a.files.List(ctx, slot.dir()+group, "")
	for _, name := range names {
		digits, _, isData := strings.Cut(name, "-")
		if number, _ := strconv.ParseUint(digits, 10, 64); slot.segmentPath(number) == slot.dir()+group+"/"+digits {
			files = append(files, logFile{slot.dir() + group + "/" + name, number, !isData})
		}
	}
	return files, err
}

// LastSegment returns a partition's last segment and its number, or nil and 0.
func (a *Archive) LastSegment(ctx context.Context, slot Slot) (*pb.ArchiveSegment, uint64, error) {
	groups, err := a.files.List(ctx, slot.dir(), "")
	if err != nil {
		return nil, 0, err
	}
	for _, group := range slices.Backward(groups) {
		files, err := a.listGroup(ctx, slot, group)
		if err != nil {
			return nil, 0, err
		}
		for _, f := range slices.Backward(files) {
			if f.isSegment {
				segment := &pb.ArchiveSegment{}
				return segment, f.number, a.read(ctx, f.path, segment)
			}
		}
	}
	return nil, 0, nil
}

// WriteChanges stores some changes of the segment with that number, which has yet to be written.
func (a *Archive) WriteChanges(ctx context.Context, slot Slot, number uint64, changes *Builder) (*pb.ArchiveChanges, error) {
	ref, sum, err := a.writeData(ctx, slot.segmentPath(number)+"-", changes)
	return &pb.ArchiveChanges{File: ref, Sum: sum, First: uint64(changes.first), Last: uint64(changes.last)}, err
}

// WriteSegment commits a segment. If another writer has taken the number, the error is fs.ErrExist.
func (a *Archive) WriteSegment(ctx context.Context, slot Slot, number uint64, segment *pb.ArchiveSegment) error {
	_, err := a.write(ctx, slot.segmentPath(number), segment)
	return err
}

// ReadChanges returns a file's changes, in commit order, once it has checked them.
func (a *Archive) ReadChanges(ctx context.Context, c *pb.ArchiveChanges) (change.Block, error) {
	return a.readData(ctx, c.File, c.Sum, func(previous, r change.Record) bool {
		return c.First <= uint64(r.TS()) && uint64(r.TS()) <= c.Last && (previous == nil || change.Compare(previous, r) < 0)
	})
}

// SourceOf returns the ids of the cluster and the timeline that a checkpoint's history comes from.
func SourceOf(history string) (clusterID, timelineID uint64, _ error) {
	position, err := timeline.Parse(history)
	return position.Cluster, position.Timeline, err
}

// Slots lists the partitions of all logs.
func (a *Archive) Slots(ctx context.Context) (slots []Slot, _ error) {
	names, err := a.files.List(ctx, "log", "")
	for _, name := range names {
		log, index, _ := strings.Cut(name, ".")
		partition, _ := strconv.ParseUint(index, 10, 32)
		if slot := (Slot{log, uint32(partition)}); slot.dir() == "log/"+name+"/" {
			slots = append(slots, slot)
		}
	}
	return slots, err
}

// A Log is what the sinks of one name have written.
type Log struct {
	Name string
	// Partitions is how many there should be.
	Partitions uint32
	// Damage has an error for each segment that is missing or unusable.
	Damage   []error
	segments map[uint32][]segment // The usable ones of each partition, oldest first.
	// damagedEnd is set if a partition's last segment is unusable, so that nobody can tell where the log ends.
	damagedEnd error
}

type segment struct {
	*pb.ArchiveSegment
	number uint64
}

// Logs reads every segment of every log.
func (a *Archive) Logs(ctx context.Context) ([]*Log, error) {
	cluster, err := a.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	slots, err := a.Slots(ctx)
	if err != nil {
		return nil, err
	}
	var logs []*Log
	for _, slot := range slots {
		if len(logs) == 0 || logs[len(logs)-1].Name != slot.Log {
			logs = append(logs, &Log{Name: slot.Log, segments: map[uint32][]segment{}})
		}
		if err := a.readPartition(ctx, cluster, slot, logs[len(logs)-1]); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(logs, func(l *Log) bool { return l.Partitions == 0 && l.Damage == nil }), nil
}

func (a *Archive) listPartition(ctx context.Context, slot Slot) ([]logFile, error) {
	groups, err := a.files.List(ctx, slot.dir(), "")
	if err != nil {
		return nil, err
	}
	files := make([][]logFile, len(groups))
	err = each(ctx, smallFilesAtOnce, groups, func(ctx context.Context, i int, group string) (err error) {
		files[i], err = a.listGroup(ctx, slot, group)
		return err
	})
	return slices.Concat(files...), err
}

// checkEnd returns an error if a partition has lost its last segments. A sink writes a
// segment's data files only after the segment before it, so those prove that there was one.
func (a *Archive) checkEnd(ctx context.Context, slot Slot, files []logFile) error {
	var committed, begun uint64
	for _, f := range files {
		if begun = f.number; f.isSegment {
			committed = f.number
		}
	}
	if begun <= committed+1 {
		return nil
	}
	return a.read(ctx, slot.segmentPath(committed+1), &pb.ArchiveSegment{}) // It may have been written during the listing.
}

func (a *Archive) readPartition(ctx context.Context, cluster uint64, slot Slot, log *Log) error {
	files, err := a.listPartition(ctx, slot)
	if err != nil {
		return err
	}
	if err := a.checkEnd(ctx, slot, files); errors.As(err, new(*FileError)) {
		log.Damage, log.damagedEnd = append(log.Damage, err), err
	} else if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(f logFile) bool { return !f.isSegment })
	segments, damage := make([]pb.ArchiveSegment, len(files)), make([]error, len(files))
	err = each(ctx, smallFilesAtOnce, files, func(ctx context.Context, i int, f logFile) error {
		err := a.read(ctx, f.path, &segments[i])
		if segments[i].Progress = nil; errors.As(err, new(*FileError)) {
			damage[i], err = err, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	for i, f := range files {
		s := &segments[i]
		if i > 0 && files[i-1].number+1 != f.number {
			log.Damage = append(log.Damage, a.fault(slot.segmentPath(files[i-1].number+1), errMissing))
		} else if i > 0 && damage[i-1] == nil && damage[i] == nil && s.From != segments[i-1].Until {
			damage[i] = a.faultf(f.path, "is foreign: it begins at %d, and the segment before it ends at %d", s.From, segments[i-1].Until)
		}
		if damage[i] == nil {
			damage[i] = a.checkFits(f.path, s, cluster, slot, log.Partitions)
		}
		if damage[i] != nil {
			if log.Damage = append(log.Damage, damage[i]); i == len(files)-1 {
				log.damagedEnd = damage[i]
			}
			continue
		}
		log.Partitions, log.segments[slot.Partition] = s.Partitions, append(log.segments[slot.Partition], segment{s, f.number})
	}
	return nil
}

// checkFits returns an error unless a segment is of that cluster and slot, and of a log with so many partitions, if that is not 0.
func (a *Archive) checkFits(path string, s *pb.ArchiveSegment, cluster uint64, slot Slot, partitions uint32) error {
	if s.Cluster == cluster && s.Partition == slot.Partition && s.Partition < s.Partitions && cmp.Or(partitions, s.Partitions) == s.Partitions {
		return nil
	}
	return a.faultf(path, "is foreign: it belongs to partition %d/%d of a log of cluster %d", s.Partition, s.Partitions, s.Cluster)
}

// Absent returns a partition of which the log has nothing, if there is one.
func (l *Log) Absent() (partition uint32, found bool) {
	for len(l.segments[partition]) > 0 {
		partition++
	}
	return partition, partition < l.Partitions
}

// Extent returns the latest start and the earliest end of the partitions that are there. It does not look for gaps.
func (l *Log) Extent() (from, until timestamp.TS) {
	if len(l.segments) > 0 {
		until = timestamp.Max
	}
	for _, segments := range l.segments {
		from, until = max(from, timestamp.TS(segments[0].From)), min(until, timestamp.TS(segments[len(segments)-1].Until))
	}
	return from, until
}

// due returns by when its slowest partition should have another segment.
func (l *Log) due() (due timestamp.TS) {
	for _, segments := range l.segments {
		last := segments[len(segments)-1]
		next := timestamp.TS(last.Until).Add(timestamp.TS(last.Until).Sub(timestamp.TS(last.From)) + maxTrail)
		due = min(cmp.Or(due, next), next)
	}
	return due
}

// checkAbreast returns an error that names the slowest partition, if another goes on well
// beyond reached. That takes a whole segment too, since the sinks may commit only rarely.
func (l *Log) checkAbreast(reached timestamp.TS) error {
	var ends []segment
	for _, partition := range slices.Sorted(maps.Keys(l.segments)) {
		ends = append(ends, l.segments[partition][len(l.segments[partition])-1])
	}
	for _, ahead := range ends {
		if timestamp.TS(ahead.From) > reached && timestamp.TS(ahead.Until) > reached.Add(maxTrail) {
			slowest := slices.MinFunc(ends, func(a, b segment) int { return cmp.Compare(a.Until, b.Until) })
			return fmt.Errorf("partition %d/%d of log %q ends at %s, though partition %d goes on to %s",
				slowest.Partition, l.Partitions, l.Name, Moment(timestamp.TS(slowest.Until)), ahead.Partition, Moment(timestamp.TS(ahead.Until)))
		}
	}
	return nil
}

// cover returns how far beyond from, up to until, every partition goes without a gap, and the files of that interval.
func (l *Log) cover(from, until timestamp.TS) (reached timestamp.TS, files []LogFile) {
	if _, absent := l.Absent(); absent || l.Partitions == 0 {
		return from, nil
	}
	reached = until
	for partition := range l.Partitions {
		at := from
		for _, s := range l.segments[partition] {
			if timestamp.TS(s.From) <= at && at < timestamp.TS(s.Until) {
				for _, c := range s.Changes {
					files = append(files, LogFile{ArchiveChanges: c, From: at, Until: until})
				}
				at = timestamp.TS(s.Until)
			}
		}
		reached = min(reached, at)
	}
	return reached, filesUpTo(files, reached)
}

// filesUpTo wants nothing above until of some files, and drops those of which nothing is then wanted.
func filesUpTo(files []LogFile, until timestamp.TS) []LogFile {
	for i := range files {
		files[i].Until = min(files[i].Until, until)
	}
	return slices.DeleteFunc(files, func(f LogFile) bool {
		return f.From >= f.Until || f.Last <= uint64(f.From) || f.First > uint64(f.Until)
	})
}
