package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	indexPrefix = 'i'
	bucketBits  = timestamp.LogicalBits + 6 // 64 ms.
)

// An Index lists a store's changes in commit order. It is a candidate for
// catch-ups, to be measured against block properties.
//
// It writes one pair for a run of changes in the same bucket of time, and not
// one for each change, which would double the writes to the memtable.
type Index struct {
	bucket, sequence uint64
	entries          []byte
}

func bucketKey(bucket uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{indexPrefix}, bucket)
}

// Add notes a change. It is in the engine's group after Flush.
func (x *Index) Add(e engine.Engine, key []byte, ts timestamp.TS) {
	if bucket := uint64(ts >> bucketBits); bucket != x.bucket {
		x.Flush(e)
		x.bucket = bucket
	}
	x.entries = append(binary.AppendUvarint(x.entries, uint64(len(key))), key...)
}

// Flush must come before the engine's Commit.
func (x *Index) Flush(e engine.Engine) {
	if len(x.entries) > 0 {
		x.sequence++
		e.Set(binary.BigEndian.AppendUint64(bucketKey(x.bucket), x.sequence), x.entries)
		x.entries = x.entries[:0]
	}
}

// IndexedChanges is Changes by way of the Index.
func IndexedChanges(r engine.Reader, sp span.Span, after, until timestamp.TS, visit func(change.Change) bool) error {
	var keys [][]byte
	index := r.Iter(engine.Bounds{Lower: bucketKey(uint64(after >> bucketBits)), Upper: bucketKey(uint64(until>>bucketBits) + 1)})
	for ok := index.First(); ok; ok = index.Next() {
		for entries := index.Value(); len(entries) > 0; {
			length, n := binary.Uvarint(entries)
			if n <= 0 || length > uint64(len(entries)-n) {
				return errors.Join(ErrMalformed, index.Close())
			}
			if key := entries[n : n+int(length)]; sp.Contains(key) {
				keys = append(keys, bytes.Clone(key))
			}
			entries = entries[n+int(length):]
		}
	}
	if err := index.Close(); err != nil {
		return err
	}
	slices.SortFunc(keys, bytes.Compare)
	window := Bounds(sp) // Without it, each lookup would read a block of every level.
	window.After, window.Until = after, until
	it := r.Iter(window)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		for ok := it.SeekGE(above(key, after)); ok; ok = it.Next() {
			v, err := decode(it.Key(), it.Value())
			if err != nil {
				return errors.Join(err, it.Close())
			}
			if v.TS > until || !bytes.Equal(v.Key, key) {
				break
			}
			if v.Kind.IsChange() && !visit(change.Change{TS: v.TS, Key: v.Key, Value: v.Value, Delete: v.Kind == Delete}) {
				return it.Close()
			}
		}
	}
	return it.Close()
}
