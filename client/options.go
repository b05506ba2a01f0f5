package client

import (
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// An Order is the order in which changes arrive.
type Order int

const (
	// CommitOrder is by timestamp, then key. Transactions arrive whole, and
	// the changes between two checkpoints are exactly that interval's.
	CommitOrder Order = iota
	// KeyOrder is as soon as committed, in order for each key. Changes may
	// arrive long before the checkpoint that covers them.
	KeyOrder
)

// Keys selects keys. The zero value is all of them.
type Keys struct {
	// Prefix excludes Start and End.
	Prefix []byte
	// Start is inclusive and End exclusive. An empty End means no upper bound.
	Start, End []byte
	Partition  Partition
}

func (k Keys) encode() (*pb.FeedKeys, error) {
	sp := span.Span{Start: k.Start, End: k.End}
	if len(k.Prefix) > 0 {
		if len(k.Start)+len(k.End) > 0 {
			return nil, errors.New("give either a prefix, or a start and an end")
		}
		sp = span.Prefix(k.Prefix)
	}
	if p := k.Partition; p.Index >= max(p.Of, 1) {
		return nil, fmt.Errorf("partition %d/%d does not exist: they count from 0", p.Index, p.Of)
	}
	return &pb.FeedKeys{Start: sp.Start, End: sp.End, Partition: pb.NewFeedPartition(k.Partition)}, nil
}

// Options say what to read. The zero value is every change from now on.
type Options struct {
	// From asks for the changes strictly above it; write new(ts). Nil means the
	// Consumer's acknowledged checkpoint if it has one, and otherwise now.
	From *Timestamp
	// Until ends the feed after a checkpoint of exactly this timestamp, which
	// may lie in the future. Nil means never.
	Until *Timestamp
	Keys  Keys
	Order Order
	// Before adds each change's previous value.
	Before bool
	// Snapshot first reads every live key as of From, in key order, and then
	// a checkpoint equal to From.
	Snapshot bool
	// SnapshotAfter resumes a snapshot that an earlier process began: only the
	// rows above this key are read. It needs that snapshot's From.
	SnapshotAfter []byte
	// Consumer names the reader. See [Client.Ack].
	Consumer string
}

func (o Options) encode() (*pb.FeedRequest, error) {
	keys, err := o.Keys.encode()
	if err != nil {
		return nil, err
	}
	req := &pb.FeedRequest{
		Version:       pb.FeedVersion,
		Keys:          keys,
		KeyOrder:      o.Order == KeyOrder,
		Before:        o.Before,
		Snapshot:      o.Snapshot,
		SnapshotAfter: o.SnapshotAfter,
		SnapshotOnly:  o.Snapshot,
		Consumer:      o.Consumer,
	}
	if o.From != nil {
		req.From = new(uint64(*o.From))
	}
	if o.Until != nil {
		req.Until = new(uint64(*o.Until))
	}
	return req, nil
}
