package sink

import (
	"cmp"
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
	// maxGrowth bounds the factor by which one quick attempt raises the size.
	maxGrowth = 16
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
	requests := cmp.Or(s.requests, &sizeLimit{log: slog.Default(), of: "requests"})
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
	log *slog.Logger
	of  string // What it limits, for the log.

	mu        sync.Mutex
	bytes     int           // Zero means no limit.
	timeout   time.Duration // The destination's time limit, if one is known.
	holdUntil time.Time     // Until then, only an attempt with time to spare raises the size.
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

// succeeded raises the size after an attempt that used most of it.
func (l *sizeLimit) succeeded(size int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes == 0 || size <= l.bytes/2 {
		return
	}
	growth := min(float64(l.timeout)/float64(timeMargin*took+1), maxGrowth)
	if time.Now().After(l.holdUntil) {
		growth = max(growth, 2)
	}
	if growth > 1 {
		l.bytes = max(l.bytes, int(growth*float64(size)))
	}
}
