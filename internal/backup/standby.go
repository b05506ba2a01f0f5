package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A standby is a restore that goes on with the log until it is promoted. All of its progress is in control's
// record, and loads may be repeated, so any number of commands may work on it, and be killed at any point.

const (
	// How often a standby writes its note in the location, counts the latest changes again, and looks for a later list of consumers.
	noteStandbyInterval, proveInterval, consumersInterval = time.Second, 15 * time.Second, time.Minute
)

var errSealed = errors.New("the standby's promotion has begun")

type standby struct {
	*restore
	mu       sync.Mutex // Guards record.
	answered uint64     // For the note. Only the task that writes notes uses it.
}

func (c *Cluster) newStandby(from *archive.Archive) *standby {
	record := c.latest.Load().Restore
	return &standby{restore: &restore{Cluster: c, from: from, meter: &Meter{Log: c.log}, record: record, parent: record.GetParent().GetCluster(), backup: record.GetParent().GetTs()}}
}

// Follow makes an empty cluster a standby, or goes on with one. It returns nil once a promotion has begun.
func (c *Cluster) Follow(ctx context.Context, from *archive.Archive) error {
	s := c.newStandby(from)
	if err := s.start(ctx); err != nil {
		return err
	}
	c.log.Info("following the log", "from", archive.Moment(s.reached()))
	tasks, running := errgroup.WithContext(ctx)
	repeat := func(interval time.Duration, do func(context.Context) error) {
		tasks.Go(func() (err error) {
			for err == nil && sleep.For(running, interval) {
				err = do(running)
			}
			return cmp.Or(err, running.Err())
		})
	}
	tasks.Go(func() error { return s.follow(running) })
	repeat(noteStandbyInterval, func(ctx context.Context) error {
		now, err := c.survey(ctx)
		if err != nil || now.Restore.GetStandby().GetSealed() {
			return cmp.Or(err, errSealed)
		}
		if err := s.answer(ctx); err != nil {
			return err
		}
		s.warnOf(s.leaveNote(ctx, now))
		return nil
	})
	repeat(proveInterval, func(ctx context.Context) error {
		c.log.Info("following the log", "reached", archive.Moment(s.reached()), "behind", s.behind())
		if err := s.current().Parent.CheckHeir(c.latest.Load().KnownVersion()); err != nil {
			c.log.Warn("this standby cannot be promoted, since it " + err.Error())
		}
		return s.prove(ctx, false)
	})
	repeat(tailInterval, func(ctx context.Context) error {
		err := s.followIDs(ctx)
		if errors.As(err, new(logObstacle)) {
			s.warnOf(err)
			sleep.For(ctx, lookInterval)
			return nil
		}
		return err
	})
	repeat(consumersInterval, s.learnConsumers)
	err := tasks.Wait()
	if now, _ := c.survey(ctx); now.GetRestore().GetStandby().GetSealed() {
		return nil
	}
	return err
}

// warnOf is for failures of the location, which a standby outlasts.
func (s *standby) warnOf(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		s.warnings.Do(func() { s.log.Warn("the standby cannot go on with the location, and keeps trying", "because", err) })
	}
}

// start returns once the backup's rows are loaded and proven.
func (s *standby) start(ctx context.Context) error {
	location := s.from.Location()
	owner, err := s.from.Cluster(ctx)
	switch r := s.record; {
	case err != nil:
		return err
	case r.GetFinished() != 0:
		return errors.New("this cluster serves, and cannot become a standby: start a new one from empty directories")
	case r.GetStandby().GetSealed():
		return fmt.Errorf("%w: run `rangefeed promote` again to finish it", errSealed)
	case r.GetStandby() != nil && r.Parent.Cluster != owner:
		return fmt.Errorf("%s holds the backups of cluster %d, and this is a standby of cluster %d", s.from, owner, r.Parent.Cluster)
	case r.GetStandby().GetProven() == nil:
		if err := s.loadBackup(ctx); err != nil {
			return err
		}
	}
	if err := s.update(ctx, func(r *pb.RestoreRecord) error {
		r.Standby.Url, r.Standby.S3Endpoint = location.Url, location.S3Endpoint
		return nil
	}); err != nil {
		return err
	}
	return s.release(ctx, timestamp.TS(s.record.Parent.Ts)) // From now on, control keeps the horizon below what is proven.
}

// beginStandby chooses the backup, unless the cluster has one, and keeps that from being pruned before the cluster is bound to it.
func (s *standby) beginStandby(ctx context.Context, resumed bool) error {
	o := RestoreOptions{standby: &pb.StandbyRecord{}}
	if resumed {
		return s.begin(ctx, o)
	}
	if _, err := s.from.Plan(ctx, 0, timestamp.Max); err != nil { // This also shows that the log follows on from the backup.
		return fmt.Errorf("a standby needs a backup, and a sound log from there on, so take a new backup. `rangefeed restore` would say: %w", err)
	}
	o.At = new(timestamp.TS)
	if err := s.useLocation(ctx, func() (err error) {
		*o.At, err = s.from.ReserveLatest(ctx, s.id(), timestamp.TS(s.latest.Load().Origin.Ts))
		return err
	}); err != nil {
		return err
	}
	err := s.begin(ctx, o)
	if err != nil {
		if now, _ := s.survey(ctx); now != nil && now.Restore.GetStandby() == nil {
			s.warnOf(s.from.Withdraw(ctx, s.id()))
		}
	}
	return err
}

func (s *standby) loadBackup(ctx context.Context) error {
	resumed := s.record.Unfinished()
	if err := s.beginStandby(ctx, resumed); err != nil {
		return err
	}
	now, err := s.survey(ctx)
	if err == nil {
		err = s.useLocation(ctx, func() error { return s.leaveNote(ctx, now) })
	}
	if err == nil {
		err = s.loadBase(ctx, resumed)
	}
	var ids *pb.LoadedIDs
	if err == nil {
		err = s.durably(ctx, func(timestamp.TS) error {
			if _, err := s.checkRows(ctx, s.base()); err != nil {
				return err
			}
			return s.outlast(ctx, func() (err error) {
				ids, err = s.loadBackupsIDs(ctx)
				return err
			})
		})
	}
	if err != nil {
		return err
	}
	return s.update(ctx, func(r *pb.RestoreRecord) error {
		if r.Standby.Proven == nil {
			r.Standby.Proven = &pb.LogPoint{Ts: r.Parent.Ts, Sum: &pb.ArchiveSum{}}
			r.Standby.Reached, r.Standby.Ids, r.Parent.Consumers = r.Standby.Proven, ids, consumersOf(r.Parent)
		}
		return nil
	})
}

// current returns control's record as this command last saw it. It must not be changed.
func (s *standby) current() *pb.RestoreRecord {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record
}

func (s *standby) reached() timestamp.TS { return timestamp.TS(s.current().Standby.Reached.Ts) }

func (s *standby) behind() time.Duration {
	return max(timestamp.TS(s.latest.Load().Origin.Ts).Sub(s.reached()), 0)
}

// update changes control's record. The change may be run again on its own result.
func (s *standby) update(ctx context.Context, change func(*pb.RestoreRecord) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.record.Unfinished() {
		next := proto.CloneOf(s.record)
		next.HeedsCopies = true
		if err := change(next); err != nil {
			return err
		}
		resp, err := askControl(ctx, s.Cluster, pb.BackupsClient.UpdateStandby, next)
		if err != nil {
			return err
		}
		if s.record = resp.Record; resp.Replaced {
			return nil
		}
	}
	return errors.New("another command has promoted the standby, which now serves")
}

// overtaken reports whether another command has proven changes above ts. The stores may then have collected some of them,
// so the failure of a count or a load from there says nothing about the standby.
func (s *standby) overtaken(ctx context.Context, ts timestamp.TS) bool {
	return s.update(ctx, func(*pb.RestoreRecord) error { return nil }) == nil && s.current().Standby.Proven.Ts > uint64(ts)
}

// answer lets the next note say that the standby's promotion had not begun by the handover's latest step.
func (s *standby) answer(ctx context.Context) error {
	steps, err := s.from.HandoverSteps(ctx)
	if s.warnOf(err); steps <= s.answered || s.current().MayHaveServed() {
		return nil
	}
	// Only a write proves that the record is the latest.
	if err := s.update(ctx, func(r *pb.RestoreRecord) error {
		if r.Standby.Sealed {
			return errSealed
		}
		return nil
	}); err != nil || s.current().MayHaveServed() {
		return err
	}
	s.answered = steps
	return nil
}

func (s *standby) leaveNote(ctx context.Context, now *pb.SurveyResponse) error {
	r := s.current()
	proven := r.Standby.Proven.GetTs()
	if r.Standby.Ids != nil {
		proven = min(proven, r.Standby.Ids.Searched)
	}
	horizon, spared := historyOfStandby(now).Encode()
	return s.from.NoteStandby(ctx, &pb.ArchiveStandby{
		Cluster: r.Cluster, Backup: r.Parent.Ts, Reached: r.Standby.Reached.GetTs(), Proven: proven, Horizon: max(horizon, r.Parent.Ts), Spared: spared,
		Answered: s.answered, ClusterVersion: now.KnownVersion(),
	}, timestamp.TS(now.Origin.Ts))
}

// consumersOf returns those for which a cluster held history.
func consumersOf(origin *pb.ArchiveOrigin) []*pb.Hold {
	return slices.DeleteFunc(slices.Clone(origin.Consumers), func(h *pb.Hold) bool {
		return h.Expires < origin.Ts || strings.HasPrefix(h.Name, pb.BackupHoldPrefix)
	})
}

// learnConsumers takes the parent's consumers from the last backup that the standby has passed, so that its horizon can follow them.
func (s *standby) learnConsumers(ctx context.Context) error {
	backups, err := s.from.Backups(ctx)
	s.warnOf(err)
	for _, b := range slices.Backward(backups) {
		if b.Manifest != nil && b.TS <= s.reached() {
			return s.update(ctx, func(r *pb.RestoreRecord) error {
				if !r.Standby.Sealed {
					r.Parent.Consumers, r.Parent.Lineage = consumersOf(b.Manifest.Origin), b.Manifest.Origin.Lineage
					if imports := b.Manifest.Origin.Imports; imports.GetUntil() > r.Parent.Imports.GetUntil() {
						r.Parent.Imports = imports
					}
				}
				return nil
			})
		}
	}
	return nil
}

// durably repeats a check of what the stores hold until no timeline has begun in the midst of it.
// Control then refuses any disk that lacks what was checked.
func (s *standby) durably(ctx context.Context, check func(now timestamp.TS) error) error {
	for {
		now, err := s.survey(ctx)
		if err != nil {
			return err
		}
		if (timeline.Lineage{Lineage: now.Lineage}).LostRanges(0) {
			return errors.New("some of the standby's ranges were lost and recovered, so it may lack any of the rows: start a new one from empty directories")
		}
		if err := check(timestamp.TS(now.Origin.Ts)); err != nil {
			return err
		}
		if err := s.awaitDurable(ctx, now.Origin); !isRefusal(err) {
			return err
		}
	}
}

// prove has the stores count the changes that were loaded since the last proof. With nothingLater, they must hold no others.
func (s *standby) prove(ctx context.Context, nothingLater bool) error {
	known := s.current().Standby
	proven, reached := known.Proven, known.Reached
	if proven.Ts == reached.Ts && !nothingLater {
		return nil
	}
	if err := s.durably(ctx, func(now timestamp.TS) error {
		if !nothingLater {
			now = timestamp.TS(reached.Ts)
		}
		held, err := s.countAll(ctx, timestamp.TS(proven.Ts), now)
		if held.Add(proven.Sum); err != nil || held.Matches(reached.Sum) {
			return err
		}
		mismatch := fmt.Errorf("after the backup the stores hold %s, and the log has %s", held.Describe("changes"), reached.Sum.Describe("changes"))
		return cmp.Or(s.update(ctx, func(r *pb.RestoreRecord) error {
			if r.Standby.Proven.Ts == proven.Ts {
				r.Standby.Reached, r.Standby.Obstacle = r.Standby.Proven, mismatch.Error()
			}
			return nil
		}), fmt.Errorf("%w: %s", mismatch, mismatchAdvice))
	}); err != nil && s.overtaken(ctx, timestamp.TS(proven.Ts)) {
		return s.prove(ctx, nothingLater)
	} else if err != nil {
		return err
	}
	return s.update(ctx, func(r *pb.RestoreRecord) error {
		if r.Standby.Proven.Ts < reached.Ts && reached.Ts <= r.Standby.Reached.Ts {
			r.Standby.Proven = reached
		}
		return nil
	})
}

// countAll returns the sum of what the stores hold above from, and at or below until.
func (c *Cluster) countAll(ctx context.Context, from, until timestamp.TS) (*pb.ArchiveSum, error) {
	total := &pb.ArchiveSum{}
	return total, c.countPieces(ctx, []piece{{}}, period{from: from, until: until}, func(_ piece, t tally) { total.Add(t.changes) })
}
