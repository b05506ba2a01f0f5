package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Contents are the backups and logs of a location.
type Contents struct {
	Cluster uint64
	Backups []Backup
	Logs    []*Log
	noted   notedEnd
}

// Contents reads the manifests and the segments, but no data.
func (a *Archive) Contents(ctx context.Context) (c Contents, err error) {
	if c.Cluster, err = a.Cluster(ctx); err != nil {
		return c, err
	}
	if c.Backups, err = a.Backups(ctx); err != nil {
		return c, err
	}
	if c.noted, err = a.furthestEnd(ctx); err != nil {
		return c, err
	}
	c.Logs, err = a.Logs(ctx)
	return c, err
}

func (c Contents) latest() timestamp.TS {
	latest := c.noted.until
	for _, b := range c.Backups {
		latest = max(latest, b.TS)
	}
	for _, l := range c.Logs {
		_, until := l.Extent()
		latest = max(latest, until)
	}
	return latest
}

// Latest returns how far the backups and the logs' notes show the cluster to have come. It reads no segment.
func (a *Archive) Latest(ctx context.Context) (_ timestamp.TS, err error) {
	var c Contents
	if c.noted, err = a.furthestEnd(ctx); err == nil {
		c.Backups, err = a.Backups(ctx)
	}
	return c.latest(), err
}

// A LogFile is wanted for its changes above From, and at or below Until.
type LogFile struct {
	*pb.ArchiveChanges
	From, Until timestamp.TS
}

// Whole reports whether all of the file's changes are wanted.
func (f LogFile) Whole() bool { return uint64(f.From) < f.First && f.Last <= uint64(f.Until) }

// NeededAfter returns the last timestamp that can be restored without the file.
func (f LogFile) NeededAfter() timestamp.TS { return max(f.From, timestamp.TS(f.First-1)) }

// Reach returns how far the logs go on from a timestamp without a gap.
func (c Contents) Reach(from timestamp.TS) timestamp.TS {
	reached, _ := c.cover(from, timestamp.Max)
	return reached
}

// cover may pass from one log to another, which is how the number of partitions is changed.
func (c Contents) cover(from, until timestamp.TS) (reached timestamp.TS, files []LogFile) {
	for reached = from; ; from = reached {
		for _, l := range c.Logs {
			var more []LogFile
			reached, more = l.cover(reached, until)
			files = append(files, more...)
		}
		if reached == from {
			return reached, files
		}
	}
}

// base returns the last backup at or below a timestamp that was completed.
func (c Contents) base(at timestamp.TS) (Backup, bool) {
	for _, b := range slices.Backward(c.Backups) {
		if b.TS <= at && !b.Unfinished() {
			return b, true
		}
	}
	return Backup{}, false
}

// obstacle returns why the logs stop at reached, if there are signs that they should go further.
func (c Contents) obstacle(reached timestamp.TS) error {
	for _, l := range c.Logs {
		from, until := l.Extent()
		partition, absent := l.Absent()
		goesFurther := func(other *Log) bool {
			_, end := other.Extent()
			return end > until
		}
		switch {
		case l.damagedEnd != nil && !slices.ContainsFunc(c.Logs, goesFurther):
			return l.damagedEnd
		case until <= reached:
			if err := l.checkAbreast(reached); err != nil {
				return err
			}
		case len(l.Damage) > 0:
			return l.Damage[len(l.Damage)-1]
		case from > reached:
			return fmt.Errorf("log %q begins only at %s", l.Name, Moment(from))
		case absent:
			return fmt.Errorf("log %q has nothing of partition %d/%d", l.Name, partition, l.Partitions)
		}
	}
	if c.noted.until > reached {
		return fmt.Errorf("log %q had reached %s, and its last segments are missing", c.noted.log, Moment(c.noted.until))
	}
	if latest, _ := c.base(timestamp.Max); latest.TS > reached {
		return c.checkAlive(latest.TS)
	}
	return nil
}

// checkAlive fails if there are logs, and all had stopped well before a backup. That takes a whole segment too, since a sink may commit only rarely.
func (c Contents) checkAlive(backup timestamp.TS) (dead error) {
	var furthest timestamp.TS
	for _, l := range c.Logs {
		if l.due() >= backup {
			return nil
		} else if _, until := l.Extent(); until >= furthest {
			furthest, dead = until, fmt.Errorf("log %q has stopped at %s, before the backup at %s", l.Name, Moment(until), Moment(backup))
		}
	}
	return dead
}

// Moment spells a timestamp out together with its time.
func Moment(ts timestamp.TS) string {
	return fmt.Sprintf("%s (%s)", ts, ts.Time().Format("2006-01-02T15:04:05.000Z"))
}

// A Plan lists all that a restore reads.
type Plan struct {
	Manifest *pb.ArchiveManifest
	// Spans tile all keys, in order.
	Spans []*pb.ArchiveRows
	// Log has each change above the backup's timestamp, and at or below At, exactly once.
	Log []LogFile
	At  timestamp.TS
	// Latest is how far the location shows the cluster to have come, which may be beyond At.
	Latest timestamp.TS
	// Parent is the backup's origin, with the timelines as of At.
	Parent *pb.ArchiveOrigin
	// LaterIDs are those of the last backup that the log passes on its way to At, or nil.
	LaterIDs *IDs
}

// Plan returns how to restore to a timestamp, once it has seen that all the files are there. The timestamp Max means
// the latest. That is an error, and not an earlier timestamp, if damage or a gap hides it.
// The plan starts from the given backup, or with 0 from the last that can serve.
func (a *Archive) Plan(ctx context.Context, backup, until timestamp.TS) (*Plan, error) {
	c, err := a.Contents(ctx)
	if err != nil {
		return nil, err
	}
	base, found := c.base(min(until, cmp.Or(backup, until)))
	switch first := slices.IndexFunc(c.Backups, func(b Backup) bool { return !b.Unfinished() }); {
	case first < 0:
		return nil, a.noBackup()
	case backup > until:
		return nil, fmt.Errorf("cannot restore to %s from the later backup at %s", Moment(until), Moment(backup))
	case backup != 0 && base.TS != backup:
		return nil, fmt.Errorf("%s holds no complete backup at %s: see `rangefeed backup list`", a, Moment(backup))
	case !found:
		return nil, fmt.Errorf("cannot restore to %s: the oldest backup in %s is at %s", Moment(until), a, Moment(c.Backups[first].TS))
	case base.Damage != nil:
		return nil, base.Damage
	}
	p := &Plan{Manifest: base.Manifest, Latest: c.latest()}
	if p.At, p.Log = c.cover(base.TS, until); p.At < until {
		if obstacle := c.obstacle(p.At); obstacle != nil {
			return nil, stopAt(p.At, obstacle)
		} else if until != timestamp.Max {
			return nil, fmt.Errorf("cannot restore to %s: the backup before that and its log reach only %s", Moment(until), Moment(p.At))
		}
	}
	if err := c.checkOneHistory(base); err != nil && p.At > base.TS {
		return nil, err
	}
	p.Parent = proto.CloneOf(p.Manifest.Origin)
	p.Parent.Timelines = TimelinesUpTo(p.Parent, c.timelines(), p.At)
	p.Parent.Lengths, p.Parent.SinkRecords = cmp.Or(c.lengths(base.TS), p.Parent.Lengths), c.sinkRecordsAfter(base.TS)
	for _, b := range c.Backups {
		own := timeline.Chain(b.Manifest.GetOrigin().GetTimelines()).Current()
		if base.TS < b.TS && b.TS <= min(p.At, timeline.Chain(p.Parent.Timelines).Trusted(own)) {
			p.LaterIDs = cmp.Or(b.Manifest.GetIds(), p.LaterIDs)
		}
	}
	if p.Spans, err = a.Spans(ctx, p.Manifest); err != nil {
		return nil, err
	}
	if err := a.checkPresent(ctx, filesOf(p.Spans)); err != nil {
		return nil, err
	}
	return p, a.checkLogPresent(ctx, p.Log)
}

func stopAt(last timestamp.TS, obstacle error) error {
	return fmt.Errorf("cannot restore beyond %s, because %w: to accept the loss of what follows, give --at %s", Moment(last), obstacle, last)
}

// checkLogPresent names the absent file that a restore needs first.
func (a *Archive) checkLogPresent(ctx context.Context, log []LogFile) error {
	var files []*pb.ArchiveRef
	for _, f := range log {
		files = append(files, f.File)
	}
	absent, err := a.findAbsent(ctx, files)
	if err != nil || len(absent) == 0 {
		return err
	}
	lacking := slices.DeleteFunc(slices.Clone(log), func(f LogFile) bool { return absent[f.File.GetPath()] == nil })
	first := slices.MinFunc(lacking, func(a, b LogFile) int { return cmp.Compare(a.NeededAfter(), b.NeededAfter()) })
	return stopAt(first.NeededAfter(), absent[first.File.GetPath()])
}
