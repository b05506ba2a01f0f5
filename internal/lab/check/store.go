package check

import (
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// noCommitLost compares the final read of the store with what was committed.
func noCommitLost(w *world, r *Result) {
	for h, read := range w.reads() {
		if read.Final {
			w.checkRead(h, read, r)
		}
	}
}

// snapshotIsolation checks that every other read saw exactly the commits at or
// below its timestamp, and that no two writers of a key overlapped.
func snapshotIsolation(w *world, r *Result) {
	for h, read := range w.reads() {
		if !read.Final {
			w.checkRead(h, read, r)
		}
	}
	for _, v := range w.versions {
		if earlier := w.latest(v.key, v.ts-1); !r.expect(v.txn.Blind || earlier.ts < v.txn.StartTS) {
			r.explain("%s committed %s over %s, which it had not seen", v.txn, v.position, earlier.position)
		}
	}
}

// livingSpared checks that no transaction was rolled back within its time to live.
func livingSpared(w *world, r *Result) {
	for _, t := range w.txns {
		if t.AliveUntil != 0 && t.CommitTS != 0 && !r.expect(t.EvictedBy == 0 || t.EvictedBy >= t.AliveUntil) {
			r.explain("%s had been rolled back by %d, but was to live until %d: %s", t, t.EvictedBy, t.AliveUntil, t.Error)
		}
	}
}

func (w *world) checkRead(h *history.History, read *history.Read, r *Result) {
	got, want := state{}, state{}
	for _, row := range read.Rows {
		if _, twice := got[row.Key]; twice && !r.expect(false) {
			r.explain("%s read %s twice in one scan at %d", h.Process, row.Key, read.TS)
		}
		got[row.Key] = row.Value
		want.set(row.Key, w.latest(row.Key, read.TS).value)
	}
	if read.Scan != nil {
		want = w.stateAt(read.TS, history.Filter{Span: *read.Scan})
	}
	for _, key := range keysOf(got, want) {
		if !r.expect(got[key] == want[key]) {
			r.explain("%s read %s = %s as of %d at %.3fs, want %s of version %d",
				h.Process, key, got[key], read.TS, read.Call.Seconds(), want[key], w.latest(key, read.TS).ts)
		}
	}
}

// replayEqualsStore builds a copy of the store from each lineage alone, and
// compares it with the final read. The writers' records play no part, beyond
// saying which lineages began with nothing to know.
func replayEqualsStore(w *world, r *Result) {
	for _, read := range w.reads() {
		if !read.Final || read.Scan == nil {
			continue
		}
		for _, l := range w.lineages {
			first := l.conns[0]
			if first.From > read.TS || l.reached < read.TS || !first.Snapshot && len(w.stateAt(first.From, first.Filter)) > 0 {
				continue
			}
			replica, store := l.replay(read.TS), state{}
			for _, row := range read.Rows {
				store.set(row.Key, row.Value)
			}
			for _, key := range keysOf(replica, store) {
				if first.Picks(key) && read.Scan.Has(key) && !r.expect(replica[key] == store[key]) {
					r.explain("replaying %s to %d gives %s = %s, but the store has %s", l, read.TS, key, replica[key], store[key])
				}
			}
		}
	}
}

// replay applies what arrived, in the order of its arrival, up to ts.
func (l *lineage) replay(ts history.TS) state {
	replica := state{}
	for _, c := range l.conns {
		if c.Snapshot {
			clear(replica)
		}
		for _, e := range c.Events {
			if e.Type != history.Checkpoint && e.TS <= ts {
				replica.set(e.Key, e.Value)
			}
		}
	}
	return replica
}

// audits checks the stores' counts and digests against the committed writes.
func audits(w *world, r *Result) {
	for _, h := range w.histories {
		for _, a := range h.Audits {
			if a.Horizon != 0 {
				if !r.expect(a.From < a.Horizon) {
					r.explain("the audit from %d was refused, which is not below the horizon %d that it was told", a.From, a.Horizon)
				}
				continue
			}
			var count, digest uint64
			allKnown := true
			for v := range w.versions.between(a.From, a.Until, a.Filter) {
				sum, known := w.sumOf(v)
				count, digest, allKnown = count+1, digest+sum, allKnown && known
			}
			if !r.expect(a.Count == count && (a.Digest == digest || !allKnown)) {
				r.explain("the audit of (%d, %d] in %v gave %d changes with digest %016x, want %d with %016x",
					a.From, a.Until, a.Filter, a.Count, a.Digest, count, digest)
			}
		}
	}
}

// sumOf returns a version's term in a digest. A long value is kept only as its
// hash, so its term is known only if a consumer received those very bytes.
func (w *world) sumOf(v version) (sum uint64, known bool) {
	if v.value == history.Absent {
		return history.Sum(v.ts, 'D', []byte(v.key), nil), true
	}
	if value, ok := v.value.Literal(); ok {
		return history.Sum(v.ts, 'P', []byte(v.key), []byte(value)), true
	}
	if e := w.seen[v.position]; e != nil && e.Value == v.value {
		return e.Digest, true
	}
	return 0, false
}

// bankTotal checks that the accounts add up in every scan and snapshot that has
// them all.
func bankTotal(w *world, r *Result) {
	for _, owner := range w.histories {
		for _, bank := range owner.Banks {
			for _, read := range w.reads() {
				if read.Scan != nil && read.Scan.Covers(bank.Accounts) {
					checkTotal(bank, read.TS, read.Rows, r)
				}
			}
			for _, c := range w.conns {
				if !c.Snapshot || c.snapshotEnd() == len(c.Events) || c.Partitions > 1 || !c.Covers(bank.Accounts) {
					continue
				}
				var rows []history.Write
				for _, e := range c.all(history.Row) {
					rows = append(rows, history.Write{Key: e.Key, Value: e.Value})
				}
				checkTotal(bank, c.From, rows, r)
			}
		}
	}
}

func checkTotal(bank history.Bank, ts history.TS, rows []history.Write, r *Result) {
	var total, accounts int64
	for _, row := range rows {
		if bank.Accounts.Has(row.Key) {
			text, _ := row.Value.Literal()
			digits, _, _ := strings.Cut(text, " ")
			balance, _ := strconv.ParseInt(digits, 10, 64) // Nonsense counts as nothing, and so shows.
			total, accounts = total+balance, accounts+1
		}
	}
	if accounts > 0 && !r.expect(total == bank.Total) { // With none, the bank has not opened yet.
		r.explain("%d accounts under %s hold %d as of %d, want %d", accounts, bank.Accounts.Start, total, ts, bank.Total)
	}
}
