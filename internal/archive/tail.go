package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Tail reads ahead until it has about stretchBytes of a log's changes, or stretchSegments of a partition.
const stretchBytes, stretchSegments = 128 << 20, 256

// A Stretch is the part of the log above From, and at or below Until. It is empty if they are equal.
type Stretch struct {
	From, Until timestamp.TS
	// Files have each change exactly once.
	Files     []LogFile
	Timelines []*pb.LogTimeline
	// IDs are those of the stretch's segments, by their start. They may begin before it, and end after it.
	IDs []*IDs
	// Lengths are the latest that its segments have of the sinks, or nil.
	Lengths *pb.SinkLengths
	// SinkRecords is the same for the sinks' orders.
	SinkRecords *pb.CarriedSinkRecords
	// Obstacle may say of an empty stretch why the log cannot be followed, although it seems to go on.
	Obstacle error
}

// UpTo returns the stretch without what lies above until.
func (s Stretch) UpTo(until timestamp.TS) Stretch {
	s.Until, s.Files = until, filesUpTo(slices.Clone(s.Files), until)
	return s
}

// A Tail follows the logs of a location as they grow. Its cost does not depend on how long they are.
type Tail struct {
	a       *Archive
	cluster uint64
	reached timestamp.TS
	slots   []*tailSlot // Nil until it has looked.
}

type tailSlot struct {
	Slot
	next     uint64       // The number of the first segment that it has not read.
	listed   uint64       // The highest that any file had when the tail looked. All segments below it must be there.
	ahead    []segment    // Those that it has, and that end above what the tail has reached.
	end      timestamp.TS // Of the last that it has read.
	obstacle error        // Why the next one is unusable.
}

// Tail begins just above a timestamp. It takes only the given cluster's segments.
func (a *Archive) Tail(cluster uint64, from timestamp.TS) *Tail {
	return &Tail{a: a, cluster: cluster, reached: from}
}

// LookAgain makes the next call list the location, and so notice new logs and missing segments.
func (t *Tail) LookAgain() { t.slots = nil }

// Next returns what all partitions of some log have gained, up to until, or the first part of that.
func (t *Tail) Next(ctx context.Context, until timestamp.TS) (Stretch, error) {
	s := Stretch{From: t.reached, Until: t.reached}
	if t.slots == nil {
		if err := t.look(ctx); err != nil {
			return s, err
		}
	}
	if err := each(ctx, smallFilesAtOnce, t.slots, t.readAhead); err != nil {
		return s, err
	}
	var c Contents
	for _, slot := range t.slots {
		if len(c.Logs) == 0 || c.Logs[len(c.Logs)-1].Name != slot.Log {
			c.Logs = append(c.Logs, &Log{Name: slot.Log, segments: map[uint32][]segment{}})
		}
		if l := c.Logs[len(c.Logs)-1]; len(slot.ahead) > 0 && cmp.Or(l.Partitions, slot.ahead[0].Partitions) == slot.ahead[0].Partitions {
			l.Partitions, l.segments[slot.Partition] = slot.ahead[0].Partitions, slot.ahead
		}
	}
	if s.Until, s.Files = c.cover(t.reached, until); s.Until > s.From {
		t.reached, s.Timelines, s.IDs = s.Until, c.timelines(), c.ids()
		s.Lengths, s.SinkRecords = c.lengths(s.From), c.sinkRecords()
		if slices.ContainsFunc(c.Logs, func(l *Log) bool { return l.Partitions > 1 }) { // Partition 0 may save more, and no stretch have it.
			s.SinkRecords = s.SinkRecords.Unawaited()
		}
	} else if s.Until < until {
		s.Obstacle = t.obstacle(c)
	}
	return s, nil
}

func (t *Tail) obstacle(c Contents) error {
	for _, slot := range t.slots {
		replaces := func(other *tailSlot) bool {
			return other.Log != slot.Log && other.end >= t.reached && slot.end < t.reached
		}
		if slot.obstacle != nil && len(slot.ahead) == 0 && !slices.ContainsFunc(t.slots, replaces) {
			return slot.obstacle
		}
	}
	for _, l := range c.Logs {
		from, until := l.Extent()
		if partition, absent := l.Absent(); from > t.reached {
			return t.a.faultf("log/"+l.Name, "lacks the changes from %s to %s", Moment(t.reached), Moment(from))
		} else if absent && until > t.reached.Add(maxTrail) {
			return t.a.faultf(Slot{l.Name, partition}.dir(), "ends at %s, though other partitions go on", Moment(t.reached))
		}
	}
	return nil
}

func (t *Tail) look(ctx context.Context) error {
	if owner, err := t.a.Cluster(ctx); err != nil {
		return err
	} else if owner != t.cluster {
		return &FileError{t.a.String(), fmt.Errorf("holds the backups of cluster %d, and not of cluster %d", owner, t.cluster)}
	}
	names, err := t.a.Slots(ctx)
	if err != nil {
		return err
	}
	slots := make([]*tailSlot, len(names))
	if err := each(ctx, smallFilesAtOnce, names, func(ctx context.Context, i int, name Slot) error {
		slots[i] = &tailSlot{Slot: name, next: 1}
		return t.seek(ctx, slots[i])
	}); err != nil {
		return err
	}
	if len(slots) > 0 {
		t.slots = slots
	}
	return nil
}

// seek finds the last sound segment that begins at or below what the tail has reached, or else the first that there is.
func (t *Tail) seek(ctx context.Context, slot *tailSlot) error {
	groups, err := t.a.files.List(ctx, slot.dir(), "")
	if err != nil {
		return err
	}
	for _, group := range slices.Backward(groups) {
		files, err := t.a.listGroup(ctx, slot.Slot, group)
		if len(files) > 0 {
			slot.listed = max(slot.listed, files[len(files)-1].number)
		}
		files = slices.DeleteFunc(files, func(f logFile) bool { return !f.isSegment })
		passed := sort.Search(len(files), func(i int) bool {
			for _, f := range files[i:] {
				var s pb.ArchiveSegment
				if readErr := t.a.read(ctx, f.path, &s); !errors.As(readErr, new(*FileError)) {
					err = cmp.Or(err, readErr)
					return timestamp.TS(s.From) > t.reached
				}
			}
			return true
		})
		if err != nil {
			return err
		}
		if len(files) > 0 {
			slot.next = files[max(passed-1, 0)].number
		}
		if passed > 0 {
			break
		}
	}
	return nil
}

func (t *Tail) readAhead(ctx context.Context, _ int, slot *tailSlot) error {
	passed := func(s segment) bool { return timestamp.TS(s.Until) <= t.reached }
	var bytes uint64
	count := func(s segment) {
		for _, c := range s.Changes {
			bytes += c.Sum.GetRawBytes() * uint64(s.Partitions)
		}
	}
	slot.ahead = slices.DeleteFunc(slot.ahead, passed)
	for _, s := range slot.ahead {
		count(s)
	}
	for ; bytes < stretchBytes && len(slot.ahead) < stretchSegments; slot.next++ {
		s, path := segment{&pb.ArchiveSegment{}, slot.next}, slot.segmentPath(slot.next)
		err := t.a.read(ctx, path, s.ArchiveSegment)
		if err == nil && len(slot.ahead) > 0 {
			err = t.a.checkFits(path, s.ArchiveSegment, t.cluster, slot.Slot, slot.ahead[0].Partitions)
		} else if err == nil {
			err = t.a.checkFits(path, s.ArchiveSegment, t.cluster, slot.Slot, 0)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) && slot.next >= slot.listed:
			return nil
		case errors.As(err, new(*FileError)):
			slot.obstacle = err
			return nil
		case err != nil:
			return err
		}
		if slot.end = timestamp.TS(s.Until); !passed(s) {
			slot.ahead = append(slot.ahead, s)
			count(s)
		}
	}
	return nil
}
