package kv

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/window"
)

const firstRetryPause, maxRetryPause = 2 * time.Millisecond, 200 * time.Millisecond

// retryConflicts gives attempt a transaction that has not begun, until one ends in anything but a conflict.
func (db *DB) retryConflicts(ctx context.Context, attempt func(*Txn) (Timestamp, error)) (Timestamp, error) {
	var last try
	for tries := 0; ; tries++ {
		last = db.inTurn(ctx, last, attempt)
		if !IsConflict(last.err) || ctx.Err() != nil && errors.Is(last.err, ctx.Err()) {
			return last.committed, last.err
		}
		if !pause(ctx, tries) {
			return 0, gaveUp(ctx, last.err)
		}
	}
}

// A try is how one attempt has ended.
type try struct {
	committed Timestamp
	err       error
	// needs is the time to keep for a last try. It is zero once that has been made.
	needs time.Duration
}

// inTurn makes an attempt once there is room for it. The last, if there was one, has ended in a conflict.
func (db *DB) inTurn(ctx context.Context, last try, attempt func(*Txn) (Timestamp, error)) try {
	txn := &Txn{db: db}
	lost, inLine := errors.AsType[*tikverr.ErrWriteConflict](last.err)
	if inLine {
		turn, come := db.losers.awaitTurn(ctx, string(lost.GetKey()), last.needs)
		defer db.losers.end(ctx, turn, txn)
		txn.hasTurn = come
	}
	enter := db.commits.Enter
	if last.err != nil { // It has had its wait, and others may be waiting for its turn at a key to end.
		enter = db.commits.Continue
	}
	var began time.Time
	ts, err := inWindow(ctx, enter, func(place *window.Place) (Timestamp, error) {
		txn.place, began = place, time.Now()
		return attempt(txn)
	})
	if began.IsZero() && ctx.Err() != nil {
		return try{err: gaveUp(ctx, last.err)}
	}
	if inLine && !txn.hasTurn {
		return try{ts, err, 0}
	}
	return try{ts, err, 2 * time.Since(began)}
}

func gaveUp(ctx context.Context, conflict error) error {
	if conflict == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; the last try gave: %w", ctx.Err(), conflict)
}

// pause waits before another try, the longer the more there have been. It reports false if ctx ends first.
func pause(ctx context.Context, tries int) bool {
	limit := min(firstRetryPause<<min(tries, 16), maxRetryPause)
	return sleep.For(ctx, limit/2+rand.N(limit/2))
}

// takeTurn waits for room in turns. The turn ends by itself after limit.
func takeTurn(ctx context.Context, turns chan struct{}, limit time.Duration) (end func(), _ error) {
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	lapse := time.AfterFunc(limit, func() { <-turns })
	return func() {
		if lapse.Stop() {
			<-turns
		}
	}, nil
}
