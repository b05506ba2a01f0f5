package sink

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func (p *modelProcess) AttendSink(_ context.Context, as client.SinkReport, _ *client.SinkDefinition) (wanted client.SinkAttendance, err error) {
	err = p.call(func() error {
		run := &pb.SinkRun{Name: as.Name, Started: uint64(as.Started)}
		wanted.GiveWay = time.Duration(sinks.WayToGive(&p.world.reports, run, p.world.now())) * time.Millisecond
		return nil
	})
	return wanted, err
}

func (p *modelProcess) AskForWay(_ context.Context, name string, started client.Timestamp, while time.Duration) error {
	return p.call(func() error {
		run := &pb.SinkRun{Name: name, Started: uint64(started)}
		sinks.AskForWay(&p.world.reports, &pb.AttendSinkRequest{Run: run, WantsWayMs: uint32(while.Milliseconds())}, p.world.now())
		return nil
	})
}

// A distantCopy takes some time to connect, once it has read the progress. A broken one then fails.
type distantCopy struct {
	*modelProcess
	connecting time.Duration
	broken     bool
}

func (c distantCopy) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	w, stored, err := c.modelProcess.Open(ctx, s)
	if time.Sleep(c.connecting); err == nil && c.broken {
		w.Close()
		return nil, Progress{}, errDown
	}
	return w, stored, err
}

// startDistant starts a copy of a sink with one partition, which commits about once a second.
func (w *workersWorld) startDistant(connecting time.Duration, broken bool) *modelProcess {
	return w.start("production", func(ctx context.Context, p *modelProcess, cfg Config) error {
		cfg.Keys.Partition.Of = 1
		return run(ctx, p, p.read, distantCopy{p, connecting, broken}, cfg)
	})
}

func (w *workersWorld) commits() int {
	w.parts[0].mu.Lock()
	defer w.parts[0].mu.Unlock()
	return w.parts[0].commits
}

func withBusyCopy(t *testing.T, test func(w *workersWorld, busy *modelProcess)) {
	synctest.Test(t, func(t *testing.T) {
		w := &workersWorld{T: t}
		w.parts[0].fails = never
		defer time.Sleep(time.Minute)
		busy := w.startDistant(0, false)
		defer busy.stop()
		time.Sleep(10 * time.Second)
		test(w, busy)
	})
}

func TestLaterCopyTakesOverFromOneThatCommitsMoreOftenThanItConnects(t *testing.T) {
	for _, connecting := range []time.Duration{1500 * time.Millisecond, 4 * time.Second, 15 * time.Second} {
		for late := time.Duration(0); late < attendInterval; late += 250 * time.Millisecond {
			withBusyCopy(t, func(w *workersWorld, busy *modelProcess) {
				time.Sleep(late)
				later := w.startDistant(connecting, false)
				defer later.stop()
				select {
				case err := <-busy.ended:
					if !errors.Is(err, ErrFenced) {
						w.Fatalf("the earlier copy has ended with %v", err)
					}
				case <-time.After(10*time.Second + 4*connecting):
					w.Fatalf("a copy that connects in %s has not taken over", connecting)
				}
				before := w.commits()
				if time.Sleep(2 * time.Second); w.commits() == before {
					w.Fatal("the later copy gives way to itself")
				}
				if later.stop(); !errors.Is(<-later.ended, context.Canceled) {
					w.Fatal("the later copy has ended by itself")
				}
				for n, change := range w.parts[0].log {
					if want := fmt.Sprint("a@", int(first)+n+1); change != want {
						w.Fatalf("the destination has %s in the place of %s", change, want)
					}
				}
			})
		}
	}
}

func TestLaterCopyThatKeepsFailingTakesLittleOfTheOwnersTime(t *testing.T) {
	withBusyCopy(t, func(w *workersWorld, _ *modelProcess) {
		commitsInAWhile := func() int {
			before := w.commits()
			time.Sleep(10 * time.Minute)
			return w.commits() - before
		}
		alone := commitsInAWhile()
		defer w.startDistant(time.Second, true).stop()
		if beside := commitsInAWhile(); beside < alone*85/100 || beside == 0 {
			w.Errorf("the owner has made %d commits alone, and %d beside a copy that fails", alone, beside)
		}
	})
}
