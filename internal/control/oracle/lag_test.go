package oracle

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The term is not served, so its mark rises only when the test says so. A lone node confirms each round at once.
func TestRequestsAndVotesWaitWhileTheMarkWouldBackdateThem(t *testing.T) {
	t.Parallel()
	o := New(Config{Quorum: startQuorum(t), Log: slog.New(slog.DiscardHandler)})
	asked := timestamp.At(time.Now())
	stale := asked.Add(-time.Second)
	held := newTerm(o, 1, newClock(stale.Add(-window), stale, time.Since(o.started)))
	request := &waiter{count: 1, caller: context.Background(), done: make(chan error, 1)}
	held.enqueue(request)
	if votes := (office{held}).WantRound(); len(request.done) > 0 || (office{held}).Confirmed() >= votes {
		t.Fatalf("with a mark a second old, a request got %v, and round %d lets votes be stamped", request.ts.Time(), office{held}.Confirmed())
	}

	held.raise(asked.Add(time.Hour))
	if votes := (office{held}).WantRound(); len(request.done) == 0 || <-request.done != nil || request.ts < asked || (office{held}).Confirmed() < votes {
		t.Fatalf("with a new mark, a request from %v got %v, and round %d lets votes be stamped", asked.Time(), request.ts.Time(), office{held}.Confirmed())
	}
}
