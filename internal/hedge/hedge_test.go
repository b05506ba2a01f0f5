package hedge_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/hedge"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const delay, timeout = 40 * time.Millisecond, 1010 * time.Millisecond

// A node answers a request for count timestamps with the last of them.
type node func(ctx context.Context, count int) (timestamp.TS, error)

func down(context.Context, int) (timestamp.TS, error) { return 0, errors.New("down") }

func silent(ctx context.Context, _ int) (timestamp.TS, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func answering(last timestamp.TS) node {
	return func(context.Context, int) (timestamp.TS, error) { return last, nil }
}

// then answers once as n does, and from then on as later does.
func (n node) then(later node) node {
	return func(ctx context.Context, count int) (timestamp.TS, error) {
		defer func() { n = later }()
		return n(ctx, count)
	}
}

type stream func(count int) (timestamp.TS, error)

func (stream) Send(int) error                         { return nil }
func (s stream) Recv(count int) (timestamp.TS, error) { return s(count) }

func start(t *testing.T, onFailure bool, nodes ...node) *hedge.Client {
	c := hedge.New(hedge.Config{
		Lanes: len(nodes), MaxQueued: 8, Delay: delay, Timeout: timeout, HedgeOnFailure: onFailure,
		Open: func(ctx context.Context, lane int) (hedge.Stream, error) {
			return stream(func(count int) (timestamp.TS, error) { return nodes[lane](ctx, count) }), nil
		},
	})
	go c.Run(t.Context())
	return c
}

func firstThenAll(lane int, hedging bool) bool { return hedging || lane == 0 }

func TestWhenAndFromWhereAGrantComes(t *testing.T) {
	for name, tc := range map[string]struct {
		nodes     []node
		onFailure bool
		floor     timestamp.TS
		lane      int
		after     time.Duration
	}{
		"the oracle answers":       {nodes: []node{answering(100), answering(200)}},
		"it is silent":             {nodes: []node{silent, answering(100)}, onFailure: true, lane: 1, after: delay},
		"it is down":               {nodes: []node{down, answering(100)}, lane: 1, after: delay},
		"a failure hedges at once": {nodes: []node{down, answering(100)}, onFailure: true, lane: 1},
		"but only the first":       {nodes: []node{node(down).then(answering(100)), down}, onFailure: true, after: delay},
		"a grant at the floor":     {nodes: []node{answering(52), answering(100)}, floor: 50, lane: 1, after: delay},
		"too few timestamps":       {nodes: []node{answering(1), answering(100)}, lane: 1, after: delay},
		"a silent stream":          {nodes: []node{node(silent).then(answering(100))}, after: timeout.Truncate(delay) + delay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				got, err := start(t, tc.onFailure, tc.nodes...).Take(t.Context(), hedge.Request{Count: 3, Floor: tc.floor, Use: firstThenAll})
				if want := (hedge.Grant{First: 98, Lane: tc.lane}); err != nil || got != want || time.Since(began) != tc.after {
					t.Errorf("got %v and %v after %s, want %v after %s", got, err, time.Since(began), want, tc.after)
				}
			})
		})
	}
}

func TestCallersShareMessagesButNoTimestamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, each = 100, hedge.MaxCount / 3 // More than fit the queue, or one message.
		var clock, messages atomic.Uint64
		c := start(t, false, func(_ context.Context, count int) (timestamp.TS, error) {
			if messages.Add(1); count > hedge.MaxCount {
				t.Errorf("one message asks for %d timestamps", count)
			}
			defer time.Sleep(time.Millisecond)
			return timestamp.TS(clock.Add(uint64(count))), nil
		})
		var seen sync.Map
		var wg sync.WaitGroup
		for range callers {
			wg.Go(func() {
				before := timestamp.TS(clock.Load())
				g, err := c.Take(t.Context(), hedge.Request{Count: each, Use: firstThenAll})
				if _, twice := seen.LoadOrStore(g.First, true); err != nil || twice || g.First <= before || g.First%each != 1 {
					t.Errorf("got %d (twice: %t) after %d: %v", g.First, twice, before, err)
				}
			})
		}
		if wg.Wait(); clock.Load() != callers*each || messages.Load() >= callers {
			t.Errorf("%d messages took %d timestamps", messages.Load(), clock.Load())
		}
	})
}

func TestARequestThatWasGivenUpIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, false, node(silent).then(func(context.Context, int) (timestamp.TS, error) {
			t.Error("the second request was sent")
			return 1, nil
		}))
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), delay)
			if _, err := c.Take(ctx, hedge.Request{Count: 1, Use: firstThenAll}); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("got %v", err)
			}
			cancel()
		}
		time.Sleep(2 * timeout)
	})
}
