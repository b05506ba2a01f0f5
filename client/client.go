package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// DefaultAddress is the first capture node of `rangefeed up`.
const DefaultAddress = "127.0.0.1:7500"

const (
	defaultSilence         = time.Second
	readBufferBytes        = 256 << 10
	defaultMaxEarlyChanges = 1 << 24
	// The pause between tries doubles from the first of these to the second.
	minRetryPause = 10 * time.Millisecond
	maxRetryPause = 500 * time.Millisecond
	// maxAddresses bounds the nodes that a client learns of. Beyond it, it
	// forgets those that it learned of first.
	maxAddresses = 256
	// maxOwnConns bounds the streams that have connections of their own, since a node allows a consumer only so many.
	maxOwnConns = 4
	// warnEvery paces the warnings of a call or a Reader that no node serves.
	warnEvery = 10 * time.Second
)

// A Route says which nodes a client may read from.
type Route int

const (
	// RouteAny reads the shards directly where it can reach them all, and else
	// has one node merge them. It prefers the listed nodes, and learns of others
	// as they join.
	RouteAny Route = iota
	// RouteListed dials only the listed nodes, as behind a proxy.
	RouteListed
	// RouteShards is RouteAny, but never has a node merge.
	RouteShards
)

// Config says how to reach the capture nodes. The zero value reaches those of
// `rangefeed up`.
type Config struct {
	// Addresses are capture nodes, as host:port, in order of preference.
	Addresses []string
	Route     Route
	// Zone is the one that this program runs in. Sound capture nodes with that --zone come before all others.
	Zone string
	// Hedge says when a Reader follows a shard on two nodes at once. By default it does while one of them is sometimes late.
	Hedge Hedge
	// Certs is a directory made by `rangefeed cert`. Empty means plaintext.
	Certs string
	// Dial, if set, makes the connections, and Certs is not used.
	Dial func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error)
	// Silence is how long a node may send nothing before the client leaves it.
	// It doubles while that keeps happening. Part of a message counts too, unless Dial is set. Default 1s.
	Silence time.Duration
	// GiveUpAfter ends a call or a Reader with ErrUnavailable when no node has
	// served it for this long. Zero means trying until the context ends.
	GiveUpAfter time.Duration
	// MaxEarlyChanges bounds the changes above the checkpoint that a Reader in
	// KeyOrder remembers, at 16 bytes each. Beyond it, the Reader waits for the
	// checkpoint as in CommitOrder, unless it is an Options.Relay. Default 16 million.
	MaxEarlyChanges int
	// AcceptLoss has the ids of the losses that feeds and audits may overlap. See [DataLostError].
	AcceptLoss []string
	// Cluster is for a server that is part of the cluster, as a capture node is, and returns the id of that.
	// Without it, a Client reads only the cluster that answers first, and not even a restored copy of that.
	Cluster func() uint64
	// Log hears of reconnects, of new consumers and of the nodes' warnings. Nil is silent.
	Log *slog.Logger
}

// A Client talks to a cluster's capture nodes. It is safe for concurrent use.
type Client struct {
	cfg       Config
	plainDial bool     // cfg.Dial is ours.
	traffic   sync.Map // A *traffic for each address.
	loaded    sync.Map // For each consumer that has read a snapshot whole, the Timestamp that says so in its acknowledgements.
	partial   sync.Map // For each that is amid one, the Timestamp of its last partial checkpoint.
	unloaded  sync.Map // For each whose snapshot has passed no checkpoint, the Timestamp at which that began.
	acked     sync.Map // For each, the Timestamp of the last Ack since its last Read.
	ackers    sync.Map // The consumer's name for each *acker of an open Reader.
	ownConns  *semaphore.Weighted
	// cluster is the id of the first that answered. No other is read after that.
	cluster atomic.Uint64

	// The watch for new nodes begins when the first node has answered.
	startWatch, stopWatch func()
	open                  context.Context // Ends with Close.
	redials               sync.WaitGroup  // Added to under mu, while conns is not nil.

	mu       sync.Mutex
	conns    map[string]*grpc.ClientConn // Nil once closed.
	learned  []string                    // Addresses beyond cfg.Addresses.
	failedAt map[string]time.Time
}

// New returns a client. It connects when it is first used.
func New(cfg Config) (*Client, error) {
	if len(cfg.Addresses) == 0 {
		cfg.Addresses = []string{DefaultAddress}
	}
	cfg.Silence = cmp.Or(cfg.Silence, defaultSilence)
	plainDial := cfg.Dial == nil
	if plainDial {
		dir, err := certs.Open(cfg.Certs)
		if err != nil {
			return nil, err
		}
		cfg.Dial = func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
			return rpc.Dial(address, dir, opts...)
		}
	}
	cfg.MaxEarlyChanges = cmp.Or(cfg.MaxEarlyChanges, defaultMaxEarlyChanges)
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	c := &Client{cfg: cfg, plainDial: plainDial, ownConns: semaphore.NewWeighted(maxOwnConns), conns: map[string]*grpc.ClientConn{}, failedAt: map[string]time.Time{}}
	watching, stop := context.WithCancel(context.Background())
	c.open = watching
	var once sync.Once
	var watch sync.WaitGroup
	c.startWatch = func() { once.Do(func() { watch.Go(func() { c.watchPeers(watching) }) }) }
	c.stopWatch = func() {
		stop()
		once.Do(func() {})
		watch.Wait()
	}
	for _, address := range cfg.Addresses {
		if _, err := c.conn(address); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

// Close ends the client's connections, and with them its Readers.
func (c *Client) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closePatience)
	defer cancel()
	c.flushAcks(ctx, "")
	c.stopWatch()
	defer c.redials.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	for _, conn := range c.conns {
		err = errors.Join(err, conn.Close())
	}
	c.conns = nil
	return err
}

func (c *Client) conn(address string) (*grpc.ClientConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil {
		return nil, ErrClosed
	}
	if conn := c.conns[address]; conn != nil {
		return conn, nil
	}
	conn, err := c.dialToShare(address)
	if err == nil {
		c.conns[address] = conn
	}
	return conn, err
}

// dialToShare notes when bytes come, unless that could replace a dialer of the caller's.
func (c *Client) dialToShare(address string) (*grpc.ClientConn, error) {
	if !c.plainDial {
		return c.dial(address)
	}
	t := c.trafficOf(address)
	heard := func() { t.heard.Store(new(time.Now())) }
	var made atomic.Bool
	return c.dial(address, rpc.WhenDialledOrHeard(func() {
		if heard(); made.Swap(true) { // It had broken, and may now lead to another node.
			t.advertised.Store(nil)
		}
	}, heard))
}

// traffic is what passes over the shared connection to one address.
type traffic struct {
	heard   atomic.Pointer[time.Time] // When bytes last came.
	streams atomic.Int64
	// advertised is the own address of the node that last described itself over it, unless it has broken since.
	advertised atomic.Pointer[string]
	redialling atomic.Bool
	shard      atomic.Pointer[Partition] // Of the node that last described itself.
}

func (c *Client) trafficOf(address string) *traffic {
	t, _ := c.traffic.LoadOrStore(address, &traffic{})
	return t.(*traffic)
}

func (t *traffic) heardWithin(d time.Duration) bool {
	at := t.heard.Load()
	return at != nil && time.Since(*at) < d
}

// feedWindowBytes is the most that a stream gets in one round trip, and what it holds for a reader that has stalled.
// It carries 100 MB/s across 80 ms. A node that reads for many others brings its own Dial, and keeps a smaller window.
const feedWindowBytes = 8 << 20

func (c *Client) dial(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
	if c.plainDial {
		opts = append(opts, grpc.WithStaticStreamWindowSize(feedWindowBytes))
	}
	conn, err := c.cfg.Dial(address, append(opts, grpc.WithReadBufferSize(readBufferBytes))...)
	if err != nil {
		return nil, fmt.Errorf("capture address %q: %w", address, err)
	}
	return conn, nil
}

// adopt has later calls to an address use conn, and closes the connection that they had. The Readers on that one reconnect.
func (c *Client) adopt(address string, conn *grpc.ClientConn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := c.conns[address]; old != nil {
		c.conns[address], conn = conn, old
	}
	_ = conn.Close()
}

// redial looks for another node at a listed address that has fallen silent, since a proxy or a name may lead to several.
// The connection to a paused node would otherwise be kept until its pings time out. It does not wait.
func (c *Client) redial(address string) {
	t := c.trafficOf(address)
	silent := *cmp.Or(t.advertised.Load(), new(string))
	mayBeProxy := silent != address || c.cfg.Route == RouteListed
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil || !mayBeProxy || !slices.Contains(c.cfg.Addresses, address) || t.heardWithin(c.cfg.Silence/2) || t.redialling.Swap(true) {
		return
	}
	c.redials.Go(func() {
		defer t.redialling.Store(false)
		c.adoptAnother(c.open, address, nil, c.cfg.Silence, func(n captureNode) bool {
			return n.advertised != *cmp.Or(t.advertised.Load(), &silent) // A node that was only slow may have answered by now.
		})
	})
}

// adoptAnother dials an address again, and keeps the new connection if it leads to a better node.
func (c *Client) adoptAnother(ctx context.Context, address string, keys *pb.FeedKeys, limit time.Duration, better func(captureNode) bool) (found bool) {
	conn, err := c.dialToShare(address)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	node, err := c.describeOver(ctx, conn, address, keys)
	if err != nil || !better(node) {
		_ = conn.Close()
		return false
	}
	c.trafficOf(address).advertised.Store(&node.advertised)
	c.adopt(address, conn)
	return true
}

// meet binds the client to the cluster of the first node that describes itself, and refuses those of any other.
// It must come before a node's peers are learned, since their addresses may go to another cluster.
func (c *Client) meet(address string, node *pb.FeedNode) error {
	if c.cluster.CompareAndSwap(0, node.GetClusterId()); c.clusterID() != node.GetClusterId() {
		return &nodeError{address, errOtherCluster}
	}
	return nil
}

// clusterID returns the id of the cluster that the client reads, or 0 if it has yet to meet one.
func (c *Client) clusterID() uint64 {
	if c.cfg.Cluster != nil {
		return c.cfg.Cluster()
	}
	return c.cluster.Load()
}

// forCluster marks a call so that a node of another cluster refuses it.
func (c *Client) forCluster(ctx context.Context) context.Context {
	if id := c.clusterID(); id != 0 {
		return metadata.AppendToOutgoingContext(ctx, pb.FeedClusterKey, strconv.FormatUint(id, 10))
	}
	return ctx
}

// addresses returns the nodes known, best first: those that have not failed
// lately in the order listed, and then those that failed longest ago.
func (c *Client) addresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	for address, at := range c.failedAt {
		if time.Since(at) > suspectFor {
			delete(c.failedAt, address)
		}
	}
	all := slices.Concat(c.cfg.Addresses, c.learned)
	slices.SortStableFunc(all, func(a, b string) int { return c.failedAt[a].Compare(c.failedAt[b]) })
	return all
}

// learn remembers other nodes' addresses, shuffled so that clients spread out.
func (c *Client) learn(peers []string) {
	if c.cfg.Route == RouteListed {
		return
	}
	c.startWatch()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range rand.Perm(len(peers)) {
		if !slices.Contains(c.cfg.Addresses, peers[i]) && !slices.Contains(c.learned, peers[i]) {
			c.learned = append(c.learned, peers[i])
		}
	}
	for ; len(c.learned) > maxAddresses; c.learned = c.learned[1:] {
		if conn := c.conns[c.learned[0]]; conn != nil {
			_ = conn.Close() // A Reader on it reconnects.
			delete(c.conns, c.learned[0])
			c.traffic.Delete(c.learned[0])
		}
	}
}

func (c *Client) suspect(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.failedAt[address].IsZero()
}

// noteFailure has later calls prefer other nodes.
func (c *Client) noteFailure(node *nodeError) {
	c.mu.Lock()
	c.failedAt[node.address] = time.Now()
	c.mu.Unlock()
	if errors.Is(node.err, errSilent) {
		c.redial(node.address)
	}
}

// A retrier paces the tries of one call or Reader.
type retrier struct {
	client  *Client
	failing time.Time // Since when; zero while all is well.
	last    error     // The latest failure.
	warned  time.Time
	pause   time.Duration
}

func (r *retrier) succeeded() { r.failing, r.pause = time.Time{}, 0 }

// failed waits before the next try, or returns the error that ends the tries.
func (r *retrier) failed(ctx context.Context, err error) error {
	node, retry := errors.AsType[*nodeError](err)
	switch {
	case ctx.Err() != nil && retry && !r.failing.IsZero():
		// This try was only cut short. The one before it says what is wrong.
		return fmt.Errorf("%w, after %s", causeOf(ctx), r.last.Error())
	case ctx.Err() != nil:
		return causeOf(ctx)
	case !retry:
		return err
	}
	c, now := r.client, time.Now()
	r.last = err
	c.noteFailure(node)
	if r.failing.IsZero() {
		r.failing, r.warned = now, now
		c.cfg.Log.Warn("capture node failed; trying again", "node", node.address, "error", node.err)
	} else if now.Sub(r.warned) >= warnEvery {
		r.warned = now
		c.cfg.Log.Warn("no capture node serves; still trying", "for", now.Sub(r.failing).Round(time.Second), "nodes", c.addresses(), "error", err)
	}
	if limit := c.cfg.GiveUpAfter; limit > 0 && now.Sub(r.failing) >= limit {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	if !sleep.For(ctx, r.pause/2+rand.N(r.pause/2+1)) {
		return fmt.Errorf("%w, after %s", causeOf(ctx), err.Error())
	}
	r.pause = min(max(2*r.pause, minRetryPause), maxRetryPause)
	return nil
}
