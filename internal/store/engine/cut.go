package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// To replace or delete a span, Pebble may only cut it out of the tables that overlap it. A table that has been cut keeps its whole
// file, and all the values that the file refers to, until it is rewritten. In the last level that may be never.

// HasCutTables reports whether there is any. Pebble's estimates of what they keep are far too low where values are kept apart.
func (e *Pebble) HasCutTables() bool { return e.db.Metrics().NumVirtual() > 0 }

// Compacting reports whether a compaction is under way, or has left files that are about to be deleted.
func (e *Pebble) Compacting() bool {
	return e.db.Metrics().Compact.NumInProgress > 0 || e.lentBytes() > 0
}

// PassingBytes returns about how much of Usage the engine gives back by itself before it would be full,
// and what RoomBytes would be without that and without the stages that are open.
func (e *Pebble) PassingBytes() (passing, room uint64) {
	m := e.db.Metrics()
	passing = e.lentBytes() + m.Table.ZombieSize + m.BlobFiles.ZombieSize
	passing += m.Table.BackingTableSize - min(m.Table.BackingTableSize, m.VirtualSize())
	if values := m.BlobFiles; values.ValueSize > values.ReferencedValueSize {
		passing += uint64(float64(values.LiveSize) * (1 - float64(values.ReferencedValueSize)/float64(values.ValueSize)))
	}
	free, reserve := e.space()
	if reserve == 0 {
		return passing, 0
	}
	free += passing + stagedBytes(e.unwatched, e.cfg.Dir)
	return passing, free - min(free, 2*reserve)
}

// rewriteCutTables is part of [Pebble.CompactWithin]. Pebble rewrites a table only together with something above
// it, so each first gets the deletion of a key that nobody has.
func (e *Pebble) rewriteCutTables(ctx context.Context) (done bool) {
	levels, err := e.DB().SSTables()
	e.must(err)
	var covers []Bounds
	for _, t := range slices.Concat(levels...) {
		if t.Virtual {
			unused := slices.Concat(t.Smallest.UserKey, []byte{0}, []byte(rand.Text()))
			cover := Bounds{Lower: unused, Upper: append(bytes.Clone(unused), 0)}
			e.must(e.db.DeleteRange(cover.Lower, cover.Upper, pebble.NoSync))
			covers = append(covers, cover)
		}
	}
	for _, cover := range covers {
		if !e.compactPiece(ctx, cover.Lower, cover.Upper) {
			return false
		}
		e.uncutAt.Store(new(time.Now()))
		e.futileAt.Store(nil) // Its values can now be told from the garbage.
	}
	return true
}
