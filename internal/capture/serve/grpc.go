package serve

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Large messages replay faster. But gRPC holds a copy of 64 KiB of messages and
// two more for a stalled reader, so they are kept small once readers are many.
const (
	largeMessageBytes = 256 << 10
	smallMessageBytes = 16 << 10
	manyFeeds         = 64
)

type service struct {
	pb.UnsafeFeedServer
	*Server
}

func remoteOf(ctx context.Context) string {
	if p, ok := peer.FromContext(ctx); ok {
		return p.Addr.String()
	}
	return ""
}

func (s service) Read(m *pb.FeedRequest, stream grpc.ServerStreamingServer[pb.FeedBatch]) error {
	if m.GetVersion() != pb.FeedVersion {
		return grpcError(httpapi.BadRequest("the client reads version %d of the feed, and this node serves version %d; upgrade the older one",
			m.GetVersion(), pb.FeedVersion))
	}
	keys, err := m.GetKeys().Set()
	if err != nil {
		return grpcError(httpapi.BadRequest("%v", err))
	}
	if m.GetConfirmed() && m.GetKeyOrder() {
		return grpcError(httpapi.BadRequest("a confirmed feed is in commit order; leave out either confirmed or key_order"))
	}
	r := request{
		Request: cursor.Request{
			From:      timestamp.TS(m.GetFrom()),
			Until:     timestamp.Max,
			Keys:      keys,
			Partition: m.GetKeys().GetPartition().Decode(),
			Confirmed: m.GetConfirmed(),
		},
		hasFrom:        m.From != nil,
		history:        m.GetHistory(),
		before:         m.GetBefore(),
		snapshot:       m.GetSnapshot() || m.GetRolling(),
		rolling:        m.GetRolling(),
		snapshotResume: m.GetSnapshotResume(),
		snapshotAfter:  m.GetSnapshotAfter(),
		snapshotOnly:   m.GetSnapshotOnly() && !m.GetRolling(),
		consumer:       m.GetConsumer(),
		sink:           m.GetSink(),
		earlierClient:  !m.GetKnowsLoaded(),
		deletions:      m.Deletions,
		acceptLoss:     m.GetAcceptLoss(),
		interval:       time.Duration(m.GetIntervalMs()) * time.Millisecond,
		after:          change.Position{TS: timestamp.TS(m.GetAfterTs()), Key: m.GetAfterKey()},
		slots:          m.GetSlots(),
		forMerge:       len(metadata.ValueFromIncomingContext(stream.Context(), forMergeKey)) > 0,
		shard:          m.GetShard().Decode(),
		remote:         remoteOf(stream.Context()),
	}
	if m.Until != nil {
		r.Until = timestamp.TS(m.GetUntil())
	}
	if m.GetIfNew() != "" {
		if r.ifNew, err = parseIfNew(m.GetIfNew()); err != nil {
			return grpcError(httpapi.BadRequest("%v", err))
		}
	}
	if m.GetKeyOrder() {
		r.Order = cursor.ByKey
	}
	if e := s.ended(stream.Context(), s.read(stream.Context(), r, grpcWire{s.Server, stream, r.Keys})); e != nil {
		return grpcError(e)
	}
	return stream.Send(&pb.FeedBatch{End: true})
}

type grpcWire struct {
	*Server
	stream grpc.ServerStreamingServer[pb.FeedBatch]
	keys   span.Set
}

func (w grpcWire) begin(r *request, history string) error {
	return w.stream.Send(&pb.FeedBatch{From: new(uint64(r.From)), History: history, NewConsumer: r.newConsumer, Snapshot: r.snapshot, LostRanges: r.lostRanges, Warning: r.warning})
}

func (w grpcWire) send(b client.Batch) error {
	limit := largeMessageBytes
	if size(b) > smallMessageBytes && w.readers.count() > manyFeeds {
		limit = smallMessageBytes
	}
	for size(b) > limit {
		m, rest := cutMessage(b, limit)
		if size(rest) == 0 {
			break
		}
		if err := w.stream.Send(m); err != nil {
			return err
		}
		b = rest
	}
	return w.stream.Send(w.message(b))
}

// sendLasting is send for changes that many readers share. gRPC is given those themselves, so their size does not matter.
func (w grpcWire) sendLasting(b client.Batch) error {
	changes := b.Changes
	b.Changes = nil
	return w.stream.SendMsg(pb.LastingBatch{Batch: w.message(b), Changes: changes})
}

func (w grpcWire) message(b client.Batch) *pb.FeedBatch {
	m := &pb.FeedBatch{Rows: b.Rows, History: b.History, Changes: b.Changes, Before: b.Before}
	if b.Skipped.Count > 0 {
		m.Skipped = pb.NewFeedSum(b.Skipped)
	}
	if p := b.Progress; p != nil {
		m.Progress = &pb.FeedProgress{After: p.After, RangesDone: p.RangesDone, Ranges: p.Ranges, Resume: p.Resume, Rows: p.Rows, Fraction: p.Fraction}
	}
	if c := b.Checkpoint; c != nil {
		m.Checkpoint = &pb.FeedCheckpoint{Ts: uint64(c.TS), Sum: pb.NewFeedSum(c.Sum), History: c.History, Partial: c.Partial}
	}
	if h := b.Heartbeat; h != nil {
		m.Heartbeat = &pb.FeedHeartbeat{
			HeldBy:         &pb.FeedHeldBy{Range: h.Range, Store: h.Store, Cause: h.Cause, Txn: uint64(h.Txn)},
			NodeCheckpoint: uint64(w.checkpoint(w.keys)),
		}
	}
	return m
}

// cutMessage takes about limit bytes off the front of b, which holds either
// rows or changes.
func cutMessage(b client.Batch, limit int) (*pb.FeedBatch, client.Batch) {
	rest := b
	for goal := size(b) - limit; size(rest) > goal; {
		if len(rest.Rows) > 0 {
			_, rest.Rows = rest.Rows.Cut()
			continue
		}
		if _, rest.Changes = rest.Changes.Cut(); len(rest.Before) > 0 {
			_, rest.Before = rest.Before.Cut()
		}
	}
	front := func(all, rest change.Block) []byte { return all[:len(all)-len(rest)] }
	return &pb.FeedBatch{Rows: front(b.Rows, rest.Rows), History: b.History, Changes: front(b.Changes, rest.Changes), Before: front(b.Before, rest.Before)}, rest
}

// checkCluster refuses a client that has been reading another cluster. To it,
// this one's feed would look like a valid one with changes missing.
func (s *Server) checkCluster(ctx context.Context) error {
	view, _ := s.cfg.Control.View()
	want := metadata.ValueFromIncomingContext(ctx, pb.FeedClusterKey)
	if len(want) == 0 || want[0] == strconv.FormatUint(view.ClusterID, 10) {
		return nil
	}
	e := httpapi.Unavailable("this node has not joined cluster %s, which the client began with", want[0])
	if view.ClusterID != 0 {
		e.Code = pb.FeedOtherCluster
	}
	if id, err := strconv.ParseUint(want[0], 10, 64); err == nil {
		e.Losses = httpapi.LossesOf(view.Lineage.LostSince(id))
	}
	return e
}

func (s service) Describe(ctx context.Context, req *pb.FeedDescribeRequest) (*pb.FeedNode, error) {
	if err := s.checkCluster(ctx); err != nil {
		return nil, grpcError(err)
	}
	keys, err := req.GetKeys().Set()
	if err != nil || node.CheckKeys(ctx, keys) != nil {
		keys = span.Set{}
	}
	if req.GetAwaitPeers() {
		s.awaitPeers(ctx, req.GetKnownPeers())
	}
	view, _ := s.cfg.Control.View()
	m := &pb.FeedNode{Address: s.node.Addr, Shard: pb.NewFeedPartition(s.cfg.Shard), Checkpoint: uint64(s.checkpoint(keys)), ClusterId: view.ClusterID}
	m.Peers, m.Timeline, m.Zone, m.Joined = s.peersIn(view), view.Timelines.Current(), s.node.Zone, uint64(s.joined())
	return m, nil
}

func (s *Server) peersIn(view *uplink.View) (peers []string) {
	for _, c := range view.Captures {
		if c.GetAddress() != s.node.Addr {
			peers = append(peers, c.GetAddress())
		}
	}
	return peers
}

// awaitPeers returns once the other capture nodes are not the known ones, or the wait is over.
func (s *Server) awaitPeers(ctx context.Context, known []string) {
	ctx, cancel := context.WithTimeout(ctx, pb.FeedPeersWait)
	defer cancel()
	for ctx.Err() == nil {
		view, changed := s.cfg.Control.View()
		if !slices.Equal(s.peersIn(view), known) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s service) Now(ctx context.Context, m *pb.FeedNowRequest) (*pb.FeedNowResponse, error) {
	now, err := s.now(ctx)
	if err != nil {
		return nil, grpcError(err)
	}
	view, _ := s.cfg.Control.View()
	reply := &pb.FeedNowResponse{Ts: uint64(now), Recovered: uint64(view.Lineage.Recovered()), RecoveriesUnknown: new(uint64(view.Lineage.RecoveriesUnknown()))}
	if m.GetTimelines() {
		reply.Timelines = view.Timelines.Starts()
	}
	return reply, nil
}

func (s service) Audit(ctx context.Context, m *pb.FeedAuditRequest) (*pb.FeedSum, error) {
	keys, err := m.GetKeys().Set()
	if err != nil {
		return nil, grpcError(httpapi.BadRequest("%v", err))
	}
	r := request{hasFrom: true, kept: m.GetKept(), shard: m.GetShard().Decode(), remote: remoteOf(ctx), Request: cursor.Request{
		From:      timestamp.TS(m.GetFrom()),
		Until:     timestamp.TS(m.GetUntil()),
		Keys:      keys,
		Partition: m.GetKeys().GetPartition().Decode(),
	}}
	r.acceptLoss, r.forEvidence = m.GetAcceptLoss(), r.kept || r.shard.Of != 0
	sum, err := s.audit(ctx, &r)
	return pb.NewFeedSum(sum), grpcError(discreet(ctx, err))
}

func (s *Server) audit(ctx context.Context, r *request) (change.Sum, error) {
	if err := s.admit(ctx, r); err != nil {
		return change.Sum{}, err
	}
	err := s.askControl(ctx, func(ctx context.Context) error {
		now, err := s.nowAtLeast(ctx, r.Until)
		if err == nil && r.Until > now {
			return httpapi.BadRequest("until (%s) is ahead of the oracle (%s); only the past can be audited", r.Until, now)
		}
		return cmp.Or(err, s.checkFinal(r.Until))
	})
	if err != nil {
		return change.Sum{}, err
	}
	if r.shard.Of != 0 && !r.kept {
		return s.auditShard(ctx, r)
	}
	keys := r.keys()
	keys.Kept = r.kept
	sum, err := backfill.UnlessCutOff(ctx, s.leftBehind(r), func(ctx context.Context) (change.Sum, error) {
		return s.sumFromStores(ctx, r, keys, r.From, r.Until)
	})
	if err == nil {
		err = s.checkLosses(r) // It may have waited for a range that has since been given up.
	}
	return sum, err
}

func (s service) Ack(ctx context.Context, m *pb.FeedAckRequest) (*pb.FeedConsumer, error) {
	c, err := s.ack(ctx, m.GetName(), timestamp.TS(m.GetTs()), timeline.Position{Loaded: timestamp.TS(m.GetLoaded()), Partial: m.GetPartial()}, m.By, m.Deletions)
	return c, grpcError(err)
}

func (s service) ListConsumers(ctx context.Context, _ *pb.FeedListConsumersRequest) (*pb.FeedConsumers, error) {
	all, err := s.consumers(ctx)
	return &pb.FeedConsumers{Consumers: all}, grpcError(err)
}

func (s service) GetConsumer(ctx context.Context, m *pb.FeedConsumerName) (*pb.FeedConsumer, error) {
	c, err := s.consumer(ctx, m.GetName())
	return c, grpcError(err)
}

func (s service) DeleteConsumer(ctx context.Context, m *pb.FeedConsumerName) (*pb.FeedDeleteConsumerResponse, error) {
	return &pb.FeedDeleteConsumerResponse{}, grpcError(s.deleteConsumer(ctx, m.GetName(), m.Deletions))
}

func (s service) ReportSink(ctx context.Context, m *pb.SinkReport) (*pb.SinkReportResponse, error) {
	return &pb.SinkReportResponse{}, grpcError(s.reportSink(ctx, m))
}
