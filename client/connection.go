package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A connection is one try at reading a request: a stream from each shard that
// it needs, merged. Each is usually a [race], which may outlast a node. When any of them fails they all end, and the Reader makes
// another from its checkpoint. So one rule serves for a lost node, a change of
// replica and a change in the number of shards.
type connection struct {
	from        Timestamp
	history     string // Of from.
	newConsumer bool
	withRows    bool
	lostRanges  bool
	warning     string
	first       []captureNode // One for each shard.
	races       []*race       // The same, or none.
	batches     chan Batch
	err         error // Set before batches is closed.

	client   *Client
	keys     *pb.FeedKeys
	snapshot bool
	relay    *relay
	silence  time.Duration
	slowLink bool
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	// stallPatience outlasts the connection. See stream.leaveIfStalled.
	stallPatience *atomic.Int64
	// reconnects is the Reader's count.
	reconnects *atomic.Int64
}

func (f *follower) try(ctx context.Context) (*connection, error) {
	req := f.req
	conn := &connection{
		client: f.client, relay: f.relay, keys: req.GetKeys(), snapshot: req.GetSnapshotOnly(), silence: f.silence, slowLink: f.slowLink,
		reconnects: &f.reader.reconnects, stallPatience: &f.stallPatience,
	}
	conn.ctx, conn.cancel = context.WithCancel(ctx)
	if err := conn.open(req); err != nil {
		conn.close()
		return nil, err
	}
	return conn, nil
}

func (conn *connection) open(req *pb.FeedRequest) error {
	nodes, whole, err := conn.client.route(conn.ctx, conn.keys, conn.silence)
	if err != nil {
		return err
	}
	if conn.snapshot || req.GetSlots() != nil { // A worker's histories cover all its group's keys, which only a node sees.
		// Rows come from the stores, so one node reads them for all shards. In a rolling snapshot it merges the changes too.
		nodes, whole = nodes[:1], true
	}
	req = proto.CloneOf(req)
	interval := time.Duration(req.GetIntervalMs()) * time.Millisecond
	if len(nodes) > 1 { // A merge needs every change and checkpoint of each shard.
		req.IntervalMs, req.AfterTs, req.AfterKey = 0, 0, nil
	}
	// A relay has too little memory to tell the repeats of a stream in key order.
	races := !conn.snapshot && (!req.GetKeyOrder() || conn.relay == nil) && conn.client.cfg.Hedge != HedgeNever
	streams := make([]source, len(nodes))
	for i, node := range nodes {
		if !whole {
			req.Shard = pb.NewFeedPartition(node.shard)
		}
		var s *stream
		err := counted(func(deletions uint64) (err error) {
			if req.GetConsumer() != "" {
				req.Deletions = &deletions
			}
			s, err = conn.openStream(node, req)
			return err
		})
		if err != nil {
			return err
		}
		if i == 0 {
			// The first stream settles the default for the others. It has checked
			// the history of all the keys, so they need not.
			conn.from, conn.history, conn.newConsumer, conn.lostRanges = s.from, s.history, s.newConsumer, s.lostRanges
			conn.withRows, conn.warning = s.withRows, s.warning
			req.From, req.History = new(uint64(s.from)), ""
		}
		if streams[i] = s; races {
			conn.races = append(conn.races, conn.startRace(s, node, req, len(nodes) > 1))
			streams[i] = conn.races[i]
		}
	}
	conn.first = nodes
	only := streams[0]
	if len(streams) > 1 {
		only = startMerge(conn.ctx, &conn.tasks, streams, tally{keyOrder: req.GetKeyOrder(), checkpoint: conn.from, maxEarly: conn.relay.earlyChanges()})
		if only, err = conn.withEvidence(only, req.GetKeyOrder()); err != nil {
			return err
		}
		only = paceMerge(only, req, interval)
	}
	conn.batches = make(chan Batch, conn.relay.readAhead())
	conn.tasks.Go(func() { conn.err = conn.receive(only); close(conn.batches) })
	return nil
}

// nodes returns, for each shard, the node that brought its last checkpoint.
func (conn *connection) nodes() []captureNode {
	nodes := slices.Clone(conn.first)
	for i, r := range conn.races {
		nodes[i] = r.leader.Load().node
	}
	return nodes
}

// receive has a goroutine of its own because copying batches out of gRPC costs
// more than checking them does, and a replay can then do both at once.
func (conn *connection) receive(from source) error {
	for {
		b, err := from.next()
		if err != nil {
			return err
		}
		select {
		case conn.batches <- b:
		case <-conn.ctx.Done():
			return conn.ctx.Err()
		}
	}
}

func (conn *connection) next() (Batch, error) {
	if b, ok := <-conn.batches; ok {
		return b, nil
	}
	return Batch{}, conn.err
}

func (conn *connection) close() {
	conn.cancel()
	conn.tasks.Wait()
	conn.relay.clear()
}
