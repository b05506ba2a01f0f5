package uplink

import (
	"context"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// SinkOrders reads, and may add to, the orders that control keeps for a sink.
func (l *Link) SinkOrders(ctx context.Context, req *pb.SinkOrdersRequest) (*pb.SinkOrdersResponse, error) {
	return call(ctx, l, pb.ControlClient.SinkOrders, req)
}

// SaveSinkRecords returns those of all sinks, for a backup's log.
func (l *Link) SaveSinkRecords(ctx context.Context, req *pb.SaveSinkRecordsRequest) (*pb.CarriedSinkRecords, error) {
	return call(ctx, l, pb.ControlClient.SaveSinkRecords, req)
}

// SinkReceipts reads, and may add to, the receipts that control keeps for a sink.
func (l *Link) SinkReceipts(ctx context.Context, req *pb.SinkReceiptsRequest) (*pb.SinkReceiptsResponse, error) {
	return call(ctx, l, pb.ControlClient.SinkReceipts, req)
}

// AttendSink tells a sink whether to pause, and keeps its definition.
func (l *Link) AttendSink(ctx context.Context, req *pb.AttendSinkRequest) (*pb.AttendSinkResponse, error) {
	return call(ctx, l, pb.ControlClient.AttendSink, req)
}

// ManageSinks lists, pauses and resumes sinks, for an admin.
func (l *Link) ManageSinks(ctx context.Context, req *pb.ManageSinksRequest) (*pb.ManageSinksResponse, error) {
	return call(ctx, l, pb.ControlClient.ManageSinks, req)
}
