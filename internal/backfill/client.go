// Package backfill reads history straight from the stores, without capture.
//
// It routes a span over the ranges' leaders, many ranges to a call and many
// stores at a time. A store hands back exactly what it did not read, so through
// splits, merges, moves and failures each key is read once and none is skipped.
// The directory is only a hint, and no answer depends on it.
//
// Every call waits until its keys are resolved to the timestamp that it reads
// at, and retries until its context ends. It fails early only with a
// *timestamp.TooOldError or its callback's error.
package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Directory knows the stores and ranges. *uplink.Link is one.
type Directory interface {
	View() (*uplink.View, <-chan struct{})
	Ranges(context.Context, span.Span) ([]*pb.RangeState, error)
}

// Config says how to find and reach the stores.
type Config struct {
	Directory Directory
	Dial      func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error)
	// CallBytes is about the most that one answer holds. Default: 512 KiB.
	CallBytes int
	// PreviousBytes bounds the result of Previous. Zero means no bound.
	PreviousBytes int
	// CallTimeout is how long a silent store is waited for at first. It doubles
	// with each retry. One whose bytes keep coming is given 128 times as long. Default: two seconds.
	CallTimeout time.Duration
}

// A Client is safe for concurrent use.
type Client struct {
	cfg    Config
	routes routes
	conns  *rpc.Pool
	// heard has, by address, when bytes last came. It forgets an address with the pool.
	heard sync.Map
	// largeRows has a token for each answer of Rows that may be a large value, until that has been passed on.
	largeRows chan struct{}
	// sweepCalls has a token for each answer of Sweep that is awaited, or has not been passed on.
	sweepCalls chan struct{}
	// smallCalls has one for each small answer of Scan, likewise.
	smallCalls chan struct{}
	lookups    lookupSlots
}

// Keys selects the keys in both Set and Partition. The zero value is all of them.
type Keys struct {
	Set       span.Set
	Partition change.Partition
	// Kept has Sum and Scan read what the stores still have below the horizon, and not refuse.
	// That is every change only above timeline.Chain.Spare, so it must not be given out as an audit.
	Kept bool
	// IDs has Scan read transactions' ids in place of changes.
	IDs bool
	// Previous has Scan give each change with the value that it has replaced, or as a delete if it has replaced none.
	Previous bool
}

// New returns a Client, which dials stores as it needs them.
func New(cfg Config) *Client {
	if cfg.CallBytes == 0 {
		cfg.CallBytes = 512 << 10
	}
	if cfg.CallTimeout == 0 {
		cfg.CallTimeout = 2 * time.Second
	}
	members := func() []string {
		view, _ := cfg.Directory.View()
		return view.StoreAddresses()
	}
	c := &Client{cfg: cfg, routes: newRoutes(cfg.Directory), largeRows: make(chan struct{}, maxLargeRows), sweepCalls: make(chan struct{}, maxSweepCalls)}
	c.smallCalls = make(chan struct{}, maxSmallCalls)
	c.conns = rpc.NewPool(func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		present := members()
		for known := range c.heard.Range {
			if !slices.Contains(present, known.(string)) {
				c.heard.Delete(known)
			}
		}
		return cfg.Dial(address, append(opts, rpc.WhenAnswering(func() { c.heard.Store(address, time.Now()) }))...)
	}, members)
	return c
}

// Close closes the connections. No call may be in progress.
func (c *Client) Close() { c.conns.Close() }

// ask makes one call to a store. An error is a reason to route again.
func ask[R any](ctx context.Context, c *Client, store uint64, failures int,
	call func(context.Context, pb.HistoryClient, *pb.StreamTarget) (*R, error)) (*R, error) {
	view, _ := c.cfg.Directory.View()
	info := view.Stores[store]
	if !info.Reachable() {
		return nil, fmt.Errorf("store %d has no address", store)
	}
	conn, err := c.conns.Get(info.GetAddress())
	if err != nil {
		return nil, err
	}
	// A call ends for silence, or an answer that is long for the link would be begun again for ever. But
	// calls share a connection, and its bytes may be another's, so a call's length has a far higher limit too.
	const maxDoublings, firstLengthDoublings, maxLengthDoublings = 4, 7, 12
	ctx, cancel := context.WithTimeout(ctx, c.cfg.CallTimeout<<min(failures+firstLengthDoublings, maxLengthDoublings))
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	silence := c.cfg.CallTimeout << min(failures, maxDoublings)
	defer time.AfterFunc(silence, func() {
		for sleep.For(ctx, silence-c.silentFor(info.GetAddress())) {
			if c.silentFor(info.GetAddress()) >= silence {
				fail(errSilent)
			}
		}
	}).Stop()
	resp, err := call(ctx, pb.NewHistoryClient(conn), pb.NewStreamTarget(view.ClusterID, view.Timelines.Current(), store))
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return nil, errSilent
	}
	return resp, err
}

var errSilent = status.Error(codes.DeadlineExceeded, "the store is silent")

func (c *Client) silentFor(address string) time.Duration {
	heard, _ := c.heard.Load(address)
	at, _ := heard.(time.Time)
	return time.Since(at)
}

type idleKey struct{}

// WithIdle returns a context whose reads call idle in place of each wait for a range that has
// no leader or is not resolved, so that the caller can let others work meanwhile. It should
// call wait, and its error ends the read. Rows calls it only for the range whose rows are next, and from another goroutine.
func WithIdle(ctx context.Context, idle func(wait func() error) error) context.Context {
	return context.WithValue(ctx, idleKey{}, idle)
}

type turnKey struct{}

// WithTurns returns a context whose scans and sums also call its idle function once they have worked for a turn.
// They then hold nothing, and go on from where they were.
func WithTurns(ctx context.Context, turn time.Duration) context.Context {
	return context.WithValue(ctx, turnKey{}, turn)
}

// Pause waits before a retry of a read that has no store at work, and tells the idle function of ctx, if it has one.
func Pause(ctx context.Context, retries int) error {
	if idle, ok := ctx.Value(idleKey{}).(func(func() error) error); ok {
		return idle(func() error { return backOff(ctx, retries) })
	}
	return backOff(ctx, retries)
}

// backOff waits before a retry, for longer after more of them in a row.
func backOff(ctx context.Context, retries int) error {
	const first, maxDoublings = 5 * time.Millisecond, 6
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(first << min(retries, maxDoublings)):
		return nil
	}
}
