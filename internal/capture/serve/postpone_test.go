package serve_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// fickleStores leave a quarter of each lookup unanswered, even one version of a key and not the next.
type fickleStores struct {
	serve.History
	mu  sync.Mutex
	rng *rand.Rand
}

func (s *fickleStores) Previous(ctx context.Context, changes []change.Record) ([][]byte, error) {
	values, err := s.History.Previous(ctx, changes)
	s.mu.Lock()
	defer s.mu.Unlock()
	var missing []int
	for i := range values {
		if s.rng.IntN(4) == 0 {
			values[i], missing = nil, append(missing, i)
		}
	}
	if len(missing) > 0 {
		return nil, &backfill.UnansweredError{Values: values, Missing: missing, Err: serve.ErrImpatient}
	}
	return values, err
}

// The client checks each checkpoint's count and digest against the changes that came before it.
func TestPostponedChangesKeepTheirKeysOrderAndTheirPreviousValues(t *testing.T) {
	const seed, keys, versions = 1, 20, 10
	for _, shards := range []uint32{1, 2} {
		t.Run(fmt.Sprintf("seed=%d,shards=%d", seed, shards), func(t *testing.T) {
			w := newWorld(t)
			for version := range versions {
				for key := range keys {
					w.commit(put(fmt.Sprint("k", key), fmt.Sprint(version)))
				}
			}
			var fronts []*front
			for i := range shards {
				fronts = append(fronts, w.start(change.Partition{Index: i, Of: shards}, func(c *serve.Config) {
					c.History = &fickleStores{History: c.History, rng: rand.New(rand.NewPCG(seed, uint64(i)))}
				}))
			}
			o := client.Options{From: new(client.Timestamp(0)), Until: new(w.tick()), Order: client.KeyOrder, Before: true}
			reader := w.read(w.dial(client.Config{}, fronts...), o)
			last, count := map[string]string{}, 0
			for b, err := range reader.Batches(testContext(t)) {
				if err != nil {
					t.Fatal(err)
				}
				for c := range b.All() {
					if string(c.Before) != last[string(c.Key)] {
						t.Fatalf("%s went from %q to %q, after it was %q", c.Key, c.Before, c.Value, last[string(c.Key)])
					}
					last[string(c.Key)], count = string(c.Value), count+1
				}
			}
			if count != keys*versions {
				t.Errorf("%d changes came, want %d", count, keys*versions)
			}
		})
	}
}

// strickenStores give no previous values of keys that begin with "a", until they have recovered.
type strickenStores struct {
	serve.History
	recovered *atomic.Bool
}

func (s strickenStores) Previous(ctx context.Context, changes []change.Record) ([][]byte, error) {
	values, err := s.History.Previous(ctx, changes)
	var missing []int
	for i := range values {
		if changes[i].Key()[0] == 'a' && !s.recovered.Load() {
			values[i], missing = nil, append(missing, i)
		}
	}
	if len(missing) > 0 {
		return nil, &backfill.UnansweredError{Values: values, Missing: missing, Err: serve.ErrImpatient}
	}
	return values, err
}

// keyOrderGoesOn has a feed in key order meet so many changes of a range that has stopped, and then one of a healthy range.
func keyOrderGoesOn(t *testing.T, cfg client.Config, before bool, changes int) {
	w := newWorld(t)
	w.stuckAt = w.tick()
	for i := range changes {
		w.commit(put(fmt.Sprint("a", i), strings.Repeat("v", 1000)))
	}
	w.commit(put("z", "healthy"))
	front := w.start(unsharded, func(c *serve.Config) { c.History = strickenStores{c.History, new(atomic.Bool)} })
	reader := w.read(w.dial(cfg, front), client.Options{From: new(w.stuckAt), Order: client.KeyOrder, Before: before})
	heartbeats := 0
	for b, err := range reader.Batches(testContext(t)) {
		if err != nil {
			t.Fatal(err)
		}
		for c := range b.All() {
			if string(c.Key) == "z" {
				return
			}
		}
		if b.Heartbeat != nil {
			if heartbeats++; heartbeats == 25 {
				t.Fatal("the change of the healthy range did not come")
			}
		}
	}
}

func TestKeyOrderGoesOnPastAFewChangesOfARangeThatHasStopped(t *testing.T) {
	keyOrderGoesOn(t, client.Config{MaxEarlyChanges: 200}, true, 100)
	keyOrderGoesOn(t, client.Config{MaxEarlyChanges: 200}, false, 100)
}

func TestKeyOrderGoesOnHoweverManyChangesLackTheirPreviousValues(t *testing.T) {
	keyOrderGoesOn(t, client.Config{}, true, 1000)
}

// The node's own checkpoint is not stuck, so only the feed keeps one from passing the changes that it has dropped.
func TestDroppedChangesComeOnceAndInOrderWhenTheirRangeReturns(t *testing.T) {
	const keys, versions = 100, 20
	for _, shards := range []uint32{1, 2} {
		t.Run(fmt.Sprint("shards=", shards), func(t *testing.T) {
			w := newWorld(t)
			for version := range versions {
				value := fmt.Sprintf("%01500d", version)
				for key := range keys {
					w.commit(put(fmt.Sprint("a", key), value))
				}
				w.commit(put("z", value))
			}
			var recovered atomic.Bool
			var fronts []*front
			for i := range shards {
				fronts = append(fronts, w.start(change.Partition{Index: i, Of: shards}, func(c *serve.Config) { c.History = strickenStores{c.History, &recovered} }))
			}
			o := client.Options{From: new(client.Timestamp(0)), Until: new(w.tick()), Order: client.KeyOrder, Before: true}
			reader := w.read(w.dial(client.Config{}, fronts...), o)
			last, count := map[string]string{}, 0
			for b, err := range reader.Batches(testContext(t)) {
				if err != nil {
					t.Fatal(err)
				}
				for c := range b.All() {
					if string(c.Before) != last[string(c.Key)] {
						t.Fatalf("%s at %d does not follow its last version", c.Key, c.TS)
					}
					last[string(c.Key)], count = string(c.Value), count+1
				}
				if count == versions && b.Heartbeat != nil {
					recovered.Store(true)
				}
			}
			if want := (keys + 1) * versions; count != want || reader.Reconnects() == 0 {
				t.Errorf("%d changes came, want %d, with %d reconnects", count, want, reader.Reconnects())
			}
		})
	}
}

func TestKeyOrderGoesOnHoweverManyChangesTheClientHasToRemember(t *testing.T) {
	if knownbug.Expected(t, "A reader with `order=key` can still stop while a range has no quorum", "the change of the healthy range did not come") {
		return
	}
	keyOrderGoesOn(t, client.Config{MaxEarlyChanges: 200}, false, 1000)
}
