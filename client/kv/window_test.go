package kv_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/window"
)

func TestEveryCallOfADBWaitsAtItsWindowAndIsRefusedWithNothingSent(t *testing.T) {
	s := startSite(t, cluster.Config{})
	reader, _ := s.connect(t, kv.Sequenced, nil)
	type call = func(context.Context) error
	for name, prepare := range map[string]func(db *kv.DB, key []byte) call{
		"Write": func(db *kv.DB, key []byte) call {
			return func(ctx context.Context) error { _, err := db.Write(ctx, kv.Write{Key: key}); return err }
		},
		"Update": func(db *kv.DB, key []byte) call {
			return func(ctx context.Context) error { _, err := increment(ctx, db, string(key)); return err }
		},
		"Begin": func(db *kv.DB, _ []byte) call {
			return func(ctx context.Context) error { _, err := db.Begin(ctx); return err }
		},
		"Commit": func(db *kv.DB, key []byte) call {
			txn, err := db.Begin(t.Context())
			succeed(t, errors.Join(err, txn.Set(key, nil)))
			return func(ctx context.Context) error { _, err := txn.Commit(ctx); return err }
		},
		"BatchGet": func(db *kv.DB, key []byte) call {
			return func(ctx context.Context) error { _, err := db.BatchGet(ctx, key); return err }
		},
	} {
		tries := 0
		await(t, func() error { // In a stall the deadline comes first, or the places lapse.
			db, _ := s.connect(t, kv.Sequenced, nil)
			tries++
			key := fmt.Append(nil, name, tries)
			refused, bypassing := prepare(db, key), prepare(db, fmt.Append(key[:len(key):len(key)], "b"))
			db.FillWindows()
			ctx, cancel := context.WithTimeout(t.Context(), 450*time.Millisecond)
			defer cancel()
			if err := refused(ctx); !errors.Is(err, kv.ErrOverloaded) || !kv.IsOverload(err) {
				return fmt.Errorf("%s at a full window gave %w", name, err)
			}
			if sent := db.Stats().Messages; sent > 0 {
				t.Errorf("%s was refused after %d messages", name, sent)
			}
			expectValues(t, reader, nil, string(key))

			ctx, cancel = context.WithTimeout(window.Bypassed(t.Context()), 450*time.Millisecond)
			defer cancel()
			db.FillWindows()
			return bypassing(ctx)
		})
	}
}
