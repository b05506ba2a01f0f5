package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func (f *scriptedFeed) ReportSink(_ context.Context, r client.SinkReport) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reports = append(f.reports, r)
	return nil
}

func (f *scriptedFeed) Consumer(context.Context, string) (client.Consumer, error) {
	return client.Consumer{}, client.ErrNoConsumer
}

func (f *scriptedFeed) states() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var states []client.SinkState
	for _, r := range f.reports {
		states = append(states, r.State)
	}
	return fmt.Sprint(slices.Compact(states))
}

func TestReportsFollowASinkThroughAnOutageToAFatalError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		f, m := &scriptedFeed{}, &memory{fails: down.Load, refuses: "b@150"}
		time.AfterFunc(10*time.Second, func() { down.Store(true) })
		time.AfterFunc(20*time.Second, func() { down.Store(false) })
		_ = f.run(t.Context(), m, testConfig())
		if got := f.states(); !strings.HasSuffix(got, "loading running retrying running failed]") {
			t.Errorf("it reported %s", got)
		}
		if got := f.reports[len(f.reports)-1].Error; !strings.Contains(got, `key "b"`) {
			t.Errorf("its last error is %q", got)
		}
	})
}

func TestNeitherBeingStoppedNorBeingReplacedIsAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, replaced, stopped, finished := &memory{fails: never}, &scriptedFeed{}, &scriptedFeed{}, &scriptedFeed{}
		go func() { _ = replaced.run(t.Context(), m, testConfig()) }()
		time.Sleep(10 * time.Second)
		life, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		_ = stopped.run(life, m, testConfig())
		_ = finished.run(t.Context(), m, testConfig())
		for f, want := range map[*scriptedFeed]string{replaced: "stopped]", stopped: "stopped]", finished: "finished]"} {
			if got := f.states(); !strings.HasSuffix(got, want) {
				t.Errorf("it reported %s, want %s", got, want)
			}
		}
	})
}

func TestHourlySinkThatIsRestartedStillCommitsEveryHour(t *testing.T) {
	start := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	stored := client.LastBefore(start)
	for life := range 10 {
		now := start.Add(time.Duration(life) * 50 * time.Minute)
		c := cutter{next: Progress{Checkpoint: stored}, stored: stored, interval: time.Hour, last: now}
		for range 50 {
			now = now.Add(time.Minute)
			c.wrote(client.Batch{Checkpoint: &client.Checkpoint{TS: client.LastBefore(now)}}, nil)
			if !now.Before(c.due(now)) {
				c.committed(now)
				stored = c.next.Checkpoint
			}
			if lag := now.Sub(stored.Time()); lag > 61*time.Minute {
				t.Fatalf("in its life %d it is %s behind", life, lag)
			}
		}
	}
}

func TestNoPeriodicReportBeginsASequenceOfNumbers(t *testing.T) {
	r := newReporter(nil, testConfig(), Needs{Numbered: true}, "process")
	r.noteCommit(client.SinkCommit{ID: "first"}, 2)
	if got := r.next().Commit; got.After != "first" {
		t.Errorf("the report has %+v", got)
	}
}

func TestTheClusterIsNotToldARefusedValue(t *testing.T) {
	_, misfit := parse(t, "drivers: {prefix: driver/, columns: {phone: bigint}}").Tables[0].Row(nil, []byte("driver/1"), []byte(`{"phone":"+1 555"}`), false)
	for _, reason := range []error{misfit, errors.New("the failing row contains (+1 555)")} {
		r := new(reporter)
		r.noteError(Fatal(&RefusedError{Key: []byte("driver/1"), Reason: reason}))
		if said := r.current().Error; strings.Contains(said, "555") || !strings.Contains(said, "driver/1") {
			t.Errorf("the report has %s", said)
		}
	}
}
