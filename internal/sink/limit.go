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
	limit := s.requestLimit()
	for len(records) > 0 {
		count, size, allowed := 1, sizeOf(changeOf(records[0])), limit.allowed()
		for ; count < len(records); count++ {
			next := size + sizeOf(changeOf(records[count]))
			if allowed != 0 && next > allowed {
				break
			}
			size = next
		}
		switch over, err := limit.try(size, count > 1, func() error { return send(records[:count]) }); {
		case err != nil:
			return err
		case over == nil:
		case count > 1:
			continue
		case over.Slow:
			return neverFits(changeOf(records[0]), over)
		default:
			if err := s.Refuse(changeOf(records[0]), over); err != nil {
				return err
			}
		}
		records = records[count:]
	}
	return nil
}

// RequestBytes returns the most that a request should have, or zero if the destination has shown no limit.
func (s Session) RequestBytes() int { return s.requestLimit().allowed() }

// Upload is Send for a request that is filled over many Writes, as a file is, and so cannot be split afterwards. The Writer
// fills it up to RequestBytes, with count records that begin with first. If it breaks a limit, the next connection makes smaller ones.
func (s Session) Upload(bytes, count int, first client.Change, send func() error) error {
	switch over, err := s.requestLimit().try(bytes, count > 1, send); {
	case over == nil:
		return err
	case count != 1:
		return fmt.Errorf("upload a file of %d records: %s", count, over.Error())
	case over.Slow:
		return neverFits(first, over)
	default:
		return Fatal(neverFits(first, over))
	}
}

// neverFits does not wrap the LimitError, since a smaller commit would not help.
func neverFits(c client.Change, over *LimitError) error {
	return fmt.Errorf("key %q at %s cannot be written even by itself: %s", c.Key, c.TS, over.Error())
}

// requestLimit also serves a Session that a test has made.
func (s Session) requestLimit() *sizeLimit {
	if s.requests == nil {
		return newSizeLimit(slog.Default(), "requests", 0)
	}
	return s.requests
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
	// These are of the previous attempt.
	lastSize int
	lastTook time.Duration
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

// try makes one attempt, and returns either the limit that it has broken, or any other error.
func (l *sizeLimit) try(size int, divisible bool, attempt func() error) (*LimitError, error) {
	began := time.Now()
	err := attempt()
	over, broke := errors.AsType[*LimitError](err)
	switch {
	case err == nil:
		l.succeeded(size, time.Since(began))
	case !broke || isFatal(err):
		return nil, err
	case divisible:
		l.failed(size, time.Since(began), over)
	}
	return over, nil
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
	l.lastSize, l.lastTook = size, took
	l.holdUntil = time.Now().Add(max(holdFactor*took, minHold))
	l.log.Info("making "+l.of+" smaller", "bytes", l.bytes, "because", over)
}

// succeeded adjusts the size after an attempt that used most of it.
func (l *sizeLimit) succeeded(size int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// A quota may let one attempt through, and make the next wait for it. So the slower of this attempt's rate and that of the last two counts.
	cost := max(float64(took), float64(took+l.lastTook)*float64(size)/float64(max(size+l.lastSize, 1)))
	l.lastSize, l.lastTook = size, took
	if l.bytes == 0 || size <= l.bytes/2 {
		return
	}
	// At that rate, an attempt that is this many times as large would use its share of the time limit.
	factor := min(float64(cmp.Or(l.stated, l.timeout))/(timeMargin*cost+1), maxGrowth)
	switch {
	case l.stated != 0:
		l.bytes = max(int(factor*float64(size)), l.bytes/2, 1)
	case time.Now().After(l.holdUntil):
		l.bytes = maxGrowth * size
	default:
		l.bytes = max(int(factor*float64(size)), l.bytes)
	}
}
