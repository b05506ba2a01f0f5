package control

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/horizon"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// backupService is what `rangefeed backup` and `rangefeed restore --from` call.
type backupService struct {
	pb.UnimplementedBackupsServer
	*server
}

// admit refuses a call while this node is not serving, or that is meant for another cluster.
func (s backupService) admit(cluster uint64) error {
	if err := s.serving(); err != nil || cluster == s.quorum.ClusterID() {
		return unavailable(err)
	}
	return status.Errorf(codes.Aborted, "this is cluster %d, and not %d", s.quorum.ClusterID(), cluster)
}

func (s backupService) Survey(ctx context.Context, req *pb.SurveyRequest) (*pb.SurveyResponse, error) {
	holds, err := s.latestHorizon(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	if err := s.awaitColdStart(ctx, quorumWait); err != nil {
		return nil, unavailable(err)
	}
	timelines, known := s.oracle.Timelines()
	if !known {
		return nil, unavailable(errNoTimelines)
	}
	now, err := s.now(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	resp := &pb.SurveyResponse{
		Origin: &pb.ArchiveOrigin{Cluster: s.quorum.ClusterID(), Ts: uint64(now), Timelines: timelines, Consumers: s.policy().List(holds, "")},
		Stores: map[uint64]string{}, Restore: s.restore.Local(), Lineage: s.oracle.Lineage().Lineage, Horizon: holds.Horizon, Spared: holds.Spared, Carries: true,
		ClusterVersion: uint32(s.clusterVersion()),
	}
	resp.Origin.Lineage = s.oracle.Lineage().Heritage(0, timestamp.Max)
	if final := resp.Lineage.GetDemotion().GetFinal(); req.PassOn && final != 0 {
		if err := s.sinks.Update(ctx, func(r *pb.SinksRecord) error { r.PassedOn = final; return nil }); err != nil {
			return nil, unavailable(err)
		}
		// The write of an order that is under way then fails, and is judged again.
		if err := s.updateSinkRecords(ctx, func(r *pb.SinkRecords) { r.Revision++ }); err != nil {
			return nil, unavailable(err)
		}
		if holds, err = s.passNamesOn(ctx, now); err != nil {
			return nil, unavailable(err)
		}
		resp.Origin.Consumers = s.policy().List(holds, "")
	}
	if s.keepsSinkRecords() {
		resp.Origin.SinkRecords = s.carriedSinkRecords(now)
	}
	resp.Origin.Lengths = sinks.Lengths(s.sinks.Local())
	if req.Carried {
		reports, err := s.sinks.Get(ctx)
		if err != nil {
			return nil, unavailable(err)
		}
		resp.Origin.Carried = &pb.ArchiveCarried{Sinks: sinks.Carry(reports), Deleted: reports.Deleted, Horizon: holds.Horizon, Spared: holds.Spared, ClusterVersion: resp.ClusterVersion}
		resp.Origin.Carried.AllNamesBack = s.allNamesBack(holds)
		resp.Origin.Imports = &pb.ArchiveImports{Until: uint64(now)}
		if resp.Origin.Imports.Record, err = s.knownImports(ctx); err != nil {
			return nil, unavailable(err)
		}
		for _, h := range resp.Origin.Consumers {
			// A sink that stays behind can never come back to its place, so nothing is to be held for that.
			if !sinks.Has(reports, h.Name) || sinks.Has(&pb.SinksRecord{Sinks: resp.Origin.Carried.Sinks}, h.Name) {
				h.Place = horizon.Find(holds, h.Name).GetPlace()
			}
		}
	}
	for _, e := range s.roster.Local().Stores {
		if e.Info.Reachable() && s.live.Up(e.Info.Id) {
			resp.Stores[e.Info.Id] = e.Info.Address
		}
	}
	return resp, nil
}

func (s backupService) Protect(ctx context.Context, req *pb.ProtectRequest) (*pb.ProtectResponse, error) {
	if err := s.admit(req.Cluster); err != nil {
		return nil, err
	}
	return &pb.ProtectResponse{}, unavailable(s.horizon.Update(ctx, func(r *pb.HorizonRecord) error {
		if req.Release {
			horizon.ReleaseBackup(r, timestamp.TS(req.Ts))
		} else if err := horizon.HoldBackup(r, timestamp.TS(req.Ts)); err != nil {
			return status.Error(codes.Aborted, err.Error())
		}
		return nil
	}))
}

func (s backupService) GiveUpIDs(ctx context.Context, req *pb.GiveUpIDsRequest) (*pb.GiveUpIDsResponse, error) {
	if err := s.admit(req.Cluster); err != nil {
		return nil, err
	}
	if _, err := s.latestHorizon(ctx); err != nil { // This brings the node's records up to date.
		return nil, unavailable(err)
	}
	current := s.timeline()
	switch lost := s.oracle.Lineage().GetForgotten().GetIds(); {
	case lost.Empty() && s.oracle.Lineage().LostIDs(0, 0) == nil:
		return &pb.GiveUpIDsResponse{}, nil
	case !proto.Equal(lost, req.Lost):
		return nil, status.Error(codes.Aborted, "the cluster has lost more ids meanwhile, so nothing was changed: run the command again")
	}
	return &pb.GiveUpIDsResponse{}, unavailable(s.oracle.Declare(ctx, oracle.Break{Timeline: current, GiveUpIDs: true}))
}
