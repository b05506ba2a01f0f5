package sink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func limitedSession() Session {
	return Session{
		requests: newSizeLimit(slog.New(slog.DiscardHandler), "requests", 0),
		Refuse:   func(c client.Change, reason error) error { return &RefusedError{Key: c.Key, Reason: reason} },
	}
}

func numberedChanges(n int) (changes []client.Change) {
	for i := range n {
		changes = append(changes, client.Change{TS: client.Timestamp(i), Key: fmt.Appendf(nil, "k%04d", i)})
	}
	return changes
}

func itself(c client.Change) client.Change { return c }

func TestRequestsShrinkToALimitAndGrowBackOnceItIsLifted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, changes := limitedSession(), numberedChanges(1000)
		send := func(most int) (taken, failed int) {
			var next client.Timestamp
			expectSuccess(t, Send(s, changes, itself, func(some []client.Change) error {
				if len(some) > most {
					failed++
					return TooLarge("max_body", errDown)
				}
				if some[0].TS != next {
					t.Fatalf("a request begins at %d, want %d", some[0].TS, next)
				}
				taken, next = taken+1, next+client.Timestamp(len(some))
				return nil
			}))
			if next != 1000 {
				t.Fatalf("%d changes were sent", next)
			}
			return taken, failed
		}
		send(100)
		if taken, failed := send(100); failed > 0 || taken > 20 {
			t.Errorf("once the limit was known, %d requests failed and %d were taken", failed, taken)
		}
		time.Sleep(minHold + time.Second)
		send(1000)
		send(1000)
		if taken, _ := send(1000); taken != 1 {
			t.Errorf("without the limit it still takes %d requests", taken)
		}
	})
}

func TestRecordThatCanNeverFitIsNamedWithTheSetting(t *testing.T) {
	t.Parallel()
	for _, over := range []error{TooLarge("max_body", errDown), TooSlow("max_body", errDown)} {
		err := Send(limitedSession(), numberedChanges(100), itself, func(some []client.Change) error {
			if slices.ContainsFunc(some, func(c client.Change) bool { return c.TS == 37 }) {
				return over
			}
			return nil
		})
		expectRefusal(t, err, `"k0037"`)
		expectRefusal(t, err, "max_body")
		// A record that is only slow may be waiting for a lock, and must not become a dead letter.
		if limit, _ := errors.AsType[*LimitError](over); errors.As(err, new(*RefusedError)) == limit.Slow {
			t.Errorf("%v became %v", over, err)
		}
	}
}

// A metered destination takes ten seconds for each record of a commit, and only so many of them.
type metered struct {
	*memory
	*memoryWriter
	most     int
	over     func(string, error) error
	failures int
}

func (m *metered) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	w, p, err := m.memory.Open(ctx, s)
	m.memoryWriter = w.(*memoryWriter)
	return m, p, err
}

func (m *metered) Commit(ctx context.Context, p Progress) error {
	time.Sleep(time.Duration(min(len(m.written), m.most)) * 10 * time.Second)
	if len(m.written) > m.most {
		m.failures++
		return m.over("commit_limit", errDown)
	}
	if n := len(m.written); n > 0 && strings.HasPrefix(m.written[n-1], "a@") {
		return Fatal(errors.New("a transaction was split"))
	}
	return m.memoryWriter.Commit(ctx, p)
}

func (m *metered) run(t *testing.T) (log string, _ error) {
	var out strings.Builder
	f, cfg := &scriptedFeed{}, testConfig()
	cfg.Interval, cfg.Log = time.Hour, slog.New(slog.NewTextHandler(&out, nil))
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	err := run(ctx, f, f.read, m, cfg)
	return out.String(), err
}

func TestCommitsShrinkToALimitWithTransactionsWhole(t *testing.T) {
	t.Parallel()
	for _, over := range []func(string, error) error{TooLarge, TooSlow} {
		synctest.Test(t, func(t *testing.T) {
			m := &metered{memory: &memory{fails: never}, most: 30, over: over}
			if _, err := m.run(t); err != nil || m.failures == 0 || !slices.Equal(m.log, wholeScript()) {
				t.Errorf("after %d failures it stored %v, and ended with %v", m.failures, m.log, err)
			}
		})
	}
}

func TestTransactionThatNoCommitCanHoldIsNamedWithTheSetting(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, err := (&metered{memory: &memory{fails: never}, most: 5, over: TooLarge}).run(t)
		expectRefusal(t, err, `the transaction of key "a"`)
		expectRefusal(t, err, "commit_limit")

		log, err := (&metered{memory: &memory{fails: never}, most: 5, over: TooSlow}).run(t)
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(log, "must be committed whole, and it takes longer than commit_limit") {
			t.Errorf("a slow commit must be tried again, but the sink ended with %v:\n%.2000s", err, log)
		}
	})
}

func TestStatedTimeoutIsNeverReachedAtASteadyRate(t *testing.T) {
	t.Parallel()
	const timeout = 15 * time.Second
	for _, bytesPerSecond := range []int{20e3, 250e3, 100e6} {
		l := newSizeLimit(nil, "commits", timeout)
		var took time.Duration
		for range 20 {
			size := l.allowed()
			if took = time.Duration(size) * time.Second / time.Duration(bytesPerSecond); took >= timeout {
				t.Fatalf("at %d bytes a second, a commit took %s", bytesPerSecond, took)
			}
			l.succeeded(size, took)
		}
		if took < timeout/4 || took > timeout/2 {
			t.Errorf("at %d bytes a second, commits settled at %s", bytesPerSecond, took)
		}
	}
}

// Kafka answers a request that exceeds a quota at once, and then keeps the next one waiting.
func TestACommitOnAQuotasCreditLeavesTheNextTimeToPayForBoth(t *testing.T) {
	t.Parallel()
	const timeout, bytesPerSecond, tooMany = 15 * time.Second, 250e3, 3_200_000
	for before, attempt := range map[string]func(*sizeLimit){
		"a timeout":     func(l *sizeLimit) { l.failed(tooMany, timeout, &LimitError{Slow: true}) },
		"a slow commit": func(l *sizeLimit) { l.succeeded(tooMany, timeout-time.Second) },
	} {
		l := newSizeLimit(slog.New(slog.DiscardHandler), "commits", timeout)
		l.bytes = tooMany
		attempt(l)
		owed := l.allowed()
		l.succeeded(owed, 800*time.Millisecond)
		if next := time.Duration(owed+l.allowed()) * time.Second / bytesPerSecond; next >= timeout {
			t.Errorf("after %s and a quick commit, the next would take %s", before, next)
		}
	}
}
