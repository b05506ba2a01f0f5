package sink

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A pausedCopy is a copy's feed and destination. It stands still in one of its first calls.
type pausedCopy struct {
	*scriptedFeed
	*memory
	in string
}

func (p *pausedCopy) pause(call string) {
	if p.in == call {
		p.in = ""
		time.Sleep(10 * time.Second)
	}
}

func (p *pausedCopy) Now(context.Context) (client.Timestamp, error) {
	p.pause("before its timestamp")
	defer p.pause("after its timestamp")
	return client.LastBefore(time.Now()), nil
}

func (p *pausedCopy) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	p.pause("before it connects")
	defer p.pause("before it claims")
	return p.memory.Open(ctx, s)
}

func (p *pausedCopy) run(ctx context.Context) error {
	cfg := testConfig()
	cfg.From = new(first)
	return run(ctx, p, p.read, p, cfg)
}

func TestCopyThatStartedLastWinsWhereverEitherIsPaused(t *testing.T) {
	places := []string{"nowhere", "before its timestamp", "after its timestamp", "before it connects", "before it claims"}
	for _, olderIn := range places {
		for _, newerIn := range places {
			synctest.Test(t, func(t *testing.T) {
				m, older := &memory{fails: never}, make(chan error, 1)
				go func() { older <- (&pausedCopy{&scriptedFeed{}, m, olderIn}).run(t.Context()) }()
				time.Sleep(time.Second)
				newerErr := (&pausedCopy{&scriptedFeed{}, m, newerIn}).run(t.Context())
				if olderErr := <-older; newerErr != nil || !errors.Is(olderErr, ErrFenced) || !slices.Equal(m.log, wholeScript()) {
					t.Errorf("the older, paused %s, ended with %v; the newer, paused %s, with %v", olderIn, olderErr, newerIn, newerErr)
				}
			})
		}
	}
}

// With one partition that read is the trial of its start, and with two it asks for the timeline.
func TestCopyThatTheHorizonHasPassedBeforeItsClaimSaysThatItWasReplaced(t *testing.T) {
	for _, partitions := range []uint32{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			m, cfg, older := &memory{fails: never}, testConfig(), make(chan error, 1)
			cfg.From, cfg.Keys.Partition.Of = new(first), partitions
			start := func(pausedAtItsFirstRead bool) error {
				p := &pausedCopy{&scriptedFeed{}, m, "nowhere"}
				return run(t.Context(), p, func(ctx context.Context, o client.Options) (reader, error) {
					if !pausedAtItsFirstRead {
						return p.read(ctx, o)
					}
					pausedAtItsFirstRead = false
					time.Sleep(time.Hour)
					return nil, &client.ResumeTooOldError{Horizon: last}
				}, p, cfg)
			}
			go func() { older <- start(true) }()
			time.Sleep(time.Second)
			if newerErr, olderErr := start(false), <-older; newerErr != nil || !errors.Is(olderErr, ErrFenced) {
				t.Errorf("with %d partitions, the older ended with %v, and the newer with %v", partitions, olderErr, newerErr)
			}
		})
	}
}

// A namedCopy's cluster gives the sink's name to the first destination that reports.
type namedCopy struct {
	*pausedCopy
	holder *atomic.Pointer[string]
}

func (c namedCopy) ReportSink(_ context.Context, r client.SinkReport) error {
	if r.Destination != "" && r.Destination != "new" {
		c.holder.CompareAndSwap(nil, &r.Destination)
	}
	if holder := c.holder.Load(); holder != nil && r.Destination != "" && r.Destination != *holder {
		return &client.RefusedError{Code: client.SinkNameTaken}
	}
	return nil
}

func TestCopyThatFoundNoProgressDoesNotTakeAnotherCopyForAnotherDestination(t *testing.T) {
	for _, newerIn := range []string{"nowhere", "before it claims"} {
		synctest.Test(t, func(t *testing.T) {
			m, cfg, holder, older := &memory{fails: never}, testConfig(), new(atomic.Pointer[string]), make(chan error, 1)
			cfg.From = new(first)
			start := func(in string) error {
				c := namedCopy{&pausedCopy{&scriptedFeed{}, m, in}, holder}
				return run(t.Context(), c, c.read, c, cfg)
			}
			go func() { older <- start("before it claims") }()
			time.Sleep(5 * time.Second)
			newerErr := start(newerIn)
			if olderErr := <-older; newerErr != nil || !errors.Is(olderErr, ErrFenced) || !slices.Equal(m.log, wholeScript()) {
				t.Errorf("the older ended with %v; the newer, paused %s, with %v", olderErr, newerIn, newerErr)
			}
		})
	}
}

func TestStartByAnotherClustersTimestampsTurnsNoCopyAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &memory{fails: never}
		err := new(scriptedFeed).run(t.Context(), m, testConfig())
		m.progress.OwnerStarted = first + 1000
		if err = errors.Join(err, new(scriptedFeed).run(t.Context(), m, testConfig())); err != nil {
			t.Error(err)
		}
	})
}

// A contested feed gives the sink's name to another destination at some time, and answers slowly.
type contested struct {
	*scriptedFeed
	takenAt time.Time
	delay   time.Duration
}

func (f contested) ReportSink(ctx context.Context, r client.SinkReport) error {
	if wait(ctx, f.delay, nil); ctx.Err() != nil || r.Destination == "" || time.Now().Before(f.takenAt) {
		return ctx.Err()
	}
	return &client.RefusedError{Code: client.SinkNameTaken}
}

func TestSinkMovesNoHoldUnderANameThatIsAnothers(t *testing.T) {
	for name, c := range map[string]struct {
		takenAfter, delay time.Duration
		mayAck            client.Timestamp
	}{
		"the cluster is slow to say so": {0, time.Minute, 0},
		"another asked at once":         {time.Millisecond, 0, first},
		"it is released and taken":      {20 * time.Second, 0, last - 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := contested{&scriptedFeed{}, time.Now().Add(c.takenAfter), c.delay}
			cfg := testConfig()
			cfg.Snapshot = false
			if err := run(t.Context(), f, f.read, &memory{fails: never}, cfg); err == nil || f.acked > c.mayAck {
				t.Errorf("%s: it acknowledged %d, and ended with %v", name, f.acked, err)
			}
		})
	}
}

// A follower is a memory with some work to do.
type follower struct {
	*memory
	follow func(context.Context, Feed) error
}

func (f follower) Follow(ctx context.Context, feed Feed, _ Config, _ client.Timestamp) error {
	return f.follow(ctx, feed)
}

func TestSinkThatHasSkippedWorkGoesOnButDoesNotSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, calls := &scriptedFeed{}, &memory{fails: never}, 0
		err := run(t.Context(), f, f.read, follower{m, func(context.Context, Feed) error {
			if calls++; calls == 1 {
				return &SkippedError{Reason: "an hour"}
			}
			return nil
		}}, testConfig())
		if !errors.As(err, new(*SkippedError)) || m.progress.Checkpoint != last || f.reports[len(f.reports)-1].Error != "an hour" {
			t.Errorf("it ended at %d with %v", m.progress.Checkpoint, err)
		}
	})
}

// A restoredDuringAudit feed is set back just before it answers an audit.
type restoredDuringAudit struct {
	*scriptedFeed
	setBack atomic.Bool
}

func (f *restoredDuringAudit) Audit(context.Context, client.Timestamp, client.Timestamp, client.Keys) (client.Sum, error) {
	f.setBack.Store(true)
	return client.Sum{}, nil
}

func (f *restoredDuringAudit) read(ctx context.Context, o client.Options) (reader, error) {
	if f.setBack.Load() {
		return nil, &client.HistoryDivergedError{}
	}
	return f.scriptedFeed.read(ctx, o)
}

func TestFollowerIsGivenNoAuditOfAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &restoredDuringAudit{scriptedFeed: &scriptedFeed{}}
		err := run(t.Context(), f, f.read, follower{&memory{fails: never}, func(ctx context.Context, feed Feed) error {
			_, err := feed.Audit(ctx, 0, first, client.Keys{})
			if err == nil {
				t.Error("the audit was handed on")
			}
			return err
		}}, testConfig())
		if _, ok := errors.AsType[*client.HistoryDivergedError](err); !ok {
			t.Errorf("it ended with %v", err)
		}
	})
}
