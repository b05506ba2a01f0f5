package conformance

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestALoopThatShowsNoCheckpointsAcknowledgesThemOnlyOnceItsCallerIsDone(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs()}))
	defer feed.Close()
	ctx := t.Context()
	start := client.Timestamp(s.now())
	s.commit("invoice/1", "due")
	end := client.Timestamp(s.now())

	loops := map[string]func(*client.Reader, func(client.Timestamp)){
		"changes": func(r *client.Reader, handle func(client.Timestamp)) {
			for c, err := range r.Changes(ctx) {
				s.must(err)
				handle(c.TS)
			}
		},
		"transactions": func(r *client.Reader, handle func(client.Timestamp)) {
			for txn, err := range r.Transactions(ctx) {
				s.must(err)
				handle(txn.TS)
			}
		},
	}
	for way, c := range map[string]struct {
		handle  func(ctx context.Context, r *client.Reader, name string, ts client.Timestamp) error
		follows bool
	}{
		"reader": {func(ctx context.Context, r *client.Reader, _ string, _ client.Timestamp) error { return r.Ack(ctx) }, true},
		"item": {func(ctx context.Context, _ *client.Reader, name string, ts client.Timestamp) error {
			return feed.Ack(ctx, name, ts)
		}, true},
		"checkpoint": {func(ctx context.Context, r *client.Reader, name string, _ client.Timestamp) error {
			return feed.Ack(ctx, name, r.Checkpoint())
		}, false},
		"never": {func(context.Context, *client.Reader, string, client.Timestamp) error { return nil }, false},
		"own place": {func(ctx context.Context, r *client.Reader, _ string, _ client.Timestamp) error {
			_ = r.History()
			return r.Ack(ctx)
		}, false},
	} {
		for kind, loop := range loops {
			name := kind + "-" + way
			r := must(feed.Read(ctx, client.Options{Consumer: name, IfNew: client.BeginAfter(start), Until: &end}))
			var item client.Timestamp
			loop(r, func(ts client.Timestamp) { item = ts; s.must(c.handle(ctx, r, name, ts)) })
			r.Close()
			if at := must(feed.Consumer(ctx, name)).TS; c.follows && at != end || !c.follows && at >= item {
				t.Errorf("%s stands at %d, with its item at %d and its end at %d", name, at, item, end)
			}
		}
	}

	// Rows count as items, although nothing can be acknowledged amid them.
	for _, ifNew := range []client.Beginning{client.BeginWithSnapshot, client.BeginWithRolling} {
		for kind, loop := range loops {
			for _, done := range []bool{false, true} {
				name := fmt.Sprint(kind, "-", ifNew, "-", done)
				must(feed.Read(ctx, client.Options{Consumer: name, IfNew: ifNew})).Close() // The name then lies before each until.
				rows := 0
				for range 2 {
					until := client.Timestamp(s.now())
					r := must(feed.Read(ctx, client.Options{Consumer: name, IfNew: ifNew, Until: &until}))
					loop(r, func(client.Timestamp) {
						if rows++; done {
							s.must(r.Ack(ctx))
						}
					})
					r.Close()
				}
				if done && rows != 1 || !done && rows != 2 {
					t.Errorf("in two runs, %s got its row %d times", name, rows)
				}
			}
		}
	}

	// A feed that begins beyond its name must not move the name past the changes between.
	until := client.Timestamp(s.now())
	r := must(feed.Read(ctx, client.Options{Consumer: "changes-never", From: &end, Until: &until}))
	defer r.Close()
	loops["changes"](r, nil)
	if at := must(feed.Consumer(ctx, "changes-never")).TS; at >= end {
		t.Errorf("a look from %d has moved the name to %d", end, at)
	}
}

// The loop's caller names the checkpoint before its item, which may still wait in a batch. The feed then goes on for longer than the hold.
func TestALoopThatAcknowledgesTheReadersCheckpointNeverHasItsLastItemTakenAsDone(t *testing.T) {
	const maxHold = 4 * time.Second
	s := startSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--max-hold", maxHold.String()}}})
	feed, ctx := must(client.New(client.Config{Addresses: s.CaptureAddrs()})), s.context()
	defer feed.Close()
	start := client.Timestamp(s.now())
	s.commit("invoice/1", "due")
	end := client.Timestamp(s.now()).Add(maxHold)
	r := must(feed.Read(ctx, client.Options{Consumer: "batches", IfNew: client.BeginAfter(start), Until: &end}))
	var last client.Timestamp
	for c, err := range r.Changes(ctx) {
		s.must(err)
		s.must(feed.Ack(ctx, "batches", r.Checkpoint()))
		last = c.TS
	}
	r.Close()
	if at := must(feed.Consumer(ctx, "batches")).TS; at >= last {
		t.Errorf("the name has moved to %d, past its item at %d", at, last)
	}
}
