package replica

import (
	"bytes"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/wire"
)

// entryOverheadBytes is about what an entry takes in memory besides its data.
const entryOverheadBytes = 128

// A raftLog is a replica's entries, in memory. The journal makes them durable.
type raftLog struct {
	base, baseTerm uint64 // The entry before the first.
	entries        []*raftpb.Entry
	bytes          int

	// Raft reads these once, at its start.
	hardState *raftpb.HardState
	members   *raftpb.ConfState
}

func (l *raftLog) last() uint64 { return l.base + uint64(len(l.entries)) }

// lastThrough returns the last entry of term or an earlier one, or else the base.
func (l *raftLog) lastThrough(term uint64) uint64 {
	return l.base + uint64(sort.Search(len(l.entries), func(i int) bool { return l.entries[i].GetTerm() > term }))
}

// after returns the entries above index.
func (l *raftLog) after(index uint64) []*raftpb.Entry { return l.entries[index-l.base:] }

// append adds entries, first cutting off any that they replace. Those at or
// below the base, which recovery may offer, only cut. It returns the growth in bytes.
func (l *raftLog) append(entries []*raftpb.Entry) int {
	before := l.bytes
	if keep := max(entries[0].GetIndex()-1, l.base); keep < l.last() {
		l.bytes -= sizeOf(l.after(keep))
		l.entries = slices.Clone(l.entries[:keep-l.base]) // Unsent messages share the old array.
	}
	for _, e := range entries {
		if e.GetIndex() == l.last()+1 {
			l.entries = append(l.entries, e)
			l.bytes += len(e.Data) + entryOverheadBytes
		}
	}
	return l.bytes - before
}

// forget drops the entries up to index, and returns the bytes freed.
func (l *raftLog) forget(index uint64) int {
	if index <= l.base {
		return 0
	}
	dropped := l.entries[:index-l.base]
	freed := sizeOf(dropped)
	l.base, l.baseTerm = index, dropped[len(dropped)-1].GetTerm()
	clear(dropped)
	if l.entries, l.bytes = l.entries[len(dropped):], l.bytes-freed; len(l.entries) == 0 {
		l.entries = nil
	}
	return freed
}

func sizeOf(entries []*raftpb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.Data) + entryOverheadBytes
	}
	return n
}

// InitialState implements raft.Storage, as do the methods below.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, l.members, nil
}

func (l *raftLog) FirstIndex() (uint64, error) { return l.base + 1, nil }
func (l *raftLog) LastIndex() (uint64, error)  { return l.last(), nil }

func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base:
		return 0, raft.ErrCompacted
	case index == l.base:
		return l.baseTerm, nil
	case index > l.last():
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base-1].GetTerm(), nil
}

func (l *raftLog) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base {
		return nil, raft.ErrCompacted
	}
	entries := l.after(lo - 1)[:hi-lo]
	size := uint64(0)
	for i, e := range entries {
		if size += uint64(len(e.Data)) + entryOverheadBytes; size > maxBytes && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

// Snapshot only lets Raft ask for one. The real one is taken when it is sent.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.base), Term: new(l.baseTerm)}}, nil
}

// appendEntries encodes consecutive entries, for a frame or for the journal.
func appendEntries(b []byte, entries []*raftpb.Entry) []byte {
	b = wire.AppendUints(b, uint64(len(entries)))
	for _, e := range entries {
		b = wire.AppendBytes(wire.AppendUints(b, e.GetTerm(), uint64(e.GetType())), e.Data)
	}
	return b
}

// readEntries decodes the entries that follow index. It copies their data, or
// one entry kept for a lagging follower would keep its whole frame.
func readEntries(r *wire.Reader, index uint64) []*raftpb.Entry {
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
