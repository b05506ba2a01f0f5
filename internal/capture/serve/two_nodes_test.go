package serve_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// twoOfEachShard returns the first node of each shard, and then the second.
func (w *world) twoOfEachShard(shards uint32) (fronts []*front) {
	for i := range 2 * shards {
		fronts = append(fronts, w.start(change.Partition{Index: i % shards, Of: shards}))
	}
	return fronts
}

func eachCountOfShards(t *testing.T, test func(*testing.T, *world, []*front, client.Options)) {
	for _, shards := range []uint32{1, 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			eachOrder(t, func(t *testing.T, w *world, o client.Options) {
				o.From = new(w.tick())
				test(t, w, w.twoOfEachShard(shards), o)
			})
		})
	}
}

// The reader would wait for the silent node for longer than the test does, so only a second stream can bring the changes.
func TestAReaderGoesOnBesideASilentNodeBeforeItHasGivenThatUp(t *testing.T) {
	eachCountOfShards(t, func(t *testing.T, w *world, fronts []*front, o client.Options) {
		o.Consumer = "billing"
		cfg, proxies := client.Config{Route: client.RouteListed, Silence: time.Hour}, map[string]*proxy{}
		for _, f := range fronts {
			p := startProxy(t, f.addr, 0)
			cfg.Addresses, proxies[p.addr] = append(cfg.Addresses, p.addr), p
		}
		p := w.tap(w.dial(cfg), o)
		w.traffic(100)
		p.catchUp()
		silent := p.r.Nodes()[0]
		proxies[silent].silent.Store(true)
		for slices.Contains(p.r.Nodes(), silent) {
			w.traffic(100)
			p.catchUp()
		}
	})
}

// The stores are seconds behind what both nodes have joined, as they are in a large cluster.
func TestAReaderGoesOnBesideASilentNodeWhileTheJoinIsFarAhead(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	frontier := w.tick()
	joining := func(c *serve.Config) {
		c.Checkpoint, c.Joined = func(span.Set) timestamp.TS { return frontier }, w.tick
	}
	first, second := startProxy(t, w.start(unsharded, joining).addr, 0), startProxy(t, w.start(unsharded, joining).addr, 0)
	p := w.tap(w.dial(client.Config{Addresses: []string{first.addr, second.addr}, Route: client.RouteListed, Silence: time.Hour}), client.Options{})
	p.catchUp()
	map[string]*proxy{first.addr: first, second.addr: second}[p.r.Nodes()[0]].silent.Store(true)
	for range 3 {
		w.traffic(100)
		p.catchUp()
	}
}

// stallInTurn has the first and the second nodes hear nothing in turn, until the test ends.
func stallInTurn(t *testing.T, w *world, fronts []*front) {
	ctx, stop := context.WithCancel(t.Context())
	var stalling sync.WaitGroup
	stalling.Go(func() {
		for turn := 0; ctx.Err() == nil; turn++ {
			for i, f := range fronts {
				if f.cutAt.Store(0); 2*i/len(fronts) == turn%2 {
					f.cutAt.Store(uint64(w.tick()))
				}
			}
			sleep.For(ctx, 150*time.Millisecond)
		}
	})
	t.Cleanup(func() { stop(); stalling.Wait() })
}

func TestAFeedAndItsHistoriesAreExactWhileTwoNodesOvertakeEachOther(t *testing.T) {
	eachCountOfShards(t, func(t *testing.T, w *world, fronts []*front, o client.Options) {
		o.Before = true
		p := w.tap(w.dial(client.Config{Hedge: client.HedgeAlways}, fronts...), o)
		stallInTurn(t, w, fronts)
		for changes, from := 0, ""; changes < 8; {
			w.traffic(3)
			p.catchUp()
			at := must(timeline.Parse(strings.Split(p.r.History(), "~")[0]))
			if want := must(w.Sum(t.Context(), backfill.Keys{}, at.Older.From, at.TS)); at.TS != p.r.Checkpoint() || at.Older.Sum != want {
				t.Fatalf("checkpoint %s has the evidence %+v, want %+v", p.r.Checkpoint(), at, want)
			}
			if node := p.r.Nodes()[0]; node != from {
				changes, from = changes+1, node
			}
		}
	})
}

func TestAFeedThatANodeMergesIsExactWhileTheShardsNodesOvertakeEachOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	fronts, from := w.twoOfEachShard(2), w.tick()
	feed := fronts[0].feed("from=%s", from)
	stallInTurn(t, w, fronts)
	readsBoth := func() bool { return len(fronts[1].server.Readers(9)) > 0 && len(fronts[3].server.Readers(9)) > 0 }
	var got []timestamp.TS
	for rounds, ctx := 0, testContext(t); rounds < 20; {
		if readsBoth() {
			rounds++
		}
		w.traffic(3)
		now := w.tick()
		for e := feed.next(); e.Type != "checkpoint" || e.TS < now; e = feed.next() {
			if e.Type == "" || ctx.Err() != nil {
				t.Fatalf("the feed has closed, or has read both nodes in only %d rounds", rounds)
			}
			if e.Type == "change" {
				got = append(got, e.TS)
			}
		}
	}
	want := w.changes(backfill.Keys{}, from, timestamp.Max)
	if !slices.EqualFunc(got, want, func(ts timestamp.TS, r change.Record) bool { return ts == r.TS() }) {
		t.Errorf("got %d changes, want %d", len(got), len(want))
	}
}

func TestAReaderOpensNoSecondStreamWhileTheCheckpointIsStuckEverywhere(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.stuckAt = w.tick()
	fronts := w.twoOfEachShard(1)
	r := w.read(w.dial(client.Config{Silence: time.Hour}, fronts...), client.Options{From: new(w.stuckAt - 1)})
	for range 8 {
		must(r.Next(testContext(t)))
	}
	if opened := []int64{fronts[0].cursors.Load(), fronts[1].cursors.Load()}; slices.Min(opened) > 0 {
		t.Errorf("the nodes have opened %v cursors", opened)
	}
}
