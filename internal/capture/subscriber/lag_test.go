package subscriber

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestTheLogSaysWhenTheCheckpointIsBehindAndWhyAndWhenItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The oracle's clock is nothing like this machine's, and it soon stops answering.
		began, start := time.Now(), timestamp.TS(1).Add(time.Hour)
		oracle := func() timestamp.TS { return start.Add(time.Since(began)) }
		var logged strings.Builder
		s := New(Config{From: start, Log: slog.New(slog.NewTextHandler(&logged, nil)), Now: func(context.Context) (timestamp.TS, error) {
			if time.Since(began) > 8*time.Second {
				return 0, errors.New("no oracle")
			}
			return oracle(), nil
		}})
		s.core.Connect(&pb.StreamTarget{Store: 5}, began)
		// send has store 5 send a frame every 100 ms for some time.
		send := func(d time.Duration, frame func() *pb.StreamFrame) {
			for range d / (100 * time.Millisecond) {
				s.mu.Lock()
				_, err := s.core.Apply(5, frame(), time.Now())
				s.mu.Unlock()
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		event := func(kind pb.StreamEvent_Kind, generation uint64) {
			send(100*time.Millisecond, func() *pb.StreamFrame {
				return &pb.StreamFrame{Events: []*pb.StreamEvent{{Kind: kind, RangeId: 88, Version: 1, Generation: generation}}}
			})
		}
		watermark := func() *pb.StreamFrame { return &pb.StreamFrame{Watermark: &pb.Watermark{Ts: uint64(oracle())}} }

		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		wg.Go(func() { s.logLag(ctx) })
		event(pb.StreamEvent_KIND_GAINED, 0)
		event(pb.StreamEvent_KIND_LIVE, 1)
		send(5*time.Second, watermark)
		event(pb.StreamEvent_KIND_DROPPED, 1)
		send(5*time.Second, watermark)
		time.Sleep(10 * time.Second)
		event(pb.StreamEvent_KIND_LIVE, 2)
		send(15*time.Second, watermark)
		cancel()
		wg.Wait()

		lines := strings.Split(strings.TrimSpace(logged.String()), "\n")
		want := []string{
			`cause=catching_up why="the store is still sending the changes that this node has missed" range=88 store=5`,
			`why="the store has gone silent"`,
			"the checkpoint has caught up",
		}
		for i := range want {
			if len(lines) != len(want) || !strings.Contains(lines[i], want[i]) || !strings.Contains(lines[0], "ranges_dropped=1") {
				t.Fatalf("line %d should have %s:\n%s", i, want[i], logged.String())
			}
		}
	})
}
