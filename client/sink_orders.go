package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// ErrNoSinkOrders is the answer of a cluster whose version is below 4.
var ErrNoSinkOrders = errors.New("the cluster keeps a sink's record, with its discards and receipts, only once all nodes are upgraded, and `rangefeed upgrade finalize` has been run")

// SinkRecordFull is the Code of the [*RefusedError] for orders that the cluster has no room for. It has then taken none of them.
const SinkRecordFull = pb.SinkRecordFull

// A SinkDiscard is an order to give up one version of a key.
type SinkDiscard struct {
	Key string
	TS  Timestamp
	// Row says that the version was a row of a snapshot, and that TS is the snapshot's.
	Row bool
	// Ordered is when the cluster stored it. A request leaves it out.
	Ordered Timestamp
}

// SinkOrders are what the cluster keeps for one partition of a sink's destination, so that a backup of the destination can repeat them.
type SinkOrders struct {
	// Discards has each that was made above ForgottenUntil, and at or below KnownUntil, if the caller may read its key.
	Discards                   []SinkDiscard
	ForgottenUntil, KnownUntil Timestamp
	// UnsavedIn names the backup logs that have yet to save them.
	UnsavedIn []string
}

// A SinkOrdersRequest says which orders to read, and how to change them first.
type SinkOrdersRequest struct {
	// As has the sink's Name and, with Owns, the Destination and Started that it has reported.
	As SinkReport
	// Origin is the first Destination that this one had, which its backups and copies share.
	Origin string
	// Owns vouches that the orders, with Add, have all of the destination's discards. From then on an earlier owner gets [SinkSuperseded].
	Owns bool
	Add  []SinkDiscard
	// ForgetUntil, if it is later than the last, drops all earlier orders.
	ForgetUntil Timestamp
	// Brief leaves the Discards out of the answer.
	Brief bool
}

// SinkOrders returns the orders, once any change is durable.
func (c *Client) SinkOrders(ctx context.Context, r SinkOrdersRequest) (SinkOrders, error) {
	req := &pb.SinkOrdersRequest{Run: r.As.run(), Origin: r.Origin, Owns: r.Owns, ForgetUntil: uint64(r.ForgetUntil), Brief: r.Brief}
	var bytes int
	for _, d := range r.Add {
		order := &pb.SinkOrder{Kind: &pb.SinkOrder_Discard{Discard: &pb.SinkDiscard{Key: []byte(d.Key), Ts: uint64(d.TS), Row: d.Row}}}
		if req.Add, bytes = append(req.Add, order), bytes+order.Bytes(); bytes > pb.MaxSinkOrderBytes {
			return SinkOrders{}, &RefusedError{Code: SinkRecordFull, Message: fmt.Sprintf("%v: it keeps %d KiB for one sink", pb.ErrRecordFull, pb.MaxSinkOrderBytes>>10)}
		}
	}
	resp, err := call(ctx, c, pb.FeedClient.SinkOrders, req)
	part := resp.GetPart()
	orders := SinkOrders{ForgottenUntil: Timestamp(part.GetForgottenUntil()), KnownUntil: Timestamp(part.GetKnownUntil()), UnsavedIn: resp.GetUnsavedIn()}
	for _, o := range part.GetOrders() {
		d := o.GetDiscard()
		if d == nil {
			return SinkOrders{}, fmt.Errorf("the sink's order %d is of a kind that this release does not know: upgrade the sink", o.Number)
		}
		orders.Discards = append(orders.Discards, SinkDiscard{string(d.Key), Timestamp(d.Ts), d.Row, Timestamp(o.Ordered)})
	}
	return orders, orNoSinkOrders(err)
}

// SaveSinkRecords is for a backup's log, which gives its name as a consumer and the revision that it has stored, or nil. It returns the
// orders of all sinks, and needs the right to read all keys. From the first call until [Client.DeleteConsumer], ledgers wait for that log.
func (c *Client) SaveSinkRecords(ctx context.Context, log string, saved *uint64) (*pb.CarriedSinkRecords, error) {
	records, err := call(ctx, c, pb.FeedClient.SaveSinkRecords, &pb.SaveSinkRecordsRequest{Log: log, Saved: saved})
	return records, orNoSinkOrders(err)
}

// orNoSinkOrders explains the refusal of a call that the node does not implement, which alone has no code.
func orNoSinkOrders(err error) error {
	if refused, ok := errors.AsType[*RefusedError](err); ok && refused.Code == "" {
		return ErrNoSinkOrders
	}
	return err
}
