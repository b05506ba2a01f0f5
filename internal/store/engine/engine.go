// Package engine is a store's disk: an ordered map of bytes and a journal of
// numbered records, with writes that are atomic in groups and durable on request.
//
// After a crash the engine holds a prefix of the groups that were committed,
// which includes every group up to the last sync that returned.
//
// [Pebble] is the real one. [Memory] is its twin for tests and the simulation.
package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The first byte of a key says what it holds.
const (
	positionPrefix = 'a' // Only in Pebble.
	journalPrefix  = 'j' // Only in Memory.
	LockPrefix     = 'l'
	MetaPrefix     = 'm'
	ReplicaPrefix  = 'r'
	// MarkerPrefix is for the ends of transactions that changed nothing, such as rollbacks.
	MarkerPrefix = 't'
	// VersionPrefix marks keys that end in a timestamp of 8 bytes and nine bytes more.
	VersionPrefix = 'v'
)

// VersionSuffixBytes is the length of that ending.
const VersionSuffixBytes = 17

// TimedMarker is the kind of marker that can be looked for by its time. A marker's ending is its kind, its timestamp and 8 bytes more.
const TimedMarker = 4

// Bounds select keys from Lower, inclusive, to Upper, exclusive.
type Bounds struct {
	Lower, Upper []byte
	// When Until is not zero, the iterator may skip, without reading them,
	// versions whose timestamp is not above After and at or below Until. The bounds
	// must then hold nothing but versions, or nothing but markers. Of those, it may also skip all but the timed ones.
	After, Until timestamp.TS
	// When MaxSteps is not zero, the iterator may fail with ErrTooManySteps once it has passed so many keys, deleted ones included.
	MaxSteps int
	// With SurviveDamage, it fails with ErrDamagedTable if the engine is already marked as damaged. A Value counts only if Error is then nil.
	SurviveDamage bool
	// With Adds, a stage keeps the keys that are there already.
	Adds bool
}

// Contains reports whether key lies between Lower and Upper.
func (b Bounds) Contains(key []byte) bool {
	return bytes.Compare(b.Lower, key) <= 0 && bytes.Compare(key, b.Upper) < 0
}

// An Iterator's moves report whether it stands on a key. Key and Value last
// until the next move. A failed read is fatal and does not return, unless its Bounds allow it.
type Iterator interface {
	First() bool
	Next() bool
	Prev() bool
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	// SetBounds narrows the iterator to some keys within the bounds that it was opened with. A move
	// steps over every deleted key in its way that is not yet compacted, and only a bound stops it.
	SetBounds(lower, upper []byte)
	// Stepped returns about how many keys, deleted ones included, all its moves have stepped over.
	Stepped() int
	Key() []byte
	Value() []byte
	// ValueLen does not fetch a value that is kept apart from its key.
	ValueLen() int
	Error() error
	Close() error
}

// A Reader reads what has been committed.
type Reader interface {
	Iter(Bounds) Iterator
}

// A View is the engine at one moment. It is safe for concurrent use.
type View interface {
	Reader
	Close()
}

// A Pair is a key and its value.
type Pair struct{ Key, Value []byte }

// A Stage gathers many keys without showing them.
type Stage interface {
	// Set takes keys in ascending order, each within the stage's bounds.
	Set(key, value []byte) error
	// Finish does the slow part of Install ahead of it.
	Finish() error
	// Discard frees the stage, whether or not it was installed.
	Discard()
}

// An Engine has one writer. Only NewStage may be called from other goroutines.
// It copies what it is given. A failed write is fatal and does not return.
type Engine interface {
	Reader
	View() View

	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(Bounds)
	// Append adds a record to the journal. Their numbers must ascend.
	Append(n uint64, record []byte)
	// Truncate deletes every record of the journal.
	Truncate()
	// Records visits the journal that a start has found, in order. It must precede any
	// Append or Truncate. A record lasts for the call only.
	Records(visit func(n uint64, record []byte) error) error
	// Commit shows the writes since the last Commit or Sync, as one group.
	Commit()
	// Sync commits, and returns a function that blocks until all is durable.
	// The function may be called on any goroutine.
	Sync() (wait func())

	// NewStage prepares to replace all keys within bounds, or to add to them. The bounds must ascend.
	NewStage(bounds ...Bounds) Stage
	// Install commits a finished stage and some pairs outside it, as one group.
	Install(Stage, []Pair)
}

// Get returns a copy of key's value, or nil if there is none.
func Get(r Reader, key []byte) ([]byte, error) {
	var value []byte
	it := r.Iter(Bounds{Lower: key, Upper: append(bytes.Clone(key), 0)})
	if it.First() {
		value = append([]byte{}, it.Value()...)
	}
	return value, it.Close()
}

// Prefixed returns the bounds of one kind of key.
func Prefixed(prefix byte) Bounds { return Bounds{Lower: []byte{prefix}, Upper: []byte{prefix + 1}} }

// versionTS returns a version's timestamp, and false for any other key.
func versionTS(key []byte) (timestamp.TS, bool) {
	if len(key) <= VersionSuffixBytes || key[0] != VersionPrefix {
		return 0, false
	}
	return timestamp.TS(binary.BigEndian.Uint64(key[len(key)-VersionSuffixBytes:])), true
}

// markerTS returns a timed marker's timestamp, and false for any other key.
func markerTS(key []byte) (timestamp.TS, bool) {
	end := len(key) - VersionSuffixBytes
	if end <= 0 || key[0] != MarkerPrefix || key[end] != TimedMarker {
		return 0, false
	}
	return timestamp.TS(binary.BigEndian.Uint64(key[end+1:])), true
}
