package control

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// These calls keep the records of `rangefeed standby`, `promote` and `demote`. Package backup has the procedures.

func (s backupService) UpdateStandby(ctx context.Context, req *pb.RestoreRecord) (resp *pb.UpdateStandbyResponse, err error) {
	if err := s.admit(req.Cluster); err != nil {
		return nil, err
	}
	if err := s.inheritImports(ctx, req.Parent); err != nil {
		return nil, unavailable(err)
	}
	resp = &pb.UpdateStandbyResponse{}
	resp.Record, err = s.updateRestore(ctx, func(r *pb.RestoreRecord) error {
		if r.Standby == nil || req.Standby == nil || req.Parent.GetCluster() != r.Parent.Cluster {
			return status.Error(codes.Aborted, "this cluster is not a standby of that one")
		}
		if req.Standby.Lossless && !r.Standby.Lossless && req.Parent.Carried == nil {
			return status.Error(codes.Aborted, "this command's release would forget the transactions' ids and the sinks' records: run `rangefeed promote` again, with the binary of the cluster's nodes")
		}
		if r.MayHaveServed() && !req.HeedsCopies { // It would take this write for proof that the standby was never promoted.
			return status.Error(codes.Aborted, "this standby's directories are copies, which this command's release does not know of: run it again, with the binary of the cluster's nodes")
		}
		if resp.Replaced = r.Unfinished() && r.Standby.Revision == req.Standby.Revision; resp.Replaced {
			r.Parent, r.At, r.Standby = proto.CloneOf(req.Parent), req.At, proto.CloneOf(req.Standby)
			r.Standby.Revision++
		}
		return nil
	})
	if r := resp.Record; err == nil && r.Unfinished() && r.Standby.CutBack {
		// Another command may still be sending what is to be unloaded.
		if current, lineage := s.timeline(), s.oracle.Lineage(); lineage.GetFilling() && lineage.GetFillUntil() != r.At {
			err = unavailable(s.oracle.Declare(ctx, oracle.Break{Timeline: current, FillUntil: timestamp.TS(r.At)}))
		}
	}
	return resp, err
}

func (s backupService) Demote(ctx context.Context, req *pb.DemoteRequest) (*pb.Demotion, error) {
	if req.Demotion.GetUrl() == "" {
		return nil, status.Error(codes.InvalidArgument, "a demotion needs a backup location")
	}
	return s.changeDemotion(ctx, req.Cluster, oracle.Break{Demote: req.Demotion}, 0)
}

func (s backupService) UndoDemotion(ctx context.Context, req *pb.DemoteRequest) (*pb.Demotion, error) {
	if req.Demotion.GetFinal() == 0 {
		return nil, status.Error(codes.InvalidArgument, "name the demotion by its final timestamp")
	}
	return s.changeDemotion(ctx, req.Cluster, oracle.Break{Resume: true}, req.Demotion.Final)
}

// changeDemotion declares a break if the cluster's demotion has that final timestamp, or with 0 if it has none.
func (s backupService) changeDemotion(ctx context.Context, cluster uint64, b oracle.Break, final uint64) (*pb.Demotion, error) {
	if err := s.admit(cluster); err != nil {
		return nil, err
	}
	if _, err := s.latestHorizon(ctx); err != nil { // This brings the node's records up to date.
		return nil, unavailable(err)
	}
	if b.Timeline = s.timeline(); s.oracle.Lineage().GetDemotion().GetFinal() == final {
		if err := s.oracle.Declare(ctx, b); err != nil {
			return nil, unavailable(err)
		}
		s.node.Log.Info("the cluster's role has changed", "demoted", b.Demote != nil)
	}
	return s.oracle.Lineage().GetDemotion(), nil
}

// horizonLimit returns how far the cluster's role lets the horizon go. A demoted cluster's consumers can come no further than
// its end. A standby must be able to load and count all that it has yet to prove. Unless forced, it also keeps
// what its parent would, as far as it knows that one's consumers, whose holds it returns too.
func (s *server) horizonLimit(force bool) (limit timestamp.TS, parents []horizons.Hold) {
	r := s.restore.Local()
	if !r.Unfinished() || r.Standby == nil {
		return s.oracle.Lineage().Final(), nil
	}
	proven, policy := timestamp.TS(max(r.Standby.Proven.GetTs(), r.Parent.Ts)), s.policy()
	if force {
		return proven, nil
	}
	for _, h := range r.Parent.Consumers {
		hold := horizons.Hold{From: max(timestamp.TS(h.HeldFrom()), proven.Add(-policy.MaxHold))}
		if s.node.Version.Active() >= version.Fourth {
			hold.Keys = h.Keys.Set()
		}
		parents = append(parents, hold)
	}
	return proven.Add(-policy.Retention), parents
}

func (s *server) checkRoleAllowsHorizon(to timestamp.TS, force bool) error {
	if limit := horizons.Sparing(s.horizonLimit(force)).Bottom(); to > max(limit, s.lowestHorizon()) {
		return fmt.Errorf("horizon %s is past %s, from which a standby or a demoted cluster keeps its history", to, limit)
	}
	return nil
}

func (s *server) describeRole(now timestamp.TS) adminapi.ClusterRole {
	r, demotion := s.restore.Local(), s.oracle.Lineage().GetDemotion()
	switch {
	case demotion != nil:
		return adminapi.ClusterRole{Role: adminapi.RoleDemoted, DemotedAt: timestamp.TS(demotion.Final)}
	case !r.Unfinished():
		return adminapi.ClusterRole{Role: adminapi.RolePrimary}
	case r.Standby == nil:
		return adminapi.ClusterRole{Role: adminapi.RoleRestoring}
	}
	reached := timestamp.TS(r.Standby.Reached.GetTs())
	standby := &adminapi.Standby{
		Of: r.Parent.Cluster, Reached: reached, Proven: timestamp.TS(r.Standby.Proven.GetTs()), Obstacle: r.Standby.Obstacle,
		LagSeconds: max(now.Sub(max(reached, timestamp.TS(r.Parent.Ts))).Seconds(), 0),
	}
	if r.Standby.Sealed {
		standby.Obstacle = "`rangefeed promote` has begun, and has not finished"
	}
	return adminapi.ClusterRole{Role: adminapi.RoleStandby, Standby: standby}
}
