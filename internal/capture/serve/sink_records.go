package serve

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// askAboutRecords is askAbout for a call that needs cluster version 4.
func (s service) askAboutRecords(ctx context.Context, name string, ask func(context.Context) error) error {
	select {
	case <-s.cfg.Started:
	default: // It may not know the version yet.
		return grpcError(httpapi.Unavailable("this capture node is not serving yet"))
	}
	if s.node.Version.Active() < version.Fourth {
		return status.Error(codes.Unimplemented, "the cluster keeps the sinks' orders once `rangefeed upgrade finalize` has been run")
	}
	return grpcError(s.askAbout(ctx, name, func(ctx context.Context) error { return sinkRefusal(ask(ctx)) }))
}

// SinkOrders leaves out the keys that the caller may not read. No feed of its own can bring those, so it needs no order for them.
func (s service) SinkOrders(ctx context.Context, req *pb.SinkOrdersRequest) (resp *pb.SinkOrdersResponse, err error) {
	if err := req.Check(); err != nil {
		return nil, grpcError(httpapi.BadRequest("%v", err))
	}
	err = s.askAboutRecords(ctx, req.Run.Name, func(ctx context.Context) (err error) {
		resp, err = s.cfg.Control.SinkOrders(ctx, req)
		return err
	})
	if part := resp.GetPart(); part != nil {
		part.Orders = slices.DeleteFunc(part.Orders, func(o *pb.SinkOrder) bool {
			key := o.GetDiscard().GetKey()
			return !node.Caller(ctx).MayRead(span.Span{Start: key, End: append(slices.Clip(key), 0)})
		})
	}
	return resp, err
}

func (s service) SaveSinkRecords(ctx context.Context, req *pb.SaveSinkRecordsRequest) (resp *pb.CarriedSinkRecords, err error) {
	if err := node.CheckKeys(ctx, span.Set{}); err != nil {
		return nil, grpcError(err)
	}
	err = s.askAboutRecords(ctx, req.Log, func(ctx context.Context) (err error) {
		resp, err = s.cfg.Control.SaveSinkRecords(ctx, req)
		return err
	})
	return resp, err
}

func (s service) SinkReceipts(ctx context.Context, req *pb.SinkReceiptsRequest) (resp *pb.SinkReceiptsResponse, err error) {
	if err := req.Check(); err != nil {
		return nil, grpcError(httpapi.BadRequest("%v", err))
	}
	err = s.askAboutRecords(ctx, req.Run.Name, func(ctx context.Context) (err error) {
		resp, err = s.cfg.Control.SinkReceipts(ctx, req)
		return err
	})
	return resp, err
}

func (s service) AttendSink(ctx context.Context, req *pb.AttendSinkRequest) (resp *pb.AttendSinkResponse, err error) {
	err = s.askAboutRecords(ctx, req.Run.GetName(), func(ctx context.Context) (err error) {
		resp, err = s.cfg.Control.AttendSink(ctx, req)
		return err
	})
	return resp, err
}

func (s service) ManageSinks(ctx context.Context, req *pb.ManageSinksRequest) (resp *pb.ManageSinksResponse, err error) {
	if err := req.Check(); err != nil {
		return nil, grpcError(httpapi.BadRequest("%v", err))
	}
	err = s.askAboutRecords(ctx, cmp.Or(req.Name, "all"), func(ctx context.Context) (err error) { // An admin may act under any name.
		resp, err = s.cfg.Control.ManageSinks(ctx, req)
		return err
	})
	return resp, err
}
