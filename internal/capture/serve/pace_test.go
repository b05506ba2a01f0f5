package serve_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

// A busy machine can only lower the number of checkpoints in a given time.
func TestAFeedGetsNoMoreCheckpointsThanItsPaceAllows(t *testing.T) {
	t.Parallel()
	for query, least := range map[string]time.Duration{
		"interval=50ms": 50 * time.Millisecond, "consumer=c&if_new=now": 100 * time.Millisecond, "prefix=quiet/": 40 * time.Millisecond,
	} {
		for _, shards := range []uint32{1, 2} {
			t.Run(fmt.Sprint(query, shards), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				var f *front
				for i := range shards {
					f = w.start(change.Partition{Index: i, Of: shards})
				}
				began, feed := time.Now(), f.feed("%s", query)
				const checkpoints = 6
				for range checkpoints {
					w.traffic(3)
					changes, e := 0, feed.next()
					for ; e.Type != "checkpoint" && e.Type != ""; e = feed.next() {
						if e.Type == "change" {
							changes++
						}
					}
					if e.Type == "" || e.Count != changes {
						t.Fatalf("%+v followed %d changes", e, changes)
					}
				}
				if took := time.Since(began); took < (checkpoints-1)*least {
					t.Errorf("%d checkpoints came in %s", checkpoints, took)
				}
			})
		}
	}
}

func TestABadIntervalOrResumePointIsRefused(t *testing.T) {
	t.Parallel()
	f := newWorld(t).start(unsharded)
	for query, after := range map[string]string{"interval=200": "", "interval=2s": "", "interval=-1s": "", "from=1": "7", "": "7 YQ==", "from=1&order=key": "7 YQ=="} {
		req := must(http.NewRequestWithContext(testContext(t), http.MethodGet, "http://"+f.addr+"/v1/feed?"+query, nil))
		req.Header.Set("Rangefeed-After", after)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		if resp.Body.Close(); resp.StatusCode != http.StatusBadRequest {
			t.Errorf("%q after %q got %s", query, after, resp.Status)
		}
	}
}

func TestATransactionIsPassedThoughNoConnectionLastsForAllOfIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var changes []change.Change
	for i := range 2000 {
		changes = append(changes, put(fmt.Sprint("k", i), strings.Repeat("v", 500)))
	}
	w.traffic(5)
	w.commit(changes...)
	c := w.dial(client.Config{Route: client.RouteListed, Addresses: []string{startProxy(t, w.start(unsharded).addr, 200<<10).addr}})
	w.tap(c, client.Options{From: new(client.Timestamp(0)), Before: true}).catchUp()
}

func TestASlowCallerGetsTheCheckpointsThatHaveArrivedAsOneAndCanResumeAmongThem(t *testing.T) {
	t.Parallel()
	eachOrder(t, func(t *testing.T, w *world, o client.Options) {
		w.maxBatch = 4
		for range 300 {
			w.commit(put("k", "v")) // So each batch ends with a checkpoint.
		}
		c := w.dial(client.Config{}, w.start(unsharded))
		p := w.tap(c, o)
		var covered uint64
		for {
			b := must(p.r.Next(testContext(t)))
			for r := range client.Block(bytes.Clone(b.Changes)).Records() {
				p.got = append(p.got, r)
			}
			if b.Checkpoint != nil {
				if covered += b.Checkpoint.Count; covered != uint64(len(p.got)) {
					t.Fatalf("the checkpoints cover %d of %d changes", covered, len(p.got))
				}
				time.Sleep(100 * time.Millisecond)
			} else if len(b.Changes) > 0 {
				break
			}
			if len(p.got) == 300 {
				t.Fatal("no checkpoint was merged")
			}
		}
		o.From, o.History = new(p.r.Checkpoint()), p.r.History()
		p.r = w.read(c, o)
		for len(p.got) < 300 {
			p.readOne()
		}
		for i, r := range p.got {
			if !bytes.Equal(r, w.history[i]) {
				t.Fatalf("change %d is %s", i, r.TS())
			}
		}
	})
}

func TestAcknowledgementsWaitForNothingAndTheLastIsSentOnClosing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.maxBatch = 4
	w.traffic(100)
	ctx, c := testContext(t), w.dial(client.Config{}, w.start(unsharded))
	r := w.read(c, client.Options{From: new(client.Timestamp(0)), Consumer: "c"})
	next := func() {
		for b := (client.Batch{}); b.Checkpoint == nil || b.Checkpoint.Count == 0; b = must(r.Next(ctx)) {
			w.traffic(1)
		}
	}
	next()
	if err := r.Ack(ctx); err != nil || must(c.Consumer(ctx, "c")).TS != r.Checkpoint() {
		t.Fatalf("the first acknowledgement has not been recorded: %v", err)
	}
	next()
	w.locked(func() { w.controlDown = true })
	done := r.Checkpoint()
	if err := r.Ack(ctx); err != nil {
		t.Fatal(err)
	}
	w.locked(func() { w.controlDown = false })
	next() // This one is not acknowledged.
	r.Close()
	if got := must(c.Consumer(ctx, "c")).TS; got != done {
		t.Errorf("the consumer is at %s, want %s", got, done)
	}
}

// overlappingLookups counts the lookups that begin while another is under way. Until there has been one, it answers slowly.
type overlappingLookups struct {
	*front
	underWay, overlaps atomic.Int64
}

func (o *overlappingLookups) Previous(ctx context.Context, changes []change.Record) ([][]byte, error) {
	if o.underWay.Add(1) > 1 {
		o.overlaps.Add(1)
	}
	defer o.underWay.Add(-1)
	for wait := time.Now(); o.overlaps.Load() == 0 && time.Since(wait) < 100*time.Millisecond; {
		time.Sleep(time.Millisecond)
	}
	values := make([][]byte, len(changes))
	for i, r := range changes {
		values[i] = fmt.Append(nil, r.TS())
	}
	return values, ctx.Err()
}

func TestAFeedThatIsFarBehindAsksForTheNextPreviousValuesBeforeItHasSentTheLast(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.minBatch, w.maxBatch = 40, 40
	const commits = 5000
	var last client.Timestamp
	for range commits {
		last = w.commit(put("k", strings.Repeat("v", 1000)))
	}
	stores := &overlappingLookups{}
	stores.front = w.start(unsharded, func(cfg *serve.Config) { cfg.History = stores })
	got := 0
	for c, err := range w.read(w.dial(client.Config{}, stores.front), client.Options{From: new(client.Timestamp(0)), Until: &last, Before: true}).Changes(testContext(t)) {
		if got++; err != nil || string(c.Before) != fmt.Sprint(c.TS) {
			t.Fatalf("the change at %s came with %q, and %v", c.TS, c.Before, err)
		}
	}
	if got != commits || stores.overlaps.Load() == 0 {
		t.Errorf("%d changes came, with %d lookups that overlapped", got, stores.overlaps.Load())
	}
}

// distantControl answers later than a lease lasts.
type distantControl struct{ *world }

func (c distantControl) Horizon(ctx context.Context) (client.Timestamp, error) {
	sleep.For(ctx, timeline.Lease+100*time.Millisecond)
	return c.world.Horizon(ctx)
}

func TestAFeedThatWaitsForEachLeaseSendsAllThatIsReadyUnderIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.maxBatch, w.stallsAt = 1, 10
	const commits = 500
	var last client.Timestamp
	for range commits {
		last = w.commit(put("k", "v"))
	}
	feed := w.start(unsharded, func(cfg *serve.Config) { cfg.Control = distantControl{w} }).feed("from=0&until=%s", last)
	for changes, checkpoints := 0, 0; changes < commits; {
		changes += feed.await("checkpoint").Count
		if checkpoints++; checkpoints > commits/10 {
			t.Fatalf("%d changes have taken %d checkpoints, each of which waits for control", changes, checkpoints)
		}
	}
}
