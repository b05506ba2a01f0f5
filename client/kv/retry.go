package kv

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	firstRetryPause, maxRetryPause = 2 * time.Millisecond, 200 * time.Millisecond
	// maxKeyTurn ends the turn of a try that is slow, or that waits for another transaction of the same DB.
	maxKeyTurn = 250 * time.Millisecond
)

// retryConflicts makes attempts until one ends in anything but a conflict.
func (db *DB) retryConflicts(ctx context.Context, attempt func() (Timestamp, error)) (Timestamp, error) {
	var conflict error
	for tries := 0; ; tries++ {
		ts, err := db.inTurn(ctx, conflict, attempt)
		if !IsConflict(err) || ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return ts, err
		}
		if conflict = err; !pause(ctx, tries) {
			return 0, gaveUp(ctx, conflict)
		}
	}
}

// inTurn makes an attempt once there is room for it. The one before ended in conflict, unless that is nil.
func (db *DB) inTurn(ctx context.Context, conflict error, attempt func() (Timestamp, error)) (Timestamp, error) {
	if lost, ok := errors.AsType[*tikverr.ErrWriteConflict](conflict); ok {
		turns, done := db.losers.of(string(lost.GetKey()))
		defer done()
		endTurn, err := takeTurn(ctx, turns, maxKeyTurn)
		if err != nil {
			return 0, gaveUp(ctx, conflict)
		}
		defer endTurn()
	}
	if db.gate.enter(ctx) != nil {
		return 0, gaveUp(ctx, conflict)
	}
	defer db.gate.leave()
	return attempt()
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

// losers lines up the transactions that have lost a conflict, by its key. Only one of them can win at a time.
// The zero value is ready to use.
type losers struct {
	mu    sync.Mutex
	lines map[string]*line
}

type line struct {
	turns   chan struct{}
	members int
}

// of joins a key's line until done is called.
func (l *losers) of(key string) (turns chan struct{}, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lines == nil {
		l.lines = map[string]*line{}
	}
	if l.lines[key] == nil {
		l.lines[key] = &line{turns: make(chan struct{}, 1)}
	}
	joined := l.lines[key]
	joined.members++
	return joined.turns, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if joined.members--; joined.members == 0 {
			delete(l.lines, key)
		}
	}
}

// yield returns a conflict if others wait in the line of a key on which t could conflict. Its commit would only spoil their turns.
func (l *losers) yield(t *Txn) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.lines) == 0 || t.ended {
		return nil
	}
	for key := range t.mutations {
		if waiting := l.lines[key]; waiting != nil && waiting.members > 1 && !t.blind[key] {
			return tikverr.NewErrWriteConflictWithArgs(uint64(t.Start()), 0, 0, []byte(key), kvrpcpb.WriteConflict_Optimistic)
		}
	}
	return nil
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
