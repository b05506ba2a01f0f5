package engine

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangefeed/rangefeed/internal/store/wire"
)

// A group is one record of the Raft log's files. It is a series of operations,
// each a kind and two strings of bytes.
const (
	opSet         = iota + 1 // A key and its value.
	opDelete                 // A key.
	opDeleteRange            // Bounds.
	opAppend                 // The number of a record of the journal, and the record.
	opTruncate
	opTable   // The name of a staged table.
	opReplace // The bounds of a staged table.
	opAdd     // The same, if it deletes nothing.
)

type op struct {
	kind       uint64
	key, value []byte
}

func (o op) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendUints(b, o.kind), o.key), o.value)
}

// touches reports whether o may change a key within b.
func (o op) touches(b Bounds) bool {
	switch o.kind {
	case opSet, opDelete:
		return b.Contains(o.key)
	case opDeleteRange, opReplace, opAdd:
		return bytes.Compare(o.key, b.Upper) < 0 && bytes.Compare(b.Lower, o.value) < 0
	}
	return false
}

// addTo does nothing for an operation that is not a plain write.
func (o op) addTo(b *pebble.Batch) error {
	switch o.kind {
	case opSet:
		return b.Set(o.key, o.value, nil)
	case opDelete:
		return b.Delete(o.key, nil)
	case opDeleteRange:
		return b.DeleteRange(o.key, o.value, nil)
	}
	return nil
}

// opsOf yields a group's operations. At one that is malformed it yields the zero op, and ends.
func opsOf(group []byte) iter.Seq[op] {
	return func(yield func(op) bool) {
		for in := wire.NewReader(group); in.More(); {
			o := op{in.Uint(), in.Bytes(), in.Bytes()}
			if in.Err() != nil || o.kind < opSet || o.kind > opAdd {
				yield(op{})
				return
			}
			if !yield(o) {
				return
			}
		}
	}
}

// A position says how much of the log Pebble has. It is written with each group, so after
// a crash it is exactly as old as the tables.
type position struct {
	// applied is the last group that Pebble has.
	applied uint64
	// keepFrom is the first group that a start must read: the one with the oldest
	// record of the journal, or else applied.
	keepFrom uint64
}

func positionKey() []byte { return []byte{positionPrefix} }

func (p position) pair() Pair {
	return Pair{positionKey(), wire.AppendUints(nil, p.applied, p.keepFrom)}
}

// flushedPosition returns the position that a crash would leave.
func flushedPosition(db *pebble.DB) (position, error) {
	b := Prefixed(positionPrefix)
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: b.Lower, UpperBound: b.Upper, OnlyReadGuaranteedDurable: true})
	if err != nil {
		return position{}, err
	}
	p := position{keepFrom: 1}
	if it.First() {
		in := wire.NewReader(it.Value())
		p = position{in.Uint(), in.Uint()}
		err = in.Err()
	}
	return p, cmp.Or(it.Close(), err)
}
