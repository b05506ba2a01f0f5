package history

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A Span is the keys from Start up to but not including End. An empty End is
// the end of the keyspace.
type Span struct {
	Start Key `json:",omitzero"`
	End   Key `json:",omitzero"`
}

// Prefix returns the span of the keys that begin with p.
func Prefix(p Key) Span {
	for end := []byte(p); len(end) > 0; end = end[:len(end)-1] {
		if last := len(end) - 1; end[last] != 0xff {
			end[last]++
			return Span{p, Key(end)}
		}
	}
	return Span{Start: p}
}

// Has reports whether key lies in s.
func (s Span) Has(key Key) bool { return key >= s.Start && (s.End == "" || key < s.End) }

// Covers reports whether every key of inner lies in s.
func (s Span) Covers(inner Span) bool {
	return inner.Start >= s.Start && (s.End == "" || inner.End != "" && inner.End <= s.End)
}

// A Filter picks keys. The zero Filter picks them all.
type Filter struct {
	Span
	// Prefixes, if any is set, leaves only the keys that begin with one of those
	// that are. They lie within Span, and are asked for in its place. It is an
	// array so that filters can be compared.
	Prefixes   [4]Key `json:",omitzero"`
	Partition  uint64 `json:",omitzero"`
	Partitions uint64 `json:",omitzero"` // Zero: not partitioned.
}

// Picks reports whether key passes the filter.
func (f Filter) Picks(key Key) bool {
	begins := func(p Key) bool { return strings.HasPrefix(string(key), string(p)) }
	return f.Has(key) && f.anyPrefix(begins) && (f.Partitions == 0 || xxhash.Sum64String(string(key))%f.Partitions == f.Partition)
}

// Covers reports whether the filter, but for its partition, picks every key of inner.
func (f Filter) Covers(inner Span) bool {
	return f.Span.Covers(inner) && f.anyPrefix(func(p Key) bool { return Prefix(p).Covers(inner) })
}

// anyPrefix reports whether one of the prefixes passes the test, or none is set.
func (f Filter) anyPrefix(test func(prefix Key) bool) bool {
	unset := true
	for _, p := range f.Prefixes {
		if p != "" && test(p) {
			return true
		}
		unset = unset && p == ""
	}
	return unset
}

// A Request is what a consumer asked of the feed.
type Request struct {
	Filter
	Resume   TS     `json:",omitzero"` // The from parameter. Zero: left to the server.
	History  string `json:",omitzero"` // That of Resume, if it was given.
	Until    TS     `json:",omitzero"` // Zero: no end.
	ByKey    bool   `json:",omitzero"`
	Before   bool   `json:",omitzero"`
	Snapshot bool   `json:",omitzero"`
	Rolling  bool   `json:",omitzero"` // The kind of Snapshot.
	Consumer string `json:",omitzero"`
}

// An Ending is how a connection came to its end.
type Ending string

const (
	// Broken promises nothing: either side hung up, or the answer was "try again".
	Broken Ending = "broken"
	// Ended is the stream's own end event.
	Ended Ending = "end"
	// TooOld is resume_too_old, at the start or in mid-stream.
	TooOld Ending = "too_old"
	// Diverged is history_diverged, likewise.
	Diverged Ending = "diverged"
	// Rejected is any other refusal that does not mean "try again".
	Rejected Ending = "rejected"
	// Garbled is an answer that does not follow the protocol.
	Garbled Ending = "garbled"
)

// A Conn is one connection to the feed, with a valid request. A client library
// that hides its reconnects is recorded as one Conn.
type Conn struct {
	Interval
	// Lineage names a run of connections, each resumed from the last checkpoint
	// of those before. It is unique in its History, where they are in order.
	Lineage string
	Node    string
	Request

	// Accepted says that the stream began, and From is the starting point that
	// the server gave.
	Accepted bool
	From     TS
	Events   []Event
	// LastHistory came with the last checkpoint, or else with From.
	LastHistory string `json:",omitzero"`
	Ending      Ending
	Horizon     TS     `json:",omitzero"` // With TooOld.
	Error       string `json:",omitzero"`
}

// An EventType tells the events of a feed apart. Heartbeats are not recorded.
type EventType uint8

// The event types.
const (
	Change EventType = iota
	Checkpoint
	Row
)

// An Event is one line of a feed.
type Event struct {
	Type   EventType `json:"e,omitzero"`
	TS     TS        `json:"ts,omitzero"`
	Key    Key       `json:"k,omitzero"`
	Value  Value     `json:"v,omitzero"`
	Before Value     `json:"before,omitzero"`
	// Digest is what a checkpoint claimed or, for a change, the Sum of the bytes
	// that arrived.
	Digest uint64 `json:"digest,omitzero"`
	Count  uint64 `json:"count,omitzero"`
	// Partial marks a checkpoint amid a rolling snapshot.
	Partial bool `json:"partial,omitzero"`
	// At is when a checkpoint arrived.
	At time.Duration `json:"at,omitzero"`
}

// Put returns the event for a received put.
func Put(ts TS, key, value []byte) Event {
	return Event{TS: ts, Key: Key(key), Value: ValueOf(value), Digest: Sum(ts, 'P', key, value)}
}

// Delete returns the event for a received delete.
func Delete(ts TS, key []byte) Event {
	return Event{TS: ts, Key: Key(key), Digest: Sum(ts, 'D', key, nil)}
}

// Sum is one change's term in a digest, written from the published definition.
func Sum(ts TS, op byte, key, value []byte) uint64 {
	b := make([]byte, 0, 13+len(key)+len(value))
	b = append(binary.BigEndian.AppendUint64(b, uint64(ts)), op)
	b = binary.BigEndian.AppendUint32(b, uint32(len(key)))
	return xxhash.Sum64(append(append(b, key...), value...))
}

// GoClient is the Node of a Conn that the Go client has read, through any number of requests.
const GoClient = "the Go client"
