// Package logstore keeps a store's Raft entries. Each replica has a [Log] in memory, and
// one [Journal] makes the new entries of all of them durable with one sync.
//
// It is not safe for concurrent use.
package logstore

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/wire"
)

// EntryOverheadBytes is about what an entry takes in memory besides its data.
const EntryOverheadBytes = 128

// leastGrowth is for how many more entries a log makes room at once. A short one is emptied and filled again all the time.
const leastGrowth = 8

// A Log is a replica's entries, in memory. The journal makes them durable.
type Log struct {
	Base, BaseTerm uint64 // The entry before the first.
	entries        []*raftpb.Entry
	Bytes          int
	// The entries from tailFrom on are of tailTerm. Raft often asks for their terms, and to read an old entry is a cache miss.
	tailFrom, tailTerm uint64

	// Raft reads these once, at its start.
	HardState *raftpb.HardState
	Members   *raftpb.ConfState
}

// Last returns the index of the last entry, or Base if there is none.
func (l *Log) Last() uint64 { return l.Base + uint64(len(l.entries)) }

// LastThrough returns the last entry of term or an earlier one, or else the base.
func (l *Log) LastThrough(term uint64) uint64 {
	return l.Base + uint64(sort.Search(len(l.entries), func(i int) bool { return l.entries[i].GetTerm() > term }))
}

// After returns the entries above index.
func (l *Log) After(index uint64) []*raftpb.Entry { return l.entries[index-l.Base:] }

// Append adds entries, first cutting off any that they replace. Those at or
// below the base, which recovery may offer, only cut. It returns the growth in bytes.
func (l *Log) Append(entries []*raftpb.Entry) int {
	before := l.Bytes
	if keep := max(entries[0].GetIndex()-1, l.Base); keep < l.Last() {
		l.Bytes -= SizeOf(l.After(keep))
		l.entries = slices.Clone(l.entries[:keep-l.Base]) // Unsent messages share the old array.
		l.tailFrom = keep + 1
	}
	for _, e := range entries {
		if e.GetIndex() == l.Last()+1 {
			if e.GetTerm() != l.tailTerm {
				l.tailFrom, l.tailTerm = e.GetIndex(), e.GetTerm()
			}
			if len(l.entries) == cap(l.entries) {
				l.entries = slices.Grow(l.entries, leastGrowth)
			}
			l.entries = append(l.entries, e)
			l.Bytes += len(e.Data) + EntryOverheadBytes
		}
	}
	return l.Bytes - before
}

// Forget drops the entries up to index, and returns the bytes freed.
func (l *Log) Forget(index uint64) int {
	if index <= l.Base {
		return 0
	}
	dropped := l.entries[:index-l.Base]
	freed := SizeOf(dropped)
	l.Base, l.BaseTerm = index, dropped[len(dropped)-1].GetTerm()
	clear(dropped)
	if l.entries, l.Bytes = l.entries[len(dropped):], l.Bytes-freed; len(l.entries) == 0 {
		l.entries = nil
	}
	return freed
}

func SizeOf(entries []*raftpb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.Data) + EntryOverheadBytes
	}
	return n
}

// InitialState implements raft.Storage, as do the methods below.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.HardState, l.Members, nil
}

func (l *Log) FirstIndex() (uint64, error) { return l.Base + 1, nil }
func (l *Log) LastIndex() (uint64, error)  { return l.Last(), nil }

func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.Base:
		return 0, raft.ErrCompacted
	case index == l.Base:
		return l.BaseTerm, nil
	case index > l.Last():
		return 0, raft.ErrUnavailable
	case index >= l.tailFrom:
		return l.tailTerm, nil
	}
	return l.entries[index-l.Base-1].GetTerm(), nil
}

func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= l.Base {
		return nil, raft.ErrCompacted
	}
	entries := l.After(lo - 1)[:hi-lo]
	size := uint64(0)
	for i, e := range entries {
		if size += uint64(len(e.Data)) + EntryOverheadBytes; size > maxBytes && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

// Snapshot only lets Raft ask for one. The real one is taken when it is sent.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.Base), Term: new(l.BaseTerm)}}, nil
}

// AppendEntries encodes consecutive entries, for a frame or for the journal.
func AppendEntries(b []byte, entries []*raftpb.Entry) []byte {
	b = wire.AppendUints(b, uint64(len(entries)))
	for _, e := range entries {
		b = wire.AppendBytes(wire.AppendUints(b, e.GetTerm(), uint64(e.GetType())), e.Data)
	}
	return b
}

// ReadEntries decodes the entries that follow index. It copies their data, or
// one entry kept for a lagging follower would keep its whole frame.
func ReadEntries(r *wire.Reader, index uint64) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, r.Count())
	for i := range entries {
		// One allocation for the entry and all that it points to.
		e := &struct {
			raftpb.Entry
			term, index uint64
			kind        raftpb.EntryType
		}{term: r.Uint(), index: index + 1 + uint64(i), kind: raftpb.EntryType(r.Uint())}
		e.Term, e.Index, e.Type, e.Data = &e.term, &e.index, &e.kind, bytes.Clone(r.Bytes())
		entries[i] = &e.Entry
	}
	return entries
}

// A Position names an entry, most often the last of a log.
type Position struct{ Term, Index uint64 }

// Before reports whether p is the less up to date, by the rule of Raft's elections.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// At returns the position of an entry. Its term is zero if the log does not have it.
func (l *Log) At(index uint64) Position {
	term, _ := l.Term(index)
	return Position{term, index}
}

// End returns the position of the last entry.
func (l *Log) End() Position { return l.At(l.Last()) }
