package replica

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	vacancyPrefix   = string(engine.MetaPrefix) + "v"
	maxClearedSpans = 1024
)

// vacancy notes keys that are about to be cleared. It is written in the group that gives them up, since clearing takes more groups.
func vacancy(sp span.Span) engine.Pair {
	return pairOf(append([]byte(vacancyPrefix), sp.Start...), &pb.Range{Start: sp.Start, End: sp.End})
}

// clear deletes keys that no replica holds any longer, and then their vacancy.
func (st *storage) clear(sp span.Span) {
	for _, b := range boundsOf(sp) {
		st.disk.DeleteRange(b)
	}
	st.cleared = append(st.cleared[max(len(st.cleared)-maxClearedSpans, 0):], sp)
	st.disk.Delete(vacancy(sp).Key)
	st.disk.Commit() // A store that has nothing else to write would keep them.
}

// clearVacancies finishes what a power cut has interrupted. Nothing else would ever collect those keys.
func (st *storage) clearVacancies() error {
	var spans []span.Span
	it := st.disk.Iter(engine.Bounds{Lower: []byte(vacancyPrefix), Upper: span.Prefix([]byte(vacancyPrefix)).End})
	for ok := it.First(); ok; ok = it.Next() {
		var vacant pb.Range
		if err := proto.Unmarshal(it.Value(), &vacant); err != nil {
			return errors.Join(err, it.Close())
		}
		spans = append(spans, vacant.Span())
	}
	if err := it.Close(); err != nil {
		return err
	}
	for _, sp := range spans {
		held := false // An earlier build may have taken the keys again, and left the note.
		st.replicas.byKey.Ascend(func(r *replica) bool {
			held = r.desc.Span().Overlaps(sp)
			return !held
		})
		if held {
			st.disk.Delete(vacancy(sp).Key)
		} else {
			st.clear(sp)
		}
	}
	return nil
}

// boundsOf returns where the engine keeps a span, in ascending order.
func boundsOf(sp span.Span) []engine.Bounds {
	return []engine.Bounds{mvcc.Bounds(engine.LockPrefix, sp), mvcc.Bounds(engine.MarkerPrefix, sp), mvcc.Bounds(engine.VersionPrefix, sp)}
}
