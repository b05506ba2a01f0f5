package control

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// These calls keep the sinks' orders and receipts. Package sinks has the rules.

func (s *server) keepsSinkRecords() bool { return s.node.Version.Active() >= version.Fourth }

// beginSinkRecords returns a fresh timestamp.
func (s service) beginSinkRecords(ctx context.Context, malformed error) (timestamp.TS, error) {
	if malformed != nil {
		return 0, status.Error(codes.InvalidArgument, malformed.Error())
	} else if !s.keepsSinkRecords() { // The capture node has heard of the version first.
		return 0, status.Error(codes.Unavailable, "this control node has yet to take up cluster version 4")
	}
	now, err := s.now(ctx)
	return now, unavailable(err)
}

func (s service) SinkOrders(ctx context.Context, req *pb.SinkOrdersRequest) (*pb.SinkOrdersResponse, error) {
	ctx, cancel, err := s.begin(ctx)
	defer cancel()
	if err != nil {
		return nil, err
	}
	now, err := s.beginSinkRecords(ctx, req.Check())
	if err != nil {
		return nil, err
	}
	if req.Owns {
		err = s.sinkRecords.Update(ctx, func(r *pb.SinkRecords) (refusal error) {
			if reports := s.sinks.Local(); reports.PassedOn != uint64(s.oracle.Lineage().Final()) {
				refusal = sinks.Own(r, reports, req, now)
			} else if !sinks.HasAll(r, req) {
				refusal = pb.ErrPassedOn
			}
			if refusal != nil {
				return status.Error(codes.FailedPrecondition, refusal.Error())
			}
			return nil
		})
	}
	if err != nil {
		return nil, unavailable(err)
	}
	r, err := s.sinkRecords.Get(ctx)
	return sinks.Orders(r, req), unavailable(err)
}

// SinkReceipts takes none once the sinks have been passed on to another cluster, so their periods close only there.
func (s service) SinkReceipts(ctx context.Context, req *pb.SinkReceiptsRequest) (*pb.SinkReceiptsResponse, error) {
	ctx, cancel, err := s.begin(ctx)
	defer cancel()
	if err != nil {
		return nil, err
	}
	now, err := s.beginSinkRecords(ctx, req.Check())
	if err != nil {
		return nil, err
	}
	if s.node.Version.Active() < version.Fifth {
		if req.Ledger, req.Coverage = nil, nil; sinks.HasLedgerIDs(s.sinkRecords.Local(), req.Run.Name) {
			return nil, status.Error(codes.Unavailable, "this sink's receipts need cluster version 5: run `rangefeed upgrade finalize`")
		}
	}
	if req.Adds() {
		err = s.sinkRecords.Update(ctx, func(r *pb.SinkRecords) error {
			if s.hasPassedOnSinks() {
				return nil
			} else if refusal := sinks.AddReceipts(r, s.sinks.Local(), req, now); refusal != nil {
				return status.Error(codes.FailedPrecondition, refusal.Error())
			}
			return nil
		})
	}
	if err != nil {
		return nil, unavailable(err)
	}
	r, err := s.sinkRecords.Get(ctx)
	return sinks.Receipts(r, req, s.oracle.Lineage().SinksUnknown()), unavailable(err)
}

// leaveOutNewer takes off a report what the cluster's version does not keep.
func (s *server) leaveOutNewer(report *pb.SinkReport) {
	if !s.keepsSinkRecords() {
		report.Activity = ""
	}
	if s.node.Version.Active() < version.Fifth {
		report.Endpoint = 0
	}
}

func (s service) SaveSinkRecords(ctx context.Context, req *pb.SaveSinkRecordsRequest) (*pb.CarriedSinkRecords, error) {
	ctx, cancel, err := s.begin(ctx)
	defer cancel()
	if err != nil {
		return nil, err
	}
	now, err := s.beginSinkRecords(ctx, pb.CheckConsumerName(req.Log))
	if err != nil {
		return nil, err
	}
	if err := s.sinkRecords.Update(ctx, func(r *pb.SinkRecords) error {
		if err := sinks.NoteLog(r, req); err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		return nil
	}); err != nil {
		return nil, unavailable(err)
	}
	carried := s.carriedSinkRecords(now)
	if carried.Awaited = true; req.Saved != nil && *req.Saved == carried.Revision {
		carried.Records = nil
	}
	return carried, nil
}

// carriedSinkRecords is for a caller that has brought this node's records up to date.
func (s *server) carriedSinkRecords(now timestamp.TS) *pb.CarriedSinkRecords {
	return sinks.CarryRecords(s.sinkRecords.Local(), s.sinks.Local(), s.oracle.Lineage().SinksUnknown(), now)
}

// updateSinkRecords does nothing before cluster version 4.
func (s *server) updateSinkRecords(ctx context.Context, change func(*pb.SinkRecords)) error {
	if !s.keepsSinkRecords() {
		return nil
	}
	return s.sinkRecords.Update(ctx, func(r *pb.SinkRecords) error { change(r); return nil })
}
