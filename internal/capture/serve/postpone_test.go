package serve_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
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
