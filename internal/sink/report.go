package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	// minReportPause spaces the reports of a sink whose state keeps changing,
	// since each is a durable write in control.
	minReportPause = time.Second
	// longWait is the least that a report mentions.
	longWait = 3 * time.Second
	// lastReportTimeout is how long an exit waits for a cluster that does not answer.
	lastReportTimeout = 2 * time.Second
)

// A reporter tells the cluster how the sink is doing. It is safe for concurrent
// use. A report that fails never ends the sink, unless its name is taken.
type reporter struct {
	feed    Feed
	cfg     Config
	changed chan struct{}
	named   atomic.Bool // Whether the cluster has let this destination have the name, and not refused it since.
	// defers leaves the status to another copy, which is alive, until this one is past its start.
	defers bool

	mu     sync.Mutex
	report client.SinkReport
	// supersededIn is the destination for which the cluster has last said that it knows a later owner.
	supersededIn string
	rate         rate
	// awaited is what the runner has been in a call to since awaitedSince. Check says how far a Checker is.
	awaited, check, reload string
	awaitedSince           time.Time
}

func newReporter(feed Feed, cfg Config, needs Needs, process string) *reporter {
	host, _ := os.Hostname() // Only for display.
	intervals := map[string]time.Duration{cfg.Consumer(): cfg.Interval}
	if needs.FollowerSuffix != "" {
		intervals[cfg.Name+needs.FollowerSuffix] = cfg.Interval + needs.FollowerLag
	}
	var endpoint uint32
	if needs.Endpoint != "" {
		endpoint = max(1, crc32.ChecksumIEEE([]byte(needs.Endpoint)))
	}
	return &reporter{feed: feed, cfg: cfg, changed: make(chan struct{}, 1), rate: rate{since: time.Now()}, report: client.SinkReport{
		Name: cfg.Consumer(), Kind: cfg.Kind, Host: fmt.Sprintf("%.64s", host), Process: process, State: client.SinkStarting, Intervals: intervals,
		ReportInterval: cfg.reportInterval, Endpoint: endpoint,
	}}
}

func (r *reporter) setState(state client.SinkState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.report.State == state {
		return
	}
	r.report.State = state
	r.wake()
}

func (r *reporter) wake() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

func (r *reporter) noteError(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Error, r.report.ErrorAt = withoutValues(err), time.Now()
}

// withoutValues leaves out the reason for a refusal, which may quote the value. The cluster keeps an error after its value has been erased.
func withoutValues(err error) string {
	var reason error
	if misfit, ok := errors.AsType[*tables.MisfitError](err); ok {
		reason = misfit.Reason
	} else if refused, ok := errors.AsType[*RefusedError](err); ok {
		reason = refused.Reason
	}
	if reason == nil || errors.Is(reason, tables.ErrVanished) {
		return err.Error()
	}
	return strings.ReplaceAll(err.Error(), reason.Error(), "the sink's log has the reason")
}

func (r *reporter) noteDeadLetter() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.DeadLetterAt = time.Now()
}

func (r *reporter) noteLoad(load *client.SinkLoad) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Load = load
}

// What a runner may wait for.
const (
	awaitsFeed        = "the feed"
	awaitsConnection  = "the destination, to connect and check its tables"
	awaitsWrite       = "the destination, to take changes"
	awaitsCommit      = "the destination, to commit"
	awaitsPreparation = "the destination, to bring its tables up to date"
	awaitsSuccessor   = "a later copy, to take over"
)

func (r *reporter) noteWait(awaited string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awaited, r.awaitedSince = awaited, time.Now()
}

func (r *reporter) noteCheck(progress string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.check = progress
}

func (r *reporter) noteReload(progress string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reload = progress
}

func (r *reporter) noteLength(length uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Length = &length
}

// noteCommit makes each report from now on depend on the cluster's taking that commit. None of them may begin a
// sequence of numbers, since one that is held up would do so again after the cluster has forgotten that sequence.
func (r *reporter) noteCommit(commit client.SinkCommit, length uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	commit.After = cmp.Or(commit.After, commit.ID)
	r.report.Commit, r.report.Length = &commit, &length
}

func (r *reporter) noteProgress(p Progress, siblings []client.SinkReport) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.report.DeadLetters == nil || *r.report.DeadLetters != uint64(len(p.Letters)) {
		r.wake()
	}
	if r.report.Discarded == nil || *r.report.Discarded != p.Discarded || r.report.Destination != p.Destination {
		r.named.Store(false) // The cluster must hear of it before a period is closed.
	}
	r.report.Destination, r.report.DeadLetters = p.Destination, new(uint64(len(p.Letters)))
	r.report.Formerly, r.report.Started, r.report.Discarded = p.Formerly, p.OwnerStarted, &p.Discarded
	r.report.Siblings, r.report.LoadBegan = siblings, &cmp.Or(p.LoadPlace, &LoadPlace{}).TS
}

func (r *reporter) notePlace(place string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Place = max(1, crc32.ChecksumIEEE([]byte(place)))
}

func (r *reporter) current() client.SinkReport {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.report
}

// questionOf asks whether a name is free for a progress. That of a new destination is empty.
func questionOf(name string, p Progress) client.SinkReport {
	return client.SinkReport{Name: name, State: client.SinkStarting, Destination: cmp.Or(p.Destination, client.SinkNewDestination), Formerly: p.Formerly}
}

// askForName fails if the cluster knows the sink's name as another destination's, or a reader's.
func (r *reporter) askForName(ctx context.Context, p Progress) error {
	question := questionOf(r.cfg.Consumer(), p)
	if !isNameTaken(r.feed.ReportSink(ctx, question)) {
		return ctx.Err()
	}
	return &nameTakenError{r.cfg.Name, question.Destination}
}

// isAnothers reports whether the cluster knows another partition's name with other progress than this destination has for it, if any.
func (r *reporter) isAnothers(ctx context.Context, name string, p Progress) bool {
	return isNameTaken(r.feed.ReportSink(ctx, questionOf(name, p)))
}

// askAsOwner fails if the name has become another's, and notes whether this instance has been superseded. If neither, the cluster sets these holds back.
func (r *reporter) askAsOwner(ctx context.Context, setBack map[string]client.Timestamp) error {
	question := r.current()
	question.Process, question.Length, question.Commit, question.SetBack = "", nil, nil, setBack
	question.Discarded = nil
	if isNameTaken(r.deliver(ctx, question)) && r.isOf(question.Destination) {
		return &nameTakenError{name: r.cfg.Name}
	}
	return ctx.Err()
}

// isOf reports whether an answer about a destination still concerns this sink, which may have changed its id meanwhile.
func (r *reporter) isOf(destination string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.report.Destination == destination
}

// isSuperseded reports whether the cluster knows a later owner of this destination.
func (r *reporter) isSuperseded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.supersededIn != "" && r.supersededIn == r.report.Destination
}

// holdName comes before whatever moves a hold, once there is progress. Two new sinks may both have been
// told that the name is free, and the name of a running one may be released and taken.
func (r *reporter) holdName(ctx context.Context) error {
	for !r.named.Load() && ctx.Err() == nil {
		report := r.next()
		err := r.deliver(ctx, report)
		if hasCode(err, client.SinkSiblingDiffers) {
			return errSiblingDiffers
		}
		taken := isNameTaken(err)
		r.mu.Lock()
		current := r.report.Destination == report.Destination && *r.report.Discarded == *report.Discarded
		r.named.Store(current && !taken)
		r.mu.Unlock()
		if current && taken {
			return &nameTakenError{name: r.cfg.Name}
		}
	}
	return ctx.Err()
}

func isNameTaken(err error) bool { return hasCode(err, client.SinkNameTaken) }

func hasCode(err error, code string) bool {
	refused, _ := errors.AsType[*client.RefusedError](err)
	return refused != nil && refused.Code == code
}

// A nameTakenError has the destination that asked for the name, unless the reports have it already.
type nameTakenError struct{ name, destination string }

func (e *nameTakenError) Error() string {
	return fmt.Sprintf("the cluster knows %q as the sink of another destination, or as a reader, and the two would share one hold and one line in status; "+
		"give this one another --name, or if that one is retired, release the name with `rangefeed consumer delete %[1]s`, "+
		"or with partitions each name that status shows for it", e.name)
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
		if taken, ok := errors.AsType[*nameTakenError](err); ok {
			// With this, the cluster turns away the report of this failure too, which is not the other sink's.
			r.mu.Lock()
			r.report.Destination = cmp.Or(taken.destination, r.report.Destination)
			r.mu.Unlock()
		}
		switch {
		case errors.Is(err, errTrialFailed): // The cluster would tell this copy's next start that no other is alive.
			return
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
	for r.defers && r.current().State == client.SinkStarting && ctx.Err() == nil {
		wait(ctx, minReportPause, r.changed)
	}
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
		wait(ctx, cmp.Or(r.cfg.reportInterval, client.SinkReportInterval)-minReportPause, r.changed)
	}
}

func wait(ctx context.Context, d time.Duration, sooner <-chan struct{}) {
	select {
	case <-time.After(d):
	case <-sooner:
	case <-ctx.Done():
	}
}

func (r *reporter) send(ctx context.Context) error { return r.deliver(ctx, r.next()) }

func (r *reporter) next() client.SinkReport {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Sequence++
	r.report.Activity = cmp.Or(r.reload, r.check)
	if waited := time.Since(r.awaitedSince); r.awaited != "" && waited >= longWait {
		r.report.Activity = fmt.Sprintf("waiting %s for %s", waited.Round(time.Second), r.awaited)
	}
	r.report.ChangesPerSecond = r.rate.at(time.Now(), r.cfg.Interval)
	return r.report
}

func (r *reporter) deliver(ctx context.Context, report client.SinkReport) error {
	err := r.feed.ReportSink(ctx, report)
	switch {
	case isNameTaken(err):
		r.named.Store(false)
	case hasCode(err, client.SinkSuperseded): // Status rightly shows the other instance.
		r.mu.Lock()
		defer r.mu.Unlock()
		r.supersededIn = report.Destination
		return nil
	}
	return err
}
