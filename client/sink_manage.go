package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

type (
	// SinkRecords are what the cluster knows of some sinks, as of their Now.
	SinkRecords = adminapi.SinkRecords
	// A SinkRecord has one sink's definition, whether it is paused, and what each of its partitions last said.
	SinkRecord = adminapi.SinkRecord
)

// A SinkDefinition is what a sink runs with. It must have no password or key.
type SinkDefinition struct {
	Settings        string
	Tables, Columns map[string]string
	// OrdersFrom is when its destination began. Earlier orders to reload or retire were for another of the same name.
	OrdersFrom Timestamp
}

// A SinkAttendance is what the cluster wants of one process of a sink.
type SinkAttendance struct {
	Paused bool
	// GiveWay is for how much longer a later process has asked this one to commit nothing.
	GiveWay time.Duration
}

// AttendSink asks what the sink of a consumer is to do. If as is the latest owner's report, the cluster also keeps a definition that is not nil.
func (c *Client) AttendSink(ctx context.Context, as SinkReport, definition *SinkDefinition) (SinkAttendance, error) {
	req := &pb.AttendSinkRequest{Run: as.run()}
	if d := definition; d != nil {
		req.Definition = &pb.SinkDefinition{Settings: d.Settings, Tables: d.Tables, Columns: d.Columns}
		req.OrdersFrom = uint64(d.OrdersFrom)
	}
	resp, err := call(ctx, c, pb.FeedClient.AttendSink, req)
	return SinkAttendance{resp.GetPaused() != 0, time.Duration(resp.GetGiveWayMs()) * time.Millisecond}, orNoSinkOrders(err)
}

// AskForWay asks the processes of a consumer's sink that started before some time to commit nothing for a while, of at most a minute.
func (c *Client) AskForWay(ctx context.Context, name string, started Timestamp, while time.Duration) error {
	req := &pb.AttendSinkRequest{Run: SinkReport{Name: name, Started: started}.run(), WantsWayMs: uint32(min(while, pb.MaxSinkWay).Milliseconds())}
	_, err := call(ctx, c, pb.FeedClient.AttendSink, req)
	return orNoSinkOrders(err)
}

// Sinks returns the sink of a name, if there is one, or all if the name is empty. Like the next three, it needs an admin's certificate.
func (c *Client) Sinks(ctx context.Context, name string) (SinkRecords, error) {
	return c.manageSinks(ctx, name, pb.ManageSinksRequest_ORDER_UNSPECIFIED)
}

// PauseSink tells every partition of a sink to leave its destination, now and at each start, until ResumeSink. It does not wait for them.
func (c *Client) PauseSink(ctx context.Context, name string) (SinkRecords, error) {
	return c.manageSinks(ctx, name, pb.ManageSinksRequest_ORDER_PAUSE)
}

// ResumeSink undoes PauseSink.
func (c *Client) ResumeSink(ctx context.Context, name string) (SinkRecords, error) {
	return c.manageSinks(ctx, name, pb.ManageSinksRequest_ORDER_RESUME)
}

// DeleteSink releases the names and holds of a sink whose processes have all ended. Its discards and receipts stay, and so does its destination.
func (c *Client) DeleteSink(ctx context.Context, s SinkRecord) error {
	if i := slices.IndexFunc(s.Partitions, adminapi.Sink.IsAlive); i >= 0 {
		return fmt.Errorf("%s is %s on %s, and would take its name again; stop every process of the sink first, its standbys too. One that was killed counts as alive for 30 seconds",
			s.Partitions[i].Name, s.Partitions[i].State, s.Partitions[i].Host)
	}
	// The sink is listed for as long as a partition is, so a deletion that is interrupted can be repeated.
	var names []string
	for _, consumer := range s.Consumers {
		if !slices.ContainsFunc(s.Partitions, func(p adminapi.Sink) bool { return p.Name == consumer.Name }) {
			names = append(names, consumer.Name)
		}
	}
	for _, p := range s.Partitions {
		names = append(names, p.Name)
	}
	for _, name := range names {
		if err := c.DeleteConsumer(ctx, name); err != nil && !errors.Is(err, ErrNoConsumer) {
			return err
		}
	}
	_, err := c.manageSinks(ctx, s.Name, pb.ManageSinksRequest_ORDER_FORGET)
	return err
}

func (c *Client) manageSinks(ctx context.Context, name string, order pb.ManageSinksRequest_Order) (SinkRecords, error) {
	return c.askToManage(ctx, &pb.ManageSinksRequest{Name: name, Order: order})
}

func (c *Client) askToManage(ctx context.Context, req *pb.ManageSinksRequest) (records SinkRecords, _ error) {
	resp, err := call(ctx, c, pb.FeedClient.ManageSinks, req)
	if refused, ok := errors.AsType[*RefusedError](err); ok && refused.denied { // A node of an earlier release denies the call to everybody.
		return records, fmt.Errorf("%w: this needs an admin's certificate, and a cluster whose upgrade has been finalized", err)
	} else if err != nil {
		return records, orNoSinkOrders(err)
	}
	err = json.Unmarshal(resp.Json, &records)
	return records, err
}
