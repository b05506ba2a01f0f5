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
