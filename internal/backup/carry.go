package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A switchover loses nothing, so it carries what the log lacks: transactions' ids, and control's record of the sinks.

var errCannotCarry = errors.New("some of this cluster's nodes may run a release whose switchover forgets transactions' ids: upgrade them, and run `rangefeed upgrade finalize`")

// exportIDs writes the ids that the stores of a demoted cluster remember to the location, and returns the files' paths.
func (c *Cluster) exportIDs(ctx context.Context, to *archive.Archive, final timestamp.TS) (paths []string, _ error) {
	var mu sync.Mutex
	err := c.spread(ctx, job{readLanes, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) ([]byte, error) {
		resp, err := store.ReadIDs(ctx, &pb.ReadIDsRequest{Target: target, Start: p.span.Start, End: p.span.End, Until: uint64(final)})
		if len(resp.GetIds().GetCommits()) == 0 {
			return resp.GetEnd(), err
		}
		path, err := to.WriteIDs(ctx, final, resp.Ids)
		if err != nil {
			return nil, err
		}
		mu.Lock()
		defer mu.Unlock()
		paths = append(paths, path)
		return resp.End, nil
	}}, []piece{{}})
	return paths, err
}

// loadIDs gives the standby's stores the ids that a demotion has exported.
func (s *standby) loadIDs(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	s.log.Info("loading the transactions' ids")
	return s.durably(ctx, func(timestamp.TS) error {
		files, ctx := errgroup.WithContext(ctx)
		files.SetLimit(readLanes)
		for _, path := range paths {
			files.Go(func() error { return s.loadFileOfIDs(ctx, path) })
		}
		return files.Wait()
	})
}

func (s *standby) loadFileOfIDs(ctx context.Context, path string) error {
	var stored, commits change.Block
	if err := s.useLocation(ctx, func() (err error) {
		stored, err = s.from.ReadIDs(ctx, path)
		return err
	}); err != nil {
		return err
	}
	for r := range stored.Records() {
		// The standby's horizon will be at its backup, and would hide an earlier id long before that is due.
		commits = commits.Append(change.Change{Key: r.Key(), TS: max(r.TS(), timestamp.TS(s.current().Parent.Ts)+1)})
	}
	return s.send(ctx, batch{records: slices.Collect(commits.Records()), ofIDs: true})
}

// checkCarried returns why a standby in the state own cannot take over all that a demoted cluster had.
func checkCarried(demotion *pb.ArchiveOrigin, own *pb.SurveyResponse) error {
	if demotion.Carried == nil {
		return errors.New("an earlier release has recorded the demotion, without the transactions' ids and the sinks' records: undo it, upgrade that cluster, and demote it again")
	} else if !own.Carries {
		return errCannotCarry
	}
	horizon := max(own.Horizon, own.Restore.GetParent().GetTs())
	for _, h := range demotion.Consumers {
		if demotion.Carried.Horizon <= h.HeldFrom() && h.HeldFrom() < horizon {
			return fmt.Errorf("this standby has the history only from %s, and consumer %q had not come so far: "+
				"run `rangefeed demote --undo`, let the consumer catch up or delete it, and demote again", archive.Moment(timestamp.TS(horizon)), h.Name)
		}
	}
	return nil
}

// takeCarried loads what a demotion has carried. It reports false if a forced promotion must do without that.
func (s *standby) takeCarried(ctx context.Context, demotion *pb.ArchiveOrigin, force bool) (bool, error) {
	own, err := s.survey(ctx)
	if err != nil {
		return false, err
	}
	if err = checkCarried(demotion, own); err == nil {
		if err = s.loadIDs(ctx, demotion.Carried.Ids); !isRefusal(err) {
			return err == nil, err
		}
	}
	if !force {
		return false, fmt.Errorf("%w. The standby was not promoted; --force does that all the same, and declares a loss", err)
	}
	s.log.Warn("the promotion will declare a loss", "because", err)
	return false, nil
}
