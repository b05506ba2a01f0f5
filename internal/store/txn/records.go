package txn

import (
	"cmp"

	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// untouchedSince reports whether key is known, without a read, to have no
// version at or above ts.
func (r *Range) untouchedSince(key []byte, ts timestamp.TS) bool {
	return ts > r.Table.LastWrite || ts > r.Table.LastLoaded && ts > r.Applier.recent.bound(key)
}

// A record is what a key's versions say of a transaction that holds no lock on it.
type record struct {
	// commit is the timestamp at which the transaction committed the key, or zero.
	commit timestamp.TS
	// rolledBack says that it has a rollback record, and no commit.
	rolledBack bool
	// winner is the first commit by another transaction since it began, without its value.
	winner mvcc.Version
	// stamp is zero, or the commit timestamp of a part with the same start whose anchor was this key. digest names its transaction.
	stamp  timestamp.TS
	digest string
}

// barred reports whether a two-phase transaction has not committed the key, and can never lock it.
// Another's commit bars it as surely as a rollback record would, since each prewrite of the
// key will meet that conflict. Where the protocol is not known, see [record.barsAnchor].
func (rec record) barred() bool { return rec.rolledBack || rec.winner.Kind != 0 }

// readRecord reads key's record from a cursor that begins at start. If the transaction
// committed, its commit is the first since it began, as it held the lock until then.
func readRecord(c *mvcc.Cursor, key []byte, start timestamp.TS) record {
	first, rolledBack := c.Since(key)
	rec := record{rolledBack: rolledBack, winner: first}
	if first.Kind == 0 {
		return rec
	}
	if rec.stamp, rec.digest = c.Stamp(key); first.Start == start {
		// An earlier leader that had collected the commit as garbage may have written a
		// rollback record, and that must not hide a commit that we still have.
		rec.commit, rec.rolledBack, rec.winner = first.TS, false, mvcc.Version{}
	}
	return rec
}

// recordOf is what readRecord would return if v were its key's only version.
func recordOf(v mvcc.Version, start timestamp.TS) record {
	switch {
	case v.TS < start || v.Kind == mvcc.Signature:
		return record{}
	case v.Kind == mvcc.Stamp && v.TS == start:
		return record{stamp: v.Start, digest: string(v.Value)}
	case v.Kind == mvcc.Stamp:
		return record{}
	case v.Kind == mvcc.Rollback:
		return record{rolledBack: v.TS == start}
	case v.Start == start:
		return record{commit: v.TS}
	}
	return record{winner: bare(v)}
}

// bare leaves out what would keep a whole entry of the log in memory.
func bare(v mvcc.Version) mvcc.Version {
	v.Key, v.Value = nil, nil
	return v
}

// merge returns what readRecord would, given the versions behind both records.
func (rec record) merge(other record) record {
	if other.firstCommit() < rec.firstCommit() {
		rec, other = other, rec
	}
	if cmp.Or(other.stamp, timestamp.Max) < cmp.Or(rec.stamp, timestamp.Max) {
		rec.stamp, rec.digest = other.stamp, other.digest
	}
	rec.rolledBack = rec.commit == 0 && (rec.rolledBack || other.rolledBack)
	return rec
}

// firstCommit returns the timestamp of anybody's first commit since the start, or the highest if there is none.
func (rec record) firstCommit() timestamp.TS { return cmp.Or(rec.commit, rec.winner.TS, timestamp.Max) }

// records answers one transaction's questions about some keys during one evaluation. It never reads the
// engine. Where memory has no answer it gives the zero one, and close then asks for a [Lookup]. So an
// evaluation must change nothing on the strength of an answer, and must return what close does.
type records struct {
	r     *Range
	keys  [][]byte
	start timestamp.TS
	open  []question
}

func (r *Range) records(keys [][]byte, start timestamp.TS) records {
	return records{r: r, keys: keys, start: start}
}

func (rs *records) of(key []byte) record {
	if rs.r.untouchedSince(key, rs.start) {
		return record{}
	}
	if f := rs.r.Past.find(key, rs.start); f != nil && f.hasRecord {
		return f.record
	}
	rs.open = append(rs.open, question{key: key})
	return record{}
}

// exists reports whether key had a value when the transaction began.
func (rs *records) exists(key []byte) bool {
	if f := rs.r.Past.find(key, rs.start); f != nil && f.hasLast {
		return f.last.Kind == mvcc.Put
	}
	rs.open = append(rs.open, question{key: key, aboutLast: true})
	return false
}

// close returns out if every question had an answer, and otherwise a lookup in its place.
func (rs *records) close(out Outcome) Outcome {
	if len(rs.open) == 0 {
		return out
	}
	r := rs.r
	r.Seeks += len(rs.open)
	if r.Past == nil {
		r.Past = &Past{watches: &r.Applier.watches, facts: map[subject]*facts{}}
	}
	// Memory may forget that a key is untouched, and a command with many keys would then never stop asking.
	for _, key := range rs.keys {
		if r.untouchedSince(key, rs.start) {
			r.Past.watch(key, rs.start).hasRecord = true
		}
	}
	for i, q := range rs.open {
		rs.open[i].facts = r.Past.watch(q.key, rs.start)
	}
	return Outcome{Lookup: &Lookup{start: rs.start, questions: rs.open}}
}
