package client

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A SinkReload is an order to reload or to retire one table of a sink.
type SinkReload = adminapi.SinkReload

// ReloadSink gives a sink an order, of which the cluster takes the Table, Prefix, Rules and Retire. It needs an admin's certificate, and does not wait for the sink.
func (c *Client) ReloadSink(ctx context.Context, name string, order SinkReload) (SinkRecords, error) {
	return c.askToManage(ctx, &pb.ManageSinksRequest{Name: name, Order: pb.ManageSinksRequest_ORDER_RELOAD, Reload: order.Encode()})
}

// SinkReloads returns the orders of a consumer's sink, oldest first. If as is the latest owner's report, the cluster first takes the At and the FinishedBy of some.
func (c *Client) SinkReloads(ctx context.Context, as SinkReport, some []SinkReload) (all []SinkReload, _ error) {
	req := &pb.AttendSinkRequest{Run: as.run()}
	for _, o := range some {
		req.Reloads = append(req.Reloads, o.Encode())
	}
	resp, err := call(ctx, c, pb.FeedClient.AttendSink, req)
	for _, o := range resp.GetReloads() {
		all = append(all, adminapi.SinkReloadOf(o))
	}
	return all, orNoSinkOrders(err)
}
