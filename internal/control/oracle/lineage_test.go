package oracle

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAnAcceptedCopyLeavesSettledOnlyWhatWasCounted(t *testing.T) {
	const counted, settled, mark = 50, 100, 160
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	o := New(Config{
		Quorum: startQuorum(t), Log: slog.New(slog.DiscardHandler),
		Horizon: func() timestamp.TS { return 0 }, Retention: time.Hour,
	})
	err := o.record.Update(ctx, func(r *pb.OracleRecord) error {
		r.Timelines, r.Counted, r.Mark = timeline.Chain{}.Begin(1, 1).Raise(settled, mark), counted, mark
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	// No oracle runs, so Declare records the break and then waits for a timestamp.
	var declaring sync.WaitGroup
	declaring.Go(func() { _ = o.Declare(ctx, Break{Timeline: 1, OfCopy: true, Cause: "a copy"}) })
	defer declaring.Wait()
	defer cancel()
	for len(o.record.Local().Timelines) < 2 {
		if !sleep.For(ctx, 10*time.Millisecond) {
			t.Fatal("no timeline has begun")
		}
	}
	if got := o.record.Local().Timelines[0].Settled; got != counted {
		t.Errorf("the timeline that has ended is settled up to %d, and was counted up to %d", got, counted)
	}
}
