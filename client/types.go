package client

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

type (
	// A Timestamp is Unix milliseconds shifted left by 18 bits, plus a counter.
	// In JSON it is a decimal string.
	Timestamp = timestamp.TS
	// A Record is an encoded change: exactly the bytes that a digest hashes.
	Record = change.Record
	// A Block is a run of Records.
	Block = change.Block
	// A Sum is the Count and Digest of a set of changes. Sums of disjoint sets add.
	Sum = change.Sum
	// A Partition is the keys whose XXH64 leaves Index when divided by Of. The
	// zero Partition is every key.
	Partition = change.Partition
)

// TimeLayout is RFC 3339 to the millisecond, which is all that a timestamp has.
const TimeLayout = "2006-01-02T15:04:05.000Z"

// ParseTimestamp reads a decimal timestamp, or an RFC 3339 time, which means
// the last timestamp before that instant.
func ParseTimestamp(s string) (Timestamp, error) { return timestamp.Parse(s) }

// LastBefore returns the last timestamp before the instant t. A checkpoint at
// or above it closes a period that ends at t.
func LastBefore(t time.Time) Timestamp { return timestamp.Before(t) }

// ParsePartition reads "I/N".
func ParsePartition(s string) (Partition, error) { return change.ParsePartition(s) }
