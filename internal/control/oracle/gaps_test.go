package oracle

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAGapReachesEveryTimestampButThoseThatAreLogged(t *testing.T) {
	t.Parallel()
	o, floor := New(Config{Quorum: startQuorum(t)}), timestamp.At(time.Now())
	term := newTerm(o, 1, newClock(floor, floor.Add(time.Hour), 0))
	o.term.Store(term)
	next := func() timestamp.TS {
		ts, err := o.NextHere(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		return ts
	}
	check := func(when string, after, end timestamp.TS) {
		if got := sequence.GapOf(o.Gap().Name(&pb.TimestampsResponse{})); got != (sequence.Gap{After: after, End: end}) {
			t.Errorf("%s, the gap is %+v, want it above %d and up to %d", when, got, after, end)
		}
	}
	check("at first", floor, next())
	begun, _ := term.beginLogging()
	fence := next()
	check("with the log on", floor, begun)
	term.endLogging(fence)
	if begun, _ = term.beginLogging(); begun <= fence {
		t.Errorf("the log goes on from %d, so capture sees no gap after %d", begun, fence)
	}
	term.endLogging(begun)
	check("with the log off again", begun, next())

	o.term.Store(nil)
	if got := sequence.GapOf(o.Gap().Name(&pb.TimestampsResponse{Last: uint64(fence)})); got.End >= floor {
		t.Errorf("a node that knows of no gap names %+v", got)
	}
}

// A store that got a timestamp beyond the gap would take the log to be on, and ask for guards that an older release never answers.
func TestTheLastGapOutlivesItsOracle(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	o, ended := New(Config{Quorum: startQuorum(t), Address: "127.0.0.1:1", Log: slog.New(slog.DiscardHandler)}), make(chan struct{})
	go func() {
		defer close(ended)
		o.Run(ctx, func(context.Context) {})
	}()
	ts, err := o.Next(ctx, 1)
	cancel()
	if <-ended; err != nil || o.Gap().End < ts {
		t.Errorf("the gap is %+v, after %d was handed out: %v", o.Gap(), ts, err)
	}
}
