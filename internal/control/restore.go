package control

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/control/horizon"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// These calls close an empty cluster to its clients while `rangefeed restore --from` fills it, and open it afterwards.

const newClusterAdvice = "restore into a new cluster, whose nodes have started with empty directories"

var errNotEmpty = status.Error(codes.Aborted, "this cluster has been written to, so nothing was changed: "+newClusterAdvice)

// servingClients is serving, for transactions.
func (s *server) servingClients() error {
	if err := s.serving(); err != nil || !s.restore.Local().Unfinished() {
		return err
	}
	return pb.ErrRestoring
}

func (s backupService) BeginRestore(ctx context.Context, req *pb.RestoreRecord) (*pb.RestoreRecord, error) {
	if err := s.admit(req.Cluster); err != nil {
		return nil, err
	}
	if len(req.Parent.GetTimelines()) == 0 || req.At < req.Parent.Ts {
		return nil, status.Error(codes.InvalidArgument, "a restore needs a parent with its timelines, and a timestamp at or above the backup's")
	}
	begun, err := s.restore.Get(ctx)
	if err == nil && begun.Parent == nil {
		if err = s.prepareRestore(ctx, req); err == nil {
			err = s.inheritImports(ctx, req.Parent)
		}
	}
	if err != nil {
		return nil, unavailable(err)
	}
	begun, err = s.updateRestore(ctx, func(r *pb.RestoreRecord) error {
		switch {
		case r.Parent == nil:
			r.Cluster, r.Parent, r.At, r.Plan, r.Standby = req.Cluster, proto.CloneOf(req.Parent), req.At, req.Plan, proto.CloneOf(req.Standby)
		case r.Finished != 0:
			return status.Errorf(codes.Aborted, "this cluster has been restored already, from cluster %d to %d, and serves: to restore again, %s", r.Parent.Cluster, r.At, newClusterAdvice)
		case r.Standby != nil && req.Standby == nil:
			return status.Error(codes.Aborted, "this cluster is a standby: to have it serve, run `rangefeed promote`")
		case r.Standby == nil && req.Standby != nil, r.Parent.Cluster != req.Parent.Cluster || r.Parent.Ts != req.Parent.Ts || r.At != req.At:
			return status.Errorf(codes.Aborted, "this cluster has begun another restore, of backup %d of cluster %d to %d: finish that one, by the same command without --at and --backup, or %s",
				r.Parent.Ts, r.Parent.Cluster, r.At, newClusterAdvice)
		case r.Plan != req.Plan: // Other files now make up the same log.
			r.Plan, r.ReplayedFiles = req.Plan, 0
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return begun, unavailable(s.closeStores(ctx, req.Parent.Cluster))
}

// closeStores is for the clients that have a timestamp and routes already, and so need not ask control. It also aborts their transactions.
func (s backupService) closeStores(ctx context.Context, parent uint64) error {
	current := s.timeline()
	if lineage := s.oracle.Lineage(); lineage.GetFilling() || lineage.DescendsFrom(parent) {
		return nil
	}
	return s.oracle.Declare(ctx, oracle.Break{Timeline: current, Fill: true})
}

// prepareRestore changes nothing in a cluster that is in use. A commit that slips in after it is found by the final count.
func (s backupService) prepareRestore(ctx context.Context, req *pb.RestoreRecord) error {
	if req.Parent.Cluster == req.Cluster || s.oracle.Lineage().Parent() != nil {
		return status.Error(codes.Aborted, "this cluster is the backup's own, or was itself restored, so nothing was changed: "+newClusterAdvice)
	}
	now, err := s.now(ctx)
	if err == nil {
		err = s.audits.Scan(ctx, backfill.Keys{Kept: true}, 0, now, func(change.Block) error { return errNotEmpty })
	}
	if err != nil {
		return err
	}
	return s.horizon.Update(ctx, func(r *pb.HorizonRecord) error {
		if err := horizon.HoldBackup(r, timestamp.TS(req.Parent.Ts)); err != nil {
			return status.Errorf(codes.Aborted, "%v: %s, before it is as old as its --gc-ttl", err, newClusterAdvice)
		}
		return nil
	})
}

func (s backupService) updateRestore(ctx context.Context, change func(*pb.RestoreRecord) error) (*pb.RestoreRecord, error) {
	if err := s.restore.Update(ctx, change); err != nil {
		return nil, unavailable(err)
	}
	r, err := s.restore.Get(ctx)
	return r, unavailable(err)
}

func (s backupService) NoteRestore(ctx context.Context, req *pb.RestoreRecord) (*pb.RestoreRecord, error) {
	if err := s.admit(req.Cluster); err != nil {
		return nil, err
	}
	return s.updateRestore(ctx, func(r *pb.RestoreRecord) error {
		if r.Unfinished() && r.Plan == req.Plan {
			r.ReplayedFiles = req.ReplayedFiles
		}
		return nil
	})
}

// FinishRestore takes several steps, of which only the last opens the cluster. A repeat goes on where a failure has stopped it.
func (s backupService) FinishRestore(ctx context.Context, req *pb.FinishRestoreRequest) (*pb.RestoreRecord, error) {
	if err := s.admit(req.Cluster); err != nil {
		return nil, err
	}
	r, err := s.restore.Get(ctx)
	if err != nil || !r.Unfinished() {
		return r, unavailable(err)
	}
	inherit := func(h *pb.HorizonRecord) error {
		if horizon.Inherit(h, r.Parent, r.Standby.GetLossless()); s.node.Version.Active() < version.Fourth {
			horizon.ForgetKeys(h)
		}
		return nil
	}
	if !s.oracle.Lineage().DescendsFrom(r.Parent.Cluster) {
		if s.timeline() != req.Timeline {
			return r, nil
		}
		if r.Standby != nil && !r.Standby.Sealed {
			return nil, status.Error(codes.Aborted, "this cluster is a standby, whose promotion has not begun")
		}
		if err := s.horizon.Update(ctx, inherit); err != nil { // The break opens the stores, which must know the horizon by then.
			return nil, unavailable(err)
		}
		cause, lostFrom, setBack := causeOfLoss(r), r.At, r.MayHaveServed()
		if setBack {
			cause, lostFrom = cmp.Or(cause, "the standby's directories are copies, and their originals may have been promoted"), min(r.At, r.CopiedAt)
		}
		if err := s.oracle.Declare(ctx, oracle.Break{
			Timeline: req.Timeline, Parent: &pb.Ancestor{ClusterId: r.Parent.Cluster, BackupTs: r.Parent.Ts}, Inherited: r.Parent.Timelines, InheritedTo: timestamp.TS(r.At),
			Cause: cause, LostFrom: timestamp.TS(lostFrom), SetBack: setBack, HasSinks: r.Parent.Carried != nil, LostIDs: cmp.Or(req.LostIds, &pb.Period{Until: r.At}),
			Heritage: timeline.Lineage{Lineage: r.Parent.Lineage}.Heritage(timestamp.TS(r.Parent.Ts), timestamp.TS(r.At)),
		}); err != nil {
			return nil, unavailable(err)
		}
	}
	if err := s.horizon.Update(ctx, func(h *pb.HorizonRecord) error {
		horizon.ReleaseBackup(h, timestamp.TS(r.Parent.Ts))
		return inherit(h) // An earlier release may have declared the break.
	}); err != nil {
		return nil, unavailable(err)
	}
	now, err := s.now(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	if err := s.sinks.Update(ctx, func(own *pb.SinksRecord) error { sinks.Inherit(own, r.Parent, now); return nil }); err != nil {
		return nil, unavailable(err)
	}
	if err := s.updateSinkRecords(ctx, func(own *pb.SinkRecords) { sinks.InheritRecords(own, r.Parent.SinkRecords, now) }); err != nil {
		return nil, unavailable(err)
	}
	if err := s.endInheritedImports(ctx, r); err != nil {
		return nil, unavailable(err)
	}
	s.node.Log.Info("the restore is complete", "parent", r.Parent.Cluster, "at", r.At)
	return s.updateRestore(ctx, func(r *pb.RestoreRecord) error {
		if r.Unfinished() {
			r.Finished, r.Parent = uint64(now), &pb.ArchiveOrigin{Cluster: r.Parent.Cluster, Ts: r.Parent.Ts}
		}
		return nil
	})
}

// causeOfLoss returns "" if the cluster has all that its parent has committed.
func causeOfLoss(r *pb.RestoreRecord) string {
	switch {
	case r.Standby == nil:
		return fmt.Sprintf("the cluster was restored from a backup of cluster %d", r.Parent.Cluster)
	case !r.Standby.Lossless:
		return fmt.Sprintf("the cluster was a standby of cluster %d, and was promoted by force", r.Parent.Cluster)
	}
	return ""
}
