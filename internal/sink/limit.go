package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A destination may limit the size or the duration of a request, or of a commit. One rule adapts
// to all such limits: halve what has failed, and grow back later. See journal/sink-limits.md.
const (
	// recordOverheadBytes stands for the work that a destination does for even an empty record.
	recordOverheadBytes = 64
	// After a failure, the size stays down for holdFactor times as long as the failed attempt
	// took, and at least minHold. So trying a larger size again wastes at most a twentieth of the time.
	holdFactor = 20
	minHold    = 30 * time.Second
	// Under a time limit, an attempt aims to use one part in timeMargin of it.
	timeMargin = 3
	// maxGrowth bounds the factor by which one attempt raises the size. A quota lets a burst pass, so a quick attempt proves little.
	maxGrowth = 2
	// firstTimedBytes is the size to start with under a time limit that is known beforehand, where a failure may cost minutes.
	firstTimedBytes = 256 << 10
)

// A LimitError says that a request or a commit broke a limit of the destination, and that a smaller one might not.
// From the function that is given to Send, it shrinks requests. From a method of a Writer, it shrinks commits.
type LimitError struct {
	// Setting names the limit as the user would change it.
	Setting string
	// Slow says that the limit is one of time or rate, so the same attempt may succeed later.
	Slow bool
	Err  error
}

// TooLarge marks the error of a request or commit that had too many bytes or records for a setting.
func TooLarge(setting string, err error) error { return &LimitError{Setting: setting, Err: err} }

// TooSlow marks the error of a request or commit that took longer than a setting allows.
func TooSlow(setting string, err error) error {
	return &LimitError{Setting: setting, Slow: true, Err: err}
}

func (e *LimitError) Error() string {
	if e.Slow {
		return fmt.Sprintf("it takes longer than %s allows: %v", e.Setting, e.Err)
	}
	return fmt.Sprintf("it is larger than %s allows: %v", e.Setting, e.Err)
}

func (e *LimitError) Unwrap() error { return e.Err }

// Send passes records to send in their order, in requests of a size that the destination has been taking.
// If send returns a LimitError, its records must be safe to send again, and they are, in smaller requests.
// A record that is too large by itself goes to s.Refuse. One that is too slow by itself ends the connection
// with an error that names its key, and the sink tries again. Send is safe for concurrent use.
func Send[T any](s Session, records []T, changeOf func(T) client.Change, send func([]T) error) error {
	requests := cmp.Or(s.requests, newSizeLimit(slog.Default(), "requests", 0))
	for len(records) > 0 {
		count, size, allowed := 1, sizeOf(changeOf(records[0])), requests.allowed()
		for ; count < len(records); count++ {
			next := size + sizeOf(changeOf(records[count]))
			if allowed != 0 && next > allowed {
				break
			}
			size = next
		}
		began := time.Now()
		err := send(records[:count])
		switch over, _ := errors.AsType[*LimitError](err); {
		case err == nil:
			requests.succeeded(size, time.Since(began))
		case over == nil || isFatal(err):
			return err
		case count > 1:
			requests.failed(size, time.Since(began), over)
			continue
		case over.Slow: // The LimitError is not passed on, since a smaller commit would not help.
			c := changeOf(records[0])
			return fmt.Errorf("key %q at %s cannot be written even by itself: %s", c.Key, c.TS, over.Error())
		default:
			if err := s.Refuse(changeOf(records[0]), over); err != nil {
				return err
			}
		}
		records = records[count:]
	}
	return nil
}

// sizeOf measures a change for a sizeLimit. It need only be roughly in proportion to what the destination counts.
func sizeOf(c client.Change) int {
	return recordOverheadBytes + len(c.Key) + len(c.Value) + len(c.Before)
}

// A sizeLimit learns how many bytes a destination takes at once. It is safe for concurrent use.
type sizeLimit struct {
	log    *slog.Logger
	of     string        // What it limits, for the log.
	stated time.Duration // The time limit that the destination has stated, or zero.

	mu        sync.Mutex
	bytes     int           // Zero means no limit.
	timeout   time.Duration // How long the last failed attempt took, if it was too slow.
	holdUntil time.Time     // Until then, only an attempt with time to spare raises the size.
}

// newSizeLimit takes the destination's time limit, or zero if none is known.
func newSizeLimit(log *slog.Logger, of string, timeout time.Duration) *sizeLimit {
	l := &sizeLimit{log: log, of: of, stated: timeout}
	if timeout != 0 {
		l.bytes = firstTimedBytes
	}
	return l
}

// allowed returns the size for the next attempt, or zero if any will do.
func (l *sizeLimit) allowed() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// failed halves the size of an attempt that broke a limit.
func (l *sizeLimit) failed(size int, took time.Duration, over *LimitError) {
	l.mu.Lock()
	defer l.mu.Unlock()
	half := max(size/2, 1)
	l.bytes, l.timeout = min(cmp.Or(l.bytes, half), half), 0
	if over.Slow {
		l.timeout = took
	}
	l.holdUntil = time.Now().Add(max(holdFactor*took, minHold))
	l.log.Info("making "+l.of+" smaller", "bytes", l.bytes, "because", over)
}

// succeeded adjusts the size after an attempt that used most of it.
func (l *sizeLimit) succeeded(size int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes == 0 || size <= l.bytes/2 {
		return
	}
	// At this attempt's rate, an attempt that is this many times as large would use its share of the time limit.
	factor := min(float64(cmp.Or(l.stated, l.timeout))/float64(timeMargin*took+1), maxGrowth)
	switch {
	case l.stated != 0:
		l.bytes = max(int(factor*float64(size)), l.bytes/2, 1)
	case time.Now().After(l.holdUntil):
		l.bytes = maxGrowth * size
	default:
		l.bytes = max(int(factor*float64(size)), l.bytes)
	}
}

// An openCommit measures what has been written since the last commit, and tells its limit how that has fared.
type openCommit struct {
	limit *sizeLimit

	bytes   int
	took    time.Duration // In the destination. Waiting for the feed does not count.
	filling client.Change // The change that made it full.
}

// isFull reports whether the commit should be made at the next checkpoint. No transaction is ever split for it.
func (c *openCommit) isFull() bool {
	allowed := c.limit.allowed()
	return allowed != 0 && c.bytes >= allowed
}

func (c *openCommit) write(ctx context.Context, w Writer, changes []client.Change) error {
	if len(changes) == 0 {
		return nil
	}
	allowed := c.limit.allowed()
	for i := range changes {
		before := c.bytes
		if c.bytes += sizeOf(changes[i]); before < allowed && c.bytes >= allowed {
			c.filling = changes[i]
		}
	}
	began := time.Now()
	return c.note(began, w.Write(ctx, changes))
}

func (c *openCommit) commit(ctx context.Context, w Writer, p Progress, commit commitFunc) (Progress, error) {
	began := time.Now()
	p, err := commit(ctx, w, p)
	if err = c.note(began, err); err == nil {
		c.limit.succeeded(c.bytes, c.took)
		*c = openCommit{limit: c.limit}
	}
	return p, err
}

// note takes the result of a call to the destination. If that broke a limit, the next connection makes smaller commits.
func (c *openCommit) note(began time.Time, err error) error {
	c.took += time.Since(began)
	over, ok := errors.AsType[*LimitError](err)
	if !ok || isFatal(err) || c.bytes == 0 {
		return err
	}
	allowed := c.limit.allowed()
	c.limit.failed(c.bytes, c.took, over)
	if c.limit.allowed() != allowed {
		return err
	}
	// It has twice what was allowed, so the feed had no checkpoint at which to stop sooner.
	err = fmt.Errorf("the transaction of key %q at %s must be committed whole, and %w", c.filling.Key, c.filling.TS, err)
	if over.Slow {
		return err
	}
	return Fatal(err)
}
