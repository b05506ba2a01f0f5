package serve

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Control is what the front asks of control. *uplink.Link is one.
type Control interface {
	backfill.Directory
	Timestamp(context.Context) (timestamp.TS, error)
	Checked(context.Context, timestamp.TS) (timestamp.TS, error)
	Horizon(context.Context) (timestamp.TS, error)
	Horizons(context.Context) (horizons.Map, error)
	AckBy(ctx context.Context, name string, ts, loaded timestamp.TS, by *pb.SinkRun, deletions *uint64) (*pb.Hold, error)
	StartConsumer(ctx context.Context, name string, ts timestamp.TS, claim *pb.Claim, deletions *uint64) (*pb.Hold, error)
	Consumer(ctx context.Context, name string) (*pb.Hold, error)
	Consumers(context.Context) ([]*pb.Hold, error)
	DeleteConsumer(ctx context.Context, name string, deletions *uint64) error
	ReportToGroup(context.Context, *pb.ReportToGroupRequest) (*pb.GroupAssignment, error)
	ReportSink(context.Context, *pb.SinkReport) error
	SinkOrders(context.Context, *pb.SinkOrdersRequest) (*pb.SinkOrdersResponse, error)
	SinkReceipts(context.Context, *pb.SinkReceiptsRequest) (*pb.SinkReceiptsResponse, error)
	AttendSink(context.Context, *pb.AttendSinkRequest) (*pb.AttendSinkResponse, error)
	ManageSinks(context.Context, *pb.ManageSinksRequest) (*pb.ManageSinksResponse, error)
	SaveSinkRecords(context.Context, *pb.SaveSinkRecordsRequest) (*pb.CarriedSinkRecords, error)
	SinkLengths(context.Context) (*pb.SinkLengths, error)
}

// History is what the front asks of the stores. *backfill.Client is one.
type History interface {
	Rows(ctx context.Context, keys backfill.Keys, at timestamp.TS, emit func(change.Block) error) error
	Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error
	Previous(ctx context.Context, changes []change.Record) ([][]byte, error)
	Sweep(ctx context.Context, keys backfill.Keys, at, until timestamp.TS, emit func(backfill.Swath) error) error
	Originals(ctx context.Context, changes []change.Record, at timestamp.TS) ([][]byte, error)
	Sum(ctx context.Context, keys backfill.Keys, from, until timestamp.TS) (change.Sum, error)
}

// KeptValues reads the previous values that the node has kept. *previous.Reader is one.
type KeptValues interface {
	Take(ctx context.Context, changes []change.Record) [][]byte
	Close()
}

// Config connects the front to the rest of a capture node.
type Config struct {
	Control Control
	Cursors cursor.Opener
	// Shard is the keys that Cursors yields.
	Shard change.Partition
	// Checkpoint returns the node's checkpoint of some keys.
	Checkpoint func(span.Set) timestamp.TS
	// Joined, if set, returns the join's checkpoint, or 0.
	Joined func() timestamp.TS
	// Started is closed once Cursors and Checkpoint may be used.
	Started <-chan struct{}
	// Timeline returns the one whose changes Cursors now yields. It follows the
	// current one of Control's view.
	Timeline func() uint64
	// Unanswered names a range of some keys that has not advanced the node's
	// checkpoint during that timeline. It returns nil if all of them have.
	Unanswered func(span.Set) *cursor.Blocker
	// WithoutQuorum, if set, names the range of some keys that is furthest behind, if it has no quorum.
	WithoutQuorum func(span.Set) *cursor.Blocker
	// OpenPrevious, if set, opens the previous values of the changes that Cursors
	// yields. They are looked up and kept for as long as some reader follows.
	OpenPrevious func(follow bool) KeptValues
	// History defaults to a client of the stores that reads in small pieces.
	History History
	Limits
}

// Limits bound what readers can take from a node. Zero means the default.
type Limits struct {
	// MaxFeeds may be open at once, and MaxMergedFeeds of them may span shards,
	// which takes more memory. Beyond either, a request is told to try again.
	// One consumer's certificate may take half. Defaults: 2,048 and 256.
	MaxFeeds, MaxMergedFeeds int
	// MaxScans snapshots read from the stores at once, and one caller's
	// snapshots, audits and lookups of previous values number at most
	// MaxScansPerCaller. The others wait their turn. Defaults: 32 and 8.
	MaxScans, MaxScansPerCaller int
	// WideBatchBytes is the most changes that one of a few feeds gathers for a lookup of previous values, and at least 512 KiB.
	// A lookup calls nearly every store, so a large cluster needs large ones.
	WideBatchBytes int
	// ScanTurn is how long a snapshot reads before it queues again. A fifth of
	// it spent waiting for the reader also ends the turn. Default: 5s.
	ScanTurn time.Duration
	// RecountPatience is how long the check of a position goes on after it was last
	// asked for, and how long it may keep a slot for scans at a stretch. Default: 10m.
	RecountPatience time.Duration
	// ControlTimeout is how long a request waits for control before it is told
	// to try again. It outlasts a failover of the oracle. Default: 4s.
	ControlTimeout time.Duration
	// Heartbeat is how long a feed goes without a checkpoint or a heartbeat.
	// Default: 1s.
	Heartbeat time.Duration
}

const (
	// rowBytes is about the most that a snapshot reads from a range at a time.
	rowBytes = 128 << 10
	// previousBytes bounds the previous values that a feed holds at a time, unless its batch is wide.
	previousBytes = 1 << 20
	// maxListings bounds the lists of consumers that are fetched at once. Each is of all
	// consumers, up to a megabyte here and on control, however few its caller may see.
	maxListings = 4
	// maxIDReads bounds the calls of ReadIDs at once. A backup's log makes one at a time.
	maxIDReads = 16
	// maxAbridgedScans bounds the positions that are checked by a scan at once. Each holds up to 2 MiB.
	// A made-up position can make one as long as it likes, so no caller may have them all.
	maxAbridgedScans, maxAbridgedScansPerCaller = 4, 1
	// What a merged feed may hold for each shard, and remember in key order.
	mergeWindowBytes  = 256 << 10
	mergeEarlyChanges = 1 << 14
)

// A Server answers for one node.
type Server struct {
	cfg      Config
	node     *node.Node
	stores   *backfill.Client
	shards   *client.Client
	peers    *rpc.Pool
	scans    *scanSlots
	recounts *recounts
	lease    *lease
	listings *semaphore.Weighted
	idReads  *semaphore.Weighted
	readers  *readers
	metrics  metrics

	wideGathers   *semaphore.Weighted
	lookaheads    *semaphore.Weighted
	parcelRoom    *semaphore.Weighted
	abridgedScans *scanSlots
}

// New registers the feed's HTTP routes and gRPC service on n.
func New(n *node.Node, cfg Config) (*Server, error) {
	cfg.Shard.Of = max(cfg.Shard.Of, 1)
	cfg.MaxFeeds, cfg.MaxMergedFeeds = cmp.Or(cfg.MaxFeeds, 2048), cmp.Or(cfg.MaxMergedFeeds, 256)
	cfg.MaxScans, cfg.MaxScansPerCaller = cmp.Or(cfg.MaxScans, 32), cmp.Or(cfg.MaxScansPerCaller, 8)
	cfg.ScanTurn = cmp.Or(cfg.ScanTurn, 5*time.Second)
	cfg.RecountPatience = cmp.Or(cfg.RecountPatience, 10*time.Minute)
	cfg.ControlTimeout = cmp.Or(cfg.ControlTimeout, 4*time.Second)
	cfg.Heartbeat = cmp.Or(cfg.Heartbeat, time.Second)
	shards, err := client.New(client.Config{
		Addresses:       []string{n.Addr},
		Route:           client.RouteShards,
		Zone:            n.Zone,
		MaxEarlyChanges: mergeEarlyChanges,
		Cluster: func() uint64 { // It changes if the node follows a restore.
			view, _ := cfg.Control.View()
			return view.ClusterID
		},
		Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
			return n.Dial(address, append(opts, grpc.WithInitialWindowSize(mergeWindowBytes))...)
		},
	})
	if err != nil {
		return nil, err
	}
	s := &Server{
		cfg:      cfg,
		node:     n,
		shards:   shards,
		stores:   backfill.New(backfill.Config{Directory: cfg.Control, Dial: n.Dial, CallBytes: rowBytes, PreviousBytes: previousBytes}),
		scans:    newScanSlots(cfg.MaxScansPerCaller, cfg.MaxScans, 0),
		recounts: newRecounts(cfg.RecountPatience),
		lease:    newLease(cfg.Control, cfg.ControlTimeout),
		listings: semaphore.NewWeighted(maxListings),
		idReads:  semaphore.NewWeighted(maxIDReads),
		readers:  &readers{limits: cfg.Limits, open: map[*feed]struct{}{}},

		wideGathers:   semaphore.NewWeighted(maxWideGathers),
		lookaheads:    semaphore.NewWeighted(maxLookaheads),
		parcelRoom:    semaphore.NewWeighted(maxParcelBytes),
		abridgedScans: newScanSlots(maxAbridgedScansPerCaller, maxAbridgedScans, cfg.RecountPatience),
	}
	s.peers = rpc.NewPool(n.Dial, func() []string {
		view, _ := cfg.Control.View()
		return s.peersIn(view)
	})
	if cfg.History == nil {
		s.cfg.History = s.stores
	}
	s.metrics = newMetrics(n.Metrics, s.readers)
	s.registerHTTP()
	pb.RegisterFeedServer(n.GRPC, service{Server: s})
	return s, nil
}

// Close releases the connections to other nodes, after the node has stopped serving.
func (s *Server) Close() {
	s.recounts.close()
	s.lease.close()
	s.stores.Close()
	s.peers.Close()
	_ = s.shards.Close() // Nothing is in flight on them.
}

// checkpoint is the highest that the node may hand out, and 0 until it has started.
func (s *Server) checkpoint(keys span.Set) timestamp.TS {
	return s.capped(func() timestamp.TS { return s.cfg.Checkpoint(keys) })
}

// joined is how far the join may take a feed that need not wait for the stores, or 0.
func (s *Server) joined() timestamp.TS {
	if s.cfg.Joined == nil {
		return 0
	}
	return s.capped(s.cfg.Joined)
}

func (s *Server) capped(checkpoint func() timestamp.TS) timestamp.TS {
	select {
	case <-s.cfg.Started:
		view, _ := s.cfg.Control.View()
		return min(checkpoint(), view.Timelines.Ceiling())
	default:
		return 0
	}
}

// askControl gives ask the time that control is allowed, and turns its errors
// into the API's.
func (s *Server) askControl(ctx context.Context, ask func(context.Context) error) error {
	if err := s.checkCluster(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.cfg.ControlTimeout)
	defer cancel()
	err := ask(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return errControlUnreachable
	}
	return refusal(err)
}
