package serve_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// saturatedStores answer any number of lookups at once, but each only when the writer has made two more commits.
type saturatedStores struct {
	serve.History
	// committed has a channel for each commit, which is closed once that is made.
	committed      []chan struct{}
	made, answered *atomic.Int64
}

func (s saturatedStores) Previous(ctx context.Context, changes []change.Record) ([][]byte, error) {
	values, err := s.History.Previous(ctx, changes)
	if err != nil {
		return nil, err
	}
	select {
	case <-s.committed[s.made.Load()+1]:
		s.answered.Add(int64(len(values)))
		return values, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// The writer goes at the pace of a plain reader. Each value is too large to share a lookup with another.
func TestAReaderOfPreviousValuesKeepsUpWhileTheStoresAnswerSlowly(t *testing.T) {
	if knownbug.Expected(t, "A reader with `before=true` can keep falling behind large transactions on saturated cores", "the reader of previous values has had only") {
		return
	}
	const commits = 16
	w, write := newWorld(t), put("document", strings.Repeat("v", 600<<10))
	stores := saturatedStores{made: new(atomic.Int64), answered: new(atomic.Int64)}
	for range commits + 2 {
		stores.committed = append(stores.committed, make(chan struct{}))
	}
	f, from := w.start(unsharded, func(c *serve.Config) { stores.History = c.History; c.History = stores }), w.commit(write)
	plain, previous := f.feed("from=%s", from), f.feed("from=%s&before=true", from)
	go func() { _, _ = io.Copy(io.Discard, previous.Body) }()
	for _, committed := range stores.committed[:commits] {
		w.commit(write)
		stores.made.Add(1)
		close(committed)
		plain.await("change")
	}
	if had := stores.answered.Load(); had < commits*3/4 {
		t.Errorf("a plain reader has had %d commits, and the reader of previous values has had only %d", commits, had)
	}
}
