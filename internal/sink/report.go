package sink

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

const (
	// minReportPause spaces the reports of a sink whose state keeps changing,
	// since each is a durable write in control.
	minReportPause = time.Second
	// lastReportTimeout is how long an exit waits for a cluster that does not answer.
	lastReportTimeout = 2 * time.Second
)

// A reporter tells the cluster how the sink is doing. It is safe for concurrent
// use. A report that fails never holds up or ends the sink.
type reporter struct {
	feed    Feed
	cfg     Config
	changed chan struct{}

	mu     sync.Mutex
	report client.SinkReport
}

func newReporter(feed Feed, cfg Config, needs Needs, process string) *reporter {
	host, _ := os.Hostname() // Only for display.
	intervals := map[string]time.Duration{cfg.Consumer(): cfg.Interval}
	if needs.FollowerSuffix != "" {
		intervals[cfg.Name+needs.FollowerSuffix] = cfg.Interval + needs.FollowerLag
	}
	return &reporter{feed: feed, cfg: cfg, changed: make(chan struct{}, 1), report: client.SinkReport{
		Name: cfg.Consumer(), Kind: cfg.Kind, Host: fmt.Sprintf("%.64s", host), Process: process, State: client.SinkStarting, Intervals: intervals,
	}}
}

func (r *reporter) setState(state client.SinkState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.report.State == state {
		return
	}
	r.report.State = state
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

func (r *reporter) noteError(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Error, r.report.ErrorAt = err.Error(), time.Now()
}

func (r *reporter) noteDeadLetter() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.DeadLetterAt = time.Now()
}

// start reports from now on. The function that it returns takes the sink's
// result, and sends the last report.
func (r *reporter) start(ctx context.Context) (finish func(error)) {
	living, stop := context.WithCancel(ctx)
	var loop sync.WaitGroup
	loop.Go(func() { r.repeat(living) })
	return func(err error) {
		stop()
		loop.Wait()
		switch {
		case err == nil:
			r.setState(client.SinkFinished)
		case ctx.Err() != nil || errors.Is(err, ErrFenced):
			r.setState(client.SinkStopped)
		default:
			r.noteError(err)
			r.setState(client.SinkFailed)
		}
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastReportTimeout)
		defer cancel()
		if err := r.send(last); err != nil {
			r.cfg.Log.Warn("status will not show how this sink ended", "error", err)
		}
	}
}

func (r *reporter) repeat(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		// The client would retry for ever, with a report that grows old.
		attempt, cancel := context.WithTimeout(ctx, client.SinkReportInterval)
		err := r.send(attempt)
		cancel()
		if err != nil && !failing && ctx.Err() == nil {
			r.cfg.Log.Warn("status cannot be told how this sink is doing", "error", err)
		}
		failing = err != nil
		wait(ctx, minReportPause, nil)
		wait(ctx, client.SinkReportInterval-minReportPause, r.changed)
	}
}

func wait(ctx context.Context, d time.Duration, sooner <-chan struct{}) {
	select {
	case <-time.After(d):
	case <-sooner:
	case <-ctx.Done():
	}
}

func (r *reporter) send(ctx context.Context) error {
	r.mu.Lock()
	r.report.Sequence++
	report := r.report
	r.mu.Unlock()
	return r.feed.ReportSink(ctx, report)
}
