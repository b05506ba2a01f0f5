package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Transactions' ids are in no feed, so a backup, the log and a demotion each have files of their own for them. Each says which time
// its files cover. Missing ids never keep rows from being restored: the new cluster is told of the time, and does not guess.

// exportIDs has the stores write the ids that they remember, as req says but for its keys.
func (c *Cluster) exportIDs(ctx context.Context, req *pb.ExportRequest) (*archive.IDs, error) {
	var mu sync.Mutex
	ids := &archive.IDs{Until: req.Ts}
	return ids, c.spread(ctx, job{exportLanes, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) ([]byte, error) {
		req := proto.CloneOf(req)
		req.Target, req.Start, req.End = target, p.span.Start, p.span.End
		some, err := store.ExportIDs(ctx, req)
		if some.GetFile() != nil {
			mu.Lock()
			defer mu.Unlock()
			ids.Files = append(ids.Files, &pb.ArchiveIDFile{File: some.File, Sum: some.Sum})
		}
		return some.GetEnd(), err
	}}, []piece{{}})
}

// loadBackupsIDs begins a record of loaded ids.
func (r *restore) loadBackupsIDs(ctx context.Context) (*pb.LoadedIDs, error) {
	loaded := &pb.LoadedIDs{Searched: uint64(r.base())}
	return loaded, r.loadIDs(ctx, loaded, r.base(), r.plan.Manifest.Ids)
}

// loadPlansIDs gives the stores the ids up to the restored time. If some of their files are damaged or
// missing, it also tries the last backup within that time, which has all the ids that were owed at its timestamp.
func (r *restore) loadPlansIDs(ctx context.Context) (*pb.LoadedIDs, error) {
	loaded, err := r.loadBackupsIDs(ctx)
	if err != nil {
		return nil, err
	}
	if later := r.plan.LaterIDs; later != nil {
		if err := r.loadLogsIDs(ctx, loaded, timestamp.TS(later.Until)); err != nil {
			return nil, err
		}
		if !loaded.Lost.Empty() || loaded.Until < later.Until {
			again := &pb.LoadedIDs{Searched: later.Until}
			if err := r.loadIDs(ctx, again, timestamp.TS(later.Until), later); err != nil {
				return nil, err
			} else if again.Lost.Empty() {
				loaded = again
			}
		}
	} else if !loaded.Lost.Empty() {
		r.log.Warn("an older backup and the log may have the ids that this backup has lost: " +
			"to use those, restore into another empty cluster with --backup, and a timestamp from `rangefeed backup list`")
	}
	return loaded, r.loadLogsIDs(ctx, loaded, r.plan.At)
}

// loadLogsIDs goes on with the log, up to until. After a logObstacle, loaded says how far it has come.
func (r *restore) loadLogsIDs(ctx context.Context, loaded *pb.LoadedIDs, until timestamp.TS) error {
	tail := r.from.Tail(r.parent, timestamp.TS(loaded.Searched))
	for timestamp.TS(loaded.Searched) < until {
		stretch, err := tail.Next(ctx, until)
		if err != nil || stretch.Until == stretch.From {
			return logObstacle{cmp.Or(err, stretch.Obstacle, error(refusal{errors.New("the log has lost its last segments")}))}
		}
		if err := r.loadIDs(ctx, loaded, stretch.Until, stretch.IDs...); err != nil {
			return err
		}
		loaded.Searched = uint64(stretch.Until)
	}
	return nil
}

// loadIDs gives the stores those of some ids, which are sorted by their start, that lie above loaded.Until and at or below until.
func (r *restore) loadIDs(ctx context.Context, loaded *pb.LoadedIDs, until timestamp.TS, all ...*archive.IDs) error {
	var mu sync.Mutex
	reached, lost := loaded.Until, loaded.Lost
	lose := func(p *pb.Period) {
		mu.Lock()
		defer mu.Unlock()
		lost = lost.With(p)
	}
	files, ctx := errgroup.WithContext(ctx)
	files.SetLimit(readLanes)
	for _, ids := range all {
		wanted := &pb.Period{From: max(reached, ids.GetFrom()), Until: min(ids.GetUntil(), uint64(until))}
		if wanted.Empty() {
			continue
		}
		lose(&pb.Period{From: reached, Until: wanted.From})
		reached = wanted.Until
		for _, f := range ids.Files {
			files.Go(func() error {
				err := r.loadFileOfIDs(ctx, f, wanted)
				if errors.As(err, new(*archive.FileError)) {
					r.log.Warn("some transactions' ids are lost", "because", err)
					lose(wanted)
					return nil
				}
				return err
			})
		}
	}
	if err := files.Wait(); err != nil {
		return err
	}
	loaded.Until, loaded.Lost = reached, lost
	return nil
}

// loadFileOfIDs returns an *archive.FileError only for a fault of that one file, and a logObstacle for one of the whole location.
func (r *restore) loadFileOfIDs(ctx context.Context, f *pb.ArchiveIDFile, wanted *pb.Period) error {
	ids, err := r.from.ReadIDs(ctx, f)
	if errors.As(err, new(*archive.FileError)) {
		if _, gone := r.from.Cluster(ctx); gone == nil {
			return err
		}
	}
	if err != nil {
		return logObstacle{err}
	}
	records := slices.DeleteFunc(slices.Collect(ids.Records()), func(id change.Record) bool {
		return uint64(id.TS()) <= wanted.From || uint64(id.TS()) > wanted.Until
	})
	slices.SortFunc(records, func(a, b change.Record) int { return bytes.Compare(a.Key(), b.Key()) })
	return r.send(ctx, batch{records: records, ofIDs: true})
}

// lostIDs returns the period of the commits up to at whose ids the stores may lack. An id of a transaction that changed nothing is no loss.
func (r *restore) lostIDs(ctx context.Context, loaded *pb.LoadedIDs, at timestamp.TS) (*pb.Period, error) {
	lost := loaded.GetLost().With(&pb.Period{From: loaded.GetUntil(), Until: uint64(at)})
	if lost.Empty() {
		return &pb.Period{}, nil
	}
	if from := timestamp.TS(lost.From); from >= max(r.base(), timestamp.TS(r.latest.Load().Horizon)) {
		if held, err := r.countAll(ctx, from, timestamp.TS(lost.Until)); err != nil || held.Count == 0 {
			return &pb.Period{}, err
		}
	}
	return lost, nil
}

// LostIDs returns the period of the commits whose ids the cluster owes and may lack, or nil.
func (c *Cluster) LostIDs(ctx context.Context) (*pb.Period, error) {
	now, err := c.survey(ctx)
	return timeline.Lineage{Lineage: now.GetLineage()}.LostIDs(timestamp.TS(now.GetHorizon()), timestamp.TS(now.GetOrigin().GetTs())), err
}

// GiveUpIDs makes the ids of which LostIDs has last told count as new.
func (c *Cluster) GiveUpIDs(ctx context.Context) error {
	_, err := askControl(ctx, c, pb.BackupsClient.GiveUpIDs, &pb.GiveUpIDsRequest{Cluster: c.id(), Lost: c.latest.Load().Lineage.GetForgotten().GetIds()})
	return err
}

// followIDs loads the ids of the changes that the standby has reached.
func (s *standby) followIDs(ctx context.Context) error {
	known := s.current().Standby
	before := cmp.Or(known.Ids, &pb.LoadedIDs{Searched: known.Proven.Ts})
	if before.Searched >= known.Reached.Ts {
		return nil
	}
	var loaded *pb.LoadedIDs
	if err := s.durably(ctx, func(timestamp.TS) error {
		loaded = proto.CloneOf(before)
		return s.loadLogsIDs(ctx, loaded, timestamp.TS(known.Reached.Ts))
	}); err != nil {
		if s.overtaken(ctx, timestamp.TS(before.Searched)) && s.current().Standby.Ids.GetSearched() > before.Searched {
			return nil
		}
		return err
	}
	return s.update(ctx, func(r *pb.RestoreRecord) error {
		if r.Standby.Ids.GetSearched() < loaded.Searched {
			r.Standby.Ids = loaded
		}
		return nil
	})
}
