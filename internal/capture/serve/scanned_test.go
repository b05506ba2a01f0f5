package serve_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
)

// indexedStores know each change's previous value, and count those that are looked up.
type indexedStores struct {
	serve.History
	replaced map[string][]byte // By the change's bytes.
	lookups  *atomic.Int64
}

func (s indexedStores) Previous(_ context.Context, changes []change.Record) (values [][]byte, _ error) {
	s.lookups.Add(int64(len(changes)))
	for _, r := range changes {
		values = append(values, s.replaced[string(r)])
	}
	return values, nil
}

// The feed looks up 8,192 values first, and has up to three batches of about 2,000 in hand by then.
func TestALongBacklogsPreviousValuesAreScannedFor(t *testing.T) {
	const changes = 40_000
	w, latest := newWorld(t), map[string][]byte{}
	w.minBatch, w.maxBatch = 100, 1000
	from := w.tick()
	for i := range changes {
		key := fmt.Sprint(w.random.IntN(1 + w.random.IntN(3000)))
		w.commit([]change.Change{put(key, fmt.Sprintf("%0500d", i)), put(key, ""), del(key)}[max(w.random.IntN(8)-5, 0)])
	}
	until, stores := w.tick(), indexedStores{replaced: map[string][]byte{}, lookups: new(atomic.Int64)}
	for _, r := range w.history {
		stores.replaced[string(r)], latest[string(r.Key())] = latest[string(r.Key())], r.Change().Value
		if r.Change().Delete {
			delete(latest, string(r.Key()))
		}
	}
	w.locked(func() { w.now = w.now.Add(time.Minute) })
	f := w.start(unsharded, func(c *serve.Config) { stores.History = c.History; c.History = stores })

	c, err := client.New(client.Config{Addresses: []string{f.addr}, Silence: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	r, err := c.Read(t.Context(), client.Options{From: &from, Until: &until, Before: true})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	read := 0
	for got, err := range r.Changes(t.Context()) {
		if want := stores.replaced[string(w.history[read])]; err != nil || !bytes.Equal(got.Before, want) || (got.Before == nil) != (want == nil) {
			t.Fatalf("change %d has replaced %q, want %q: %v", read, got.Before, want, err)
		}
		read++
	}
	if read != changes || stores.lookups.Load() > changes/2 {
		t.Errorf("%d changes came, after %d lookups", read, stores.lookups.Load())
	}
}
