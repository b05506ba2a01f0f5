// Package timestamp defines the one clock that answers depend on: the numbers
// handed out by the oracle.
package timestamp

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// A TS is Unix milliseconds shifted left by LogicalBits, plus a counter.
// In JSON it is a decimal string, because it does not fit a float.
type TS uint64

// LogicalBits is the width of the counter.
const LogicalBits = 18

// Max is above every timestamp that the oracle hands out.
const Max TS = math.MaxUint64

// Each millisecond has a zone of counters from ShedFrom up to ShedTo, which the oracle uses only
// for the transactions that an overloaded cluster sheds. It is far from both ends of the
// millisecond, so that a little arithmetic on a good timestamp does not lead into it.
const (
	ShedFrom TS = 1 << (LogicalBits - 1)
	ShedTo      = ShedFrom + 1<<14
)

// Logical returns the counter.
func (ts TS) Logical() TS { return ts & (1<<LogicalBits - 1) }

// Shed reports whether every store refuses locks to the transaction that began at ts.
// For a commit or a read, such a timestamp is as good as any other.
func (ts TS) Shed() bool { return ts.Logical() >= ShedFrom && ts.Logical() < ShedTo }

// At returns the first timestamp of t's millisecond.
func At(t time.Time) TS { return TS(t.UnixMilli()) << LogicalBits }

// Before returns the last timestamp before the instant t.
func Before(t time.Time) TS {
	if !t.After(time.Unix(0, 0)) {
		return 0
	}
	return At(t.Add(time.Millisecond-1)) - 1
}

// Parse reads a decimal timestamp, or an RFC 3339 time, which means the last
// timestamp before that instant.
func Parse(s string) (TS, error) {
	if n, err := strconv.ParseUint(s, 10, 64); err == nil {
		return TS(n), nil
	}
	t, err := time.Parse(time.RFC3339Nano, s)
	if err != nil || t.After(Max.Time()) {
		return 0, fmt.Errorf("%q is neither a decimal timestamp nor an RFC 3339 time", s)
	}
	return Before(t), nil
}

// Time returns the physical part, in UTC.
func (ts TS) Time() time.Time { return time.UnixMilli(int64(ts >> LogicalBits)).UTC() }

// Add moves the physical part by d, stopping at zero and at Max.
func (ts TS) Add(d time.Duration) TS {
	step := TS(d.Abs().Milliseconds()) << LogicalBits
	if d < 0 {
		return ts - min(ts, step)
	}
	return ts + min(Max-ts, step)
}

// Sub returns the distance between the physical parts of ts and earlier.
func (ts TS) Sub(earlier TS) time.Duration { return ts.Time().Sub(earlier.Time()) }

func (ts TS) String() string { return strconv.FormatUint(uint64(ts), 10) }

// MarshalText implements encoding.TextMarshaler.
func (ts TS) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(ts), 10), nil }

// UnmarshalText accepts what Parse does.
func (ts *TS) UnmarshalText(text []byte) (err error) {
	*ts, err = Parse(string(text))
	return err
}

// A TooOldError refuses to read from, or to hold, a timestamp below the
// garbage-collection horizon. Retrying cannot help.
type TooOldError struct {
	TS      TS
	Horizon TS // The oldest timestamp that is still accepted.
}

func (e *TooOldError) Error() string {
	return fmt.Sprintf("%s is too old: history before %s was garbage-collected", e.TS, e.Horizon)
}
