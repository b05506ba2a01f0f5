package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// At the end of the log, a standby asks for each partition's next segment every tailInterval, and lists the location every lookInterval.
	tailInterval, lookInterval = 100 * time.Millisecond, 2 * time.Second
	// One that is further behind than catchUpLag logs the time that it still needs.
	catchUpLag = 15 * time.Second
)

var errOvertaken = errors.New("another command has loaded these changes meanwhile: run this one again")

// A logObstacle is a fault of the location that keeps a standby from going on.
type logObstacle struct{ error }

// outlast repeats an attempt while it meets a logObstacle that may pass. Any other failure is a refusal.
func (c *Cluster) outlast(ctx context.Context, attempt func() error) error {
	return c.retry(ctx, func() error {
		err := attempt()
		if obstacle, ok := errors.AsType[logObstacle](err); err == nil || ok && !archive.IsFinal(obstacle.error) && !isRefusal(obstacle.error) {
			return obstacle.error
		}
		return refusal{err}
	})
}

// follow loads the log as it grows. It waits for a person to mend an obstacle, and shows that in status meanwhile.
func (s *standby) follow(ctx context.Context) error {
	for {
		err := s.load(ctx, timestamp.Max, true)
		if errors.Is(err, errOvertaken) {
			continue
		} else if !errors.As(err, new(logObstacle)) || ctx.Err() != nil {
			return err
		}
		s.warnOf(err)
		if err := s.update(ctx, func(r *pb.RestoreRecord) error { r.Standby.Obstacle = err.Error(); return nil }); err != nil {
			return err
		}
		sleep.For(ctx, lookInterval)
	}
}

// load goes on from what the standby has reached, up to until. At the end of the log it waits for more, or returns.
func (s *standby) load(ctx context.Context, until timestamp.TS, wait bool) error {
	record := s.current()
	reached := record.Standby.Reached
	tail, progress := s.from.Tail(record.Parent.Cluster, timestamp.TS(reached.Ts)), s.catchUpMeter()
	return pipeline(ctx, func(ctx context.Context, then func(func() error) error) error {
		for looked := time.Now(); ; {
			stretch, err := tail.Next(ctx, until)
			switch err = errors.Join(err, stretch.Obstacle); {
			case err != nil:
				return logObstacle{err}
			case stretch.Until > stretch.From:
				if reached, err = s.loadStretch(ctx, stretch, reached.Sum, then); err != nil {
					return err
				}
				looked = time.Now()
				progress()
			case !wait || !sleep.For(ctx, tailInterval):
				return ctx.Err()
			case time.Since(looked) > lookInterval:
				looked = time.Now()
				tail.LookAgain()
			}
		}
	})
}

// loadStretch reads a stretch, and has it sent. Control is told of it first, since a promotion must go
// beyond all that any store holds. That waits for its files, so that a damaged one stands in no promotion's way.
func (s *standby) loadStretch(ctx context.Context, stretch archive.Stretch, before *pb.ArchiveSum, then func(func() error) error) (*pb.LogPoint, error) {
	end := &pb.LogPoint{Ts: uint64(stretch.Until), Sum: proto.CloneOf(before)}
	reserve := func(r *pb.RestoreRecord) error {
		if r.Standby.Sealed && end.Ts > r.At {
			return errSealed
		}
		entered := archive.MergeTimelines(r.Standby.Timelines, stretch.Timelines)
		r.At, r.Standby.Timelines = max(r.At, end.Ts), entered[max(len(entered)-timeline.MaxTimelines, 0):]
		return nil
	}
	advance := func(r *pb.RestoreRecord) error {
		if at := r.Standby.Reached.Ts; at < uint64(stretch.From) {
			return errors.New("another command has found that the stores lack some changes: run this one again")
		} else if at < end.Ts {
			r.Standby.Reached, r.Standby.Obstacle, r.Parent.Lengths = end, "", cmp.Or(stretch.Lengths, r.Parent.Lengths)
			r.Parent.SinkRecords = r.Parent.SinkRecords.Merge(stretch.SinkRecords)
		}
		return reserve(r)
	}
	for files := stretch.Files; ; {
		b, err := s.readBatch(ctx, files)
		if bad, ok := errors.AsType[unreadableFile](err); ok && bad.neededAfter > stretch.From { // What comes before that file is still of use.
			_, earlier := s.loadStretch(ctx, stretch.UpTo(bad.neededAfter), before, then)
			return nil, cmp.Or(earlier, error(logObstacle{err}))
		} else if err != nil {
			return nil, logObstacle{err}
		}
		end.Sum.Add(b.sum)
		files = files[b.files:]
		last := len(files) == 0
		if err := then(func() error {
			err := s.awaitTimestamp(ctx, stretch.Until)
			if err == nil && len(b.records) > 0 {
				if err = s.update(ctx, reserve); err == nil {
					err = s.send(ctx, b)
				}
			}
			if err != nil && s.overtaken(ctx, stretch.From) {
				return errOvertaken
			} else if err == nil && last {
				err = s.update(ctx, advance)
			}
			return err
		}); err != nil || last {
			return end, err
		}
	}
}

// catchUpMeter returns a function that logs the progress of a standby which is far behind.
func (s *standby) catchUpMeter() func() {
	began, atFirst, pace := time.Now(), s.behind(), rate.Sometimes{Interval: reportInterval}
	return func() {
		if behind := s.behind(); behind > catchUpLag && behind < atFirst {
			left := time.Duration(float64(time.Since(began)) * float64(behind) / float64(atFirst-behind))
			pace.Do(func() {
				s.log.Info("catching up with the log", "behind", behind.Round(time.Second), "time_left", left.Round(time.Second))
			})
		}
	}
}
