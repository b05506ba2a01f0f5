package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	h "github.com/rangefeed/rangefeed/internal/lab/history"
)

func when(call, ret time.Duration) h.Interval { return h.Interval{Call: call, Return: ret} }
func val(s string) h.Value                    { return h.ValueOf([]byte(s)) }
func row(key h.Key, value string) h.Write     { return h.Write{Key: key, Value: val(value)} }
func put(ts h.TS, key, value string) h.Event  { return h.Put(ts, []byte(key), []byte(value)) }
func checkpoint(ts h.TS) h.Event              { return h.Event{Type: h.Checkpoint, TS: ts} }

// rolled makes the snapshot a rolling one, as well.
func rolled(also func(*h.History)) func(*h.History) {
	return func(x *h.History) {
		x.Conns[snapshot].Rolling = true
		also(x)
	}
}

func snapshotRow(key h.Key, value string) h.Event {
	return h.Event{Type: h.Row, Key: key, Value: val(value)}
}

func withBefore(e h.Event, before string) h.Event {
	e.Before = val(before)
	return e
}

// seal gives each checkpoint the count and digest of what the connection holds,
// as a server would that believed its own mistake.
func seal(c *h.Conn) {
	last := c.From
	for i := range c.Events {
		if cp := &c.Events[i]; cp.Type == h.Checkpoint {
			cp.Count, cp.Digest = 0, 0
			for _, e := range c.Events {
				if e.Type == h.Change && e.TS > last && e.TS <= cp.TS {
					cp.Count, cp.Digest = cp.Count+1, cp.Digest+e.Digest
				}
			}
			last = cp.TS
		}
	}
}

// The connections and transactions of the good history, by index.
const (
	first, resumed, byKey, snapshot, refused, named = 0, 1, 2, 3, 4, 5
	lostCommit, lostAbort, torn                     = 3, 4, 5
)

var long = strings.Repeat("long", 100)

// good returns a small history that keeps every promise and exercises every checker.
func good() *h.History {
	del := h.Delete(40, []byte("gone"))
	hist := &h.History{
		Process: "p", Retention: time.Hour,
		Banks: []h.Bank{{Accounts: h.Prefix("bank/"), Total: 10}},
		Txns: []h.Txn{
			{Interval: when(10, 20), StartTS: 11, CommitTS: 20, Outcome: h.Committed,
				Writes: []h.Write{row("bank/a", "4 x"), row("bank/b", "6 x"), row("k", "one")}},
			{Interval: when(21, 30), StartTS: 21, CommitTS: 30, Outcome: h.Committed, Writes: []h.Write{row("k", "")}},
			{Interval: when(31, 35), StartTS: 31, CommitTS: 35, Outcome: h.Aborted, AliveUntil: 33, EvictedBy: 37,
				Writes: []h.Write{row("k", "never")}},
			{Interval: when(36, 40), StartTS: 36, CommitTS: 40, Outcome: h.Unknown, Settled: h.Committed, SettledTS: 40,
				Writes: []h.Write{{Key: "gone"}, row("k", long)}},
			{Interval: when(41, 45), StartTS: 41, CommitTS: 45, Outcome: h.Unknown, Settled: h.Aborted,
				Writes: []h.Write{row("m", "lost"), row("n", "lost")}},
			// It comes after all that the feeds and reads cover. One stray was refused, and the other tore it.
			{Interval: when(80, 90), StartTS: 80, CommitTS: 85, Outcome: h.Committed,
				Writes: []h.Write{row("x", "primary"), row("y", "refused"), row("z", "apart")},
				Strays: []h.Stray{{Interval: when(86, 87), Key: "y", CommitTS: 82, Refused: true}, {Interval: when(88, 89), Key: "z", CommitTS: 87}},
				Fates:  []h.TS{85, 85, 87}},
		},
		Forgeries: []h.Forgery{{Field: "far", TS: 1000, Oracle: 90, Refused: true}, {Field: "overtaken by the oracle", TS: 89, Oracle: 90}},
		Stamps:    []h.Stamp{{Interval: when(1, 3), TS: 2}, {Interval: when(2, 4), TS: 1}, {Interval: when(50, 51), TS: 50}},
		Reads: []h.Read{
			{Interval: when(32, 33), TS: 32, Register: true, Rows: []h.Write{row("k", "")}},
			{Interval: when(52, 53), TS: 50, Final: true, Scan: &h.Span{},
				Rows: []h.Write{row("bank/a", "4 x"), row("bank/b", "6 x"), row("k", long)}},
		},
		Conns: []h.Conn{
			{Interval: when(5, 31), Lineage: "all", Request: h.Request{Resume: 2}, Accepted: true, From: 2, Ending: h.Broken,
				Events: []h.Event{put(20, "bank/a", "4 x"), put(20, "bank/b", "6 x"), put(20, "k", "one"), checkpoint(25), put(30, "k", "")}},
			{Interval: when(32, 60), Lineage: "all", Request: h.Request{Resume: 25, History: "of 25", Until: 50}, Accepted: true, From: 25, Ending: h.Ended,
				Events: []h.Event{put(30, "k", ""), checkpoint(30), del, put(40, "k", long), checkpoint(50)}},
			{Interval: when(32, 60), Lineage: "keyed", Accepted: true, From: 20, Ending: h.Broken,
				Request: h.Request{Resume: 20, ByKey: true, Before: true, Filter: h.Filter{Span: h.Span{Start: "c"}}},
				Events:  []h.Event{del, withBefore(put(30, "k", ""), "one"), checkpoint(35), withBefore(put(40, "k", long), ""), checkpoint(50)}},
			{Interval: when(32, 60), Lineage: "loader", Request: h.Request{Resume: 30, Snapshot: true}, Accepted: true, From: 30, Ending: h.Broken,
				Events: []h.Event{snapshotRow("bank/a", "4 x"), snapshotRow("bank/b", "6 x"), snapshotRow("k", ""), checkpoint(30),
					del, put(40, "k", long), checkpoint(50)}},
			{Interval: when(72, 73), Lineage: "late", Request: h.Request{Resume: 29}, Ending: h.TooOld, Horizon: 30},
			{Interval: when(72, 73), Lineage: "named", Request: h.Request{Consumer: "c"}, Accepted: true, From: 40, Ending: h.Broken},
		},
		Acks:        []h.Ack{{Interval: when(61, 62), Consumer: "c", TS: 40, OK: true}},
		Collections: []h.Collection{{Interval: when(70, 71), Horizon: 30, Force: true, OK: true}},
		Horizons:    []h.Horizon{{Interval: when(65, 66), Now: 60}, {Interval: when(74, 75), TS: 30, Now: 61}},
		Audits: []h.Audit{{Interval: when(76, 77), From: 30, Until: 50, Count: 2,
			Digest: del.Digest + put(40, "k", long).Digest}, {Interval: when(76, 77), From: 29, Until: 50, Horizon: 30}},
		Positions: []h.Position{
			{TS: 10, Lasting: true, Received: h.Total{Count: 1}, Stored: &h.Total{Count: 1}, Answer: h.Ended},
			{TS: 20, Received: h.Total{Count: 2}, Answer: h.Diverged},
			{TS: 20, Received: h.Total{Count: 2}, Down: true, Answer: h.Broken},
		},
		Goals: []h.Goal{{What: "catch up", Lineage: "all", Checkpoint: 50}, {What: "be ready"}, {What: h.NoExit}},
	}
	withTrial(calmMachine, heldFor(time.Second), calmMachine)(hist)
	for i := range hist.Conns {
		seal(&hist.Conns[i])
	}
	return hist
}

// edit replaces n events of a connection, starting at i.
func edit(conn, i, n int, with ...h.Event) func(*h.History) {
	return func(x *h.History) {
		c := &x.Conns[conn]
		c.Events = slices.Replace(c.Events, i, i+n, with...)
		seal(c)
	}
}

var badHistories = []struct {
	checker, story string
	spoil          func(*h.History)
}{
	{"complete", "a delete of an absent key is dropped", edit(resumed, 2, 1)},
	{"complete", "an empty value arrives as a delete", edit(resumed, 0, 1, h.Delete(30, []byte("k")))},
	{"complete", "one byte of a long value differs", edit(resumed, 3, 1, put(40, "k", long[1:]+"!"))},
	{"complete", "the feed stops short of its goal", edit(resumed, 2, 3)},
	{"complete", "half of an unsettled transaction arrives", func(x *h.History) {
		x.Txns[lostAbort].Settled = ""
		edit(resumed, 4, 0, put(45, "m", "lost"))(x)
	}},
	{"complete", "an unsettled transaction is in the store but in no feed", func(x *h.History) {
		x.Txns[lostAbort].Settled = ""
		x.Reads[1].Rows = append(x.Reads[1].Rows, row("m", "lost"), row("n", "lost"))
	}},
	{"nothing-else", "an aborted write arrives", edit(resumed, 2, 0, put(35, "k", "never"))},
	{"nothing-else", "a write that the store rolled back arrives", edit(resumed, 4, 0, put(45, "m", "lost"), put(45, "n", "lost"))},
	{"nothing-else", "a write arrives that nobody made", edit(resumed, 4, 0, put(47, "z", "?"))},
	{"nothing-else", "the store commits at another timestamp", func(x *h.History) { x.Txns[lostCommit].SettledTS = 39 }},
	{"duplicates-identical", "a change repeats on one connection", edit(resumed, 0, 0, put(30, "k", ""))},
	{"duplicates-identical", "a duplicate has other bytes", edit(first, 4, 1, put(30, "k", "other"))},
	{"ordered", "a version is skipped after the last checkpoint", edit(first, 4, 1, put(40, "k", long))},
	{"ordered", "a key goes backward", edit(byKey, 1, 3, put(40, "k", long), put(30, "k", ""))},
	{"ordered", "keys are swapped within a commit", edit(first, 0, 2, put(20, "bank/b", "6 x"), put(20, "bank/a", "4 x"))},
	{"checkpoint-complete", "a checkpoint overtakes a change at its very timestamp", edit(resumed, 0, 2, checkpoint(30), put(30, "k", ""))},
	{"checkpoint-final", "a duplicate follows a checkpoint", edit(resumed, 2, 0, put(30, "k", ""))},
	{"checkpoint-final", "a duplicate follows it after a reconnect", edit(resumed, 0, 0, put(20, "k", "one"))},
	{"checkpoints-increase", "a checkpoint repeats", edit(resumed, 1, 0, checkpoint(30))},
	{"checkpoints-increase", "a checkpoint equals the resume point", edit(resumed, 0, 0, checkpoint(25))},
	{"checkpoints-increase", "a snapshot ends above its timestamp", edit(snapshot, 3, 1, checkpoint(31))},
	{"resume-exact", "a change at the resume point is sent", edit(byKey, 0, 0, put(20, "k", "one"))},
	{"resume-exact", "a change just after it is not", edit(resumed, 0, 1)},
	{"resume-exact", "the server starts elsewhere", func(x *h.History) { x.Conns[resumed].From = 26 }},
	{"resume-exact", "a resume at the horizon is refused", func(x *h.History) { x.Conns[refused].Resume = 30 }},
	{"resume-exact", "a name stays refused after an acknowledgement above its mark", refusedForASnapshot(39)},
	{"resume-exact", "a name is refused for a mark that none of its snapshots has set", refusedForASnapshot(51)},
	{"resume-exact", "a good request is rejected", func(x *h.History) { x.Conns[refused].Ending = h.Rejected }},
	{"resume-exact", "an acknowledgement is forgotten", func(x *h.History) { x.Conns[named].From = 35 }},
	{"resume-exact", "a snapshot passes over a hold that stands", func(x *h.History) { x.Conns[named].From, x.Conns[named].Snapshot = 50, true }},
	{"resume-exact", "a consumer left behind is moved on with no snapshot", func(x *h.History) {
		x.Acks[0].TS, x.Conns[named].From = 25, 50
	}},
	{"resume-exact", "a consumer left behind gets a stale snapshot", func(x *h.History) {
		x.Acks[0].TS, x.Conns[named].From, x.Conns[named].Snapshot = 25, 45, true
	}},
	{"resume-exact", "a snapshot passes over a hold that a refused collection left standing", func(x *h.History) {
		x.Conns[named].From, x.Conns[named].Snapshot = 50, true
		x.Collections = append(x.Collections, h.Collection{Interval: when(70, 71), Horizon: 45, Force: true, Refused: true})
	}},
	{"resume-exact", "the feed runs past until", func(x *h.History) { x.Conns[byKey].Until = 35 }},
	{"refusal-never-gaps", "a resume below the horizon is served", func(x *h.History) { x.Conns[byKey].Interval = when(72, 80) }},
	{"refusal-never-gaps", "an audit below the horizon is answered", func(x *h.History) { x.Audits[0].From = 29 }},
	{"refusal-never-gaps", "an audit is told of a horizon that nobody forced", func(x *h.History) { x.Audits[1].Horizon = 41 }},
	{"refusal-never-gaps", "an overtaken reader skips ahead", edit(byKey, 1, 1)},
	{"refusal-never-gaps", "the horizon falls", func(x *h.History) { x.Horizons[1].TS = 29 }},
	{"refusal-never-gaps", "the horizon passes the retention unforced", func(x *h.History) { x.Collections[0].Force = false }},
	{"refusal-never-gaps", "a refused collection takes effect", func(x *h.History) { x.Collections[0].OK, x.Collections[0].Refused = false, true }},
	{"refusal-never-gaps", "other keys are served below a narrow refusal, though no consumer holds them apart", refusedNarrowly(h.Span{}, h.Prefix("k"))},
	{"refusal-never-gaps", "other keys are served below a narrow refusal of keys that the consumer reads too", refusedNarrowly(h.Span{End: "l"}, h.Prefix("k"))},
	{"refusal-never-gaps", "the same keys are served below a narrow refusal", refusedNarrowly(h.Prefix("k"), h.Prefix("bank/"))},
	{"refusal-never-gaps", "all keys are served below a narrow refusal", refusedNarrowly(h.Prefix("k"), h.Span{})},
	{"refusal-never-gaps", "the horizon of all keys is shown below a narrow refusal", func(x *h.History) {
		refusedNarrowly(h.Span{}, h.Prefix("k"))(x)
		x.Audits, x.Horizons = nil, good().Horizons
	}},
	{"refusal-never-gaps", "a narrow refusal passes a hold of its keys", func(x *h.History) {
		refusedNarrowly(h.Span{End: "l"}, h.Span{})(x)
		x.Audits, x.Conns[refused].Horizon = nil, 41
	}},
	{"refusal-never-gaps", "the horizon passes a hold", func(x *h.History) { x.Retention, x.Horizons[1].TS = 0, 41 }},
	{"recovers", "a lineage stays stuck", func(x *h.History) { x.Goals[0].Checkpoint = 51 }},
	{"recovers", "a lineage never connects", func(x *h.History) { x.Goals[0].Lineage = "late" }},
	{"recovers", "the cluster is never ready", func(x *h.History) { x.Goals[1].Missed = "no leader" }},
	{"timestamps-real-time", "a stale oracle answers", func(x *h.History) { x.Stamps[2].TS = 44 }},
	{"timestamps-real-time", "timestamps are dated before their calls", func(x *h.History) { x.Epoch = time.UnixMilli(1001) }},
	{"timestamps-real-time", "timestamps run ahead of the clock", func(x *h.History) { x.Epoch = time.UnixMilli(-1101) }},
	{"timestamps-real-time", "a timestamp is handed out twice", func(x *h.History) { x.Stamps[1].TS = 2 }},
	{"timestamps-real-time", "a timestamp lies below a checkpoint", func(x *h.History) { x.Conns[byKey].Events[4].At = 40 }},
	{"timestamps-real-time", "a feed from now starts in the past", func(x *h.History) { x.Conns[byKey].Resume = 0 }},
	{"no-node-stops", "a capture node ends", func(x *h.History) { x.Goals[2].Missed = "capture1 ended by itself" }},
	{"closed-stays-closed", "a secondary is committed below a checkpoint", func(x *h.History) {
		x.Conns[byKey].Events = append(x.Conns[byKey].Events, h.Event{Type: h.Checkpoint, TS: 87, At: 87})
	}},
	{"closed-stays-closed", "the audit and the writers know of a change that the feeds closed without", func(x *h.History) {
		for _, conn := range []int{resumed, byKey, snapshot} {
			x.Conns[conn].Events = slices.DeleteFunc(x.Conns[conn].Events, func(e h.Event) bool { return e.Key == "gone" })
		}
	}},
	{"no-writer-holds", "the checkpoint is held for 2.2 s", withTrial(calmMachine, heldFor(2200*time.Millisecond), calmMachine)},
	{"no-writer-holds", "a store hangs, and the control client with it", withTrial(calmMachine, pace{pulses: 30, takes: time.Second, behind: 30, fails: true}, calmMachine)},
	{"no-writer-holds", "a stall blocks the control client for 3 s", withStall(3, 50*time.Millisecond)},
	{"no-writer-holds", "a busy machine accounts for only a part of the hold",
		withTrial(calmMachine, pace{pulses: 100, takes: 600 * time.Millisecond, behind: 6, starved: 100 * time.Millisecond}, calmMachine)},
	{"no-writer-holds", "the machine takes the same quarter from the clients and the nodes, and that counts once", func(x *h.History) {
		held := heldFor(3 * time.Second)
		held.starved = pulseTime / 4
		withTrial(calmMachine, held, calmMachine)(x)
		withStrain(x, 4)
	}},
	{"no-writer-holds", "a flood takes the nodes' cores, but commits are quick and only the checkpoint is held", func(x *h.History) {
		withTrial(calmMachine, heldFor(3900*time.Millisecond), calmMachine)(x)
		withStrain(x, 2)
	}},
	{"no-writer-holds", "a flood takes the nodes' cores, and nothing commits for 3 s", func(x *h.History) {
		withStall(3, 0)(x)
		withStrain(x, 2)
	}},
	{"no-writer-holds", "an attack did not happen", func(x *h.History) {
		withTrial(calmMachine, calmMachine, calmMachine)(x)
		x.Phases[1].Missed = []string{"flood: its prewrite was shed"}
	}},
	{"no-writer-holds", "100 MB of locks hold it for 3.2 s", func(x *h.History) {
		withTrial(calmMachine, heldFor(3200*time.Millisecond), calmMachine)(x)
		x.Phases[1].LockedBytes = 100e6
	}},
	{"one-history", "an ordinary fault is taken for a restore", func(x *h.History) { x.Conns[first].Ending = h.Diverged }},
	{"one-history", "a position is accepted without its changes", func(x *h.History) {
		x.Positions[1].Answer, x.Positions[1].Stored = h.Ended, &h.Total{Count: 1}
	}},
	{"one-history", "a position is accepted with other changes", func(x *h.History) { x.Positions[0].Stored.Digest++ }},
	{"one-history", "a position older than the copies is refused", func(x *h.History) { x.Positions[0].Answer = h.Diverged }},
	{"one-history", "a lost position gets some other error", func(x *h.History) { x.Positions[1].Answer = h.Rejected }},
	{"one-history", "a cluster that is up never answers", func(x *h.History) { x.Positions[2].Down = false }},
	{"strays-contained", "a refused commit takes effect", func(x *h.History) { x.Txns[torn].Fates[1] = 82 }},
	{"strays-contained", "one key's stray commits another", func(x *h.History) { x.Txns[torn].Fates[1] = 87 }},
	{"strays-contained", "a stray undoes the primary's commit", func(x *h.History) { x.Txns[torn].Fates[0] = 0 }},
	{"strays-contained", "a transaction is torn though every stray was refused", func(x *h.History) {
		x.Txns[torn].Strays[1].Refused, x.Txns[torn].Fates[2] = true, 0
	}},
	{"complete", "a feed has a torn transaction as its client meant it, and not as the store has it", edit(byKey, 5, 0,
		put(85, "x", "primary"), put(85, "y", "refused"), put(85, "z", "apart"), checkpoint(90))},
	{"future-refused", "a timestamp that the oracle has not reached is accepted", func(x *h.History) { x.Forgeries[0].Refused = false }},
	{"returns-to-calm", "the checkpoint advances, but stays 700 ms old", withTrial(calmMachine, calmMachine, heldFor(700*time.Millisecond))},
	{"returns-to-calm", "commits stay slow", withTrial(calmMachine, calmMachine, pace{pulses: 100, takes: 500 * time.Millisecond})},
	{"returns-to-calm", "commits keep failing", withTrial(calmMachine, calmMachine, pace{pulses: 100, takes: pulseTime, fails: true})},
	{"returns-to-calm", "calm is too brief to tell", withTrial(calmMachine, calmMachine, pace{pulses: CalmPulses - 1, takes: pulseTime})},
	{"protocol", "the stream ends early", edit(resumed, 4, 1, checkpoint(49))},
	{"protocol", "a line is not JSON", func(x *h.History) { x.Conns[first].Ending = h.Garbled }},
	{"digests", "a count is off", func(x *h.History) { x.Conns[resumed].Events[1].Count++ }},
	{"digests", "a digest is off", func(x *h.History) { x.Conns[byKey].Events[4].Digest++ }},
	{"filters", "the end of a span is taken as inclusive", func(x *h.History) { x.Conns[byKey].End = "k" }},
	{"filters", "a key between two prefixes arrives", func(x *h.History) { x.Conns[first].Prefixes = [4]h.Key{"bank/", "z"} }},
	{"complete", "the second of two prefixes is dropped", func(x *h.History) {
		x.Conns[resumed].Prefixes, x.Conns[first].Prefixes = [4]h.Key{"bank/", "k"}, [4]h.Key{"bank/", "k"}
		for _, c := range []*h.Conn{&x.Conns[first], &x.Conns[resumed]} {
			c.Events = slices.DeleteFunc(c.Events, func(e h.Event) bool { return e.Key >= "c" })
			seal(c)
		}
	}},
	{"filters", "a partition is ignored", func(x *h.History) { x.Conns[first].Partitions = 1000 }},
	{"snapshots", "a row is missing", edit(snapshot, 2, 1)},
	{"snapshots", "rows are out of order", edit(snapshot, 0, 2, snapshotRow("bank/b", "6 x"), snapshotRow("bank/a", "4 x"))},
	{"snapshots", "one that is cut short has skipped a row", edit(snapshot, 1, 6, snapshotRow("k", ""))},
	{"snapshots", "a rolling one lacks a row", rolled(edit(snapshot, 2, 1))},
	{"snapshots", "a rolling one repeats a row", rolled(edit(snapshot, 2, 0, snapshotRow("k", "")))},
	{"snapshots", "a rolling one has a stale row", rolled(edit(snapshot, 2, 1, snapshotRow("k", "one")))},
	{"snapshots", "a rolling one has a row after its end", rolled(edit(snapshot, 2, 2, checkpoint(30), snapshotRow("k", "")))},
	{"snapshots", "a rolling one has a change before its row", rolled(edit(snapshot, 2, 0, h.Delete(40, []byte("k"))))},
	{"snapshots", "a row is stale", edit(snapshot, 2, 1, snapshotRow("k", "one"))},
	{"snapshots", "a row comes twice", edit(snapshot, 2, 0, snapshotRow("k", ""))},
	{"snapshots", "a change comes among the rows", edit(snapshot, 3, 2, h.Delete(40, []byte("gone")), checkpoint(30))},
	{"before-values", "an empty previous value is left out", edit(byKey, 3, 1, put(40, "k", long))},
	{"audits", "the digest differs", func(x *h.History) { x.Audits[0].Digest++ }},
	{"audits", "one at the horizon is refused", func(x *h.History) { x.Audits[1].From = 30 }},
	{"captures-agree", "one node has a change that another lacks", edit(byKey, 4, 0, put(47, "z", "?"))},
	{"replay-equals-store", "the store has a key that the feed lacks", func(x *h.History) {
		x.Reads[1].Rows = append(x.Reads[1].Rows, row("z", "?"))
	}},
	{"no-commit-lost", "the store has gone back", func(x *h.History) { x.Reads[1].Rows[2] = row("k", "") }},
	{"snapshot-isolation", "a read misses a commit", func(x *h.History) { x.Reads[0].Rows[0] = row("k", "one") }},
	{"snapshot-isolation", "an update is lost", func(x *h.History) { x.Txns[1].StartTS = 19 }},
	{"living-spared", "a lock is rolled back before its time", func(x *h.History) { x.Txns[2].AliveUntil = 38 }},
	{"bank-total", "a scan sees half a transfer", func(x *h.History) { x.Reads[1].Rows[0] = row("bank/a", "3 y") }},
	{"bank-total", "a snapshot sees half a transfer", edit(snapshot, 0, 1, snapshotRow("bank/a", "3 y"))},
	{"oracle-linearizable", "the oracle goes backward", func(x *h.History) { x.Stamps[1].Interval = when(4, 5) }},
	{"keys-linearizable", "a read is stale by the clock, though right for its timestamp", func(x *h.History) {
		x.Reads[0].TS, x.Reads[0].Rows[0] = 25, row("k", "one")
	}},
}

func TestGoodHistoryPassesAndExercisesEveryChecker(t *testing.T) {
	report := Run(Options{}, good())
	for _, r := range report.Results {
		if r.Violations > 0 || r.Checked == 0 {
			t.Fatalf("%s:\n%s", r.Name, report)
		}
	}
}

func TestEveryCheckerRejectsBadHistories(t *testing.T) {
	shownToFail := map[string]bool{}
	for _, bad := range badHistories {
		t.Run(bad.checker+"/"+bad.story, func(t *testing.T) {
			hist := good()
			bad.spoil(hist)
			report := Run(Options{}, hist)
			if together := Run(Options{Workers: len(checkers)}, hist); together.String() != report.String() {
				t.Errorf("the checkers say otherwise when they run at once:\n%s", together)
			}
			if err := report.Err(); err == nil || !strings.Contains("\n"+err.Error(), "\n"+bad.checker+" is broken") {
				t.Errorf("not caught:\n%s", report)
			}
		})
		shownToFail[bad.checker] = true
	}
	for _, c := range checkers {
		if !shownToFail[c.name] {
			t.Errorf("no bad history shows that %s can fail", c.name)
		}
	}
}

func TestUnsettledTransactionsMayGoEitherWay(t *testing.T) {
	hist := good()
	hist.Txns[lostCommit].Settled, hist.Txns[lostAbort].Settled = "", ""
	report := Run(Options{}, hist)
	if report.Err() != nil || report.Unsettled != 2 || report.Committed != 4 {
		t.Fatal(report)
	}
}

// refusedNarrowly has a reader of the bank refused with the unforced horizon 35. The named consumer
// holds some keys, and an audit of some from 30 is answered afterwards.
func refusedNarrowly(held, audited h.Span) func(*h.History) {
	return func(x *h.History) {
		x.Retention, x.Horizons, x.Audits = 0, x.Horizons[:1], x.Audits[:1]
		x.Conns[refused].Span, x.Conns[refused].Horizon = h.Prefix("bank/"), 35
		x.Conns[named].Span = held
		a := &x.Audits[0]
		a.Span, a.Until, a.Count, a.Digest = audited, 31, 0, 0
	}
}

func TestAConsumersKeysMayBeServedBelowTheRefusalOfOthers(t *testing.T) {
	hist := good()
	refusedNarrowly(h.Prefix("k"), h.Prefix("k"))(hist)
	if err := Run(Options{}, hist).Err(); err != nil {
		t.Fatal(err)
	}
}

// refusedForASnapshot refuses the named connection, which has acknowledged 40 and whose snapshot had ended before 50.
func refusedForASnapshot(mark int) func(*h.History) {
	return func(x *h.History) {
		x.Conns[snapshot].Consumer, x.Conns[snapshot].Interval = "c", when(32, 49)
		c := &x.Conns[named]
		c.Accepted, c.Ending, c.Error = false, h.Rejected, fmt.Sprint("it began a snapshot; acknowledge any checkpoint above ", mark)
	}
}

func TestANameMayBeRefusedUntilItHasPassedItsSnapshotsMark(t *testing.T) {
	hist := good()
	refusedForASnapshot(40)(hist)
	if err := Run(Options{}, hist).Err(); err != nil {
		t.Fatal(err)
	}
}

func TestConsumerLeftBehindMayTakeAFreshSnapshot(t *testing.T) {
	hist := good()
	hist.Acks[0].TS, hist.Conns[named].From, hist.Conns[named].Snapshot = 25, 50, true
	if err := Run(Options{}, hist).Err(); err != nil {
		t.Fatal(err)
	}
}

func TestClocksOfDifferentMachinesAreNeverCompared(t *testing.T) {
	here := good()
	there := &h.History{Process: "q", Txns: []h.Txn{here.Txns[1]}}
	there.Txns[0].Interval = when(time.Hour, 2*time.Hour)
	here.Txns = slices.Delete(here.Txns, 1, 2)
	if err := Run(Options{}, here, there).Err(); err != nil {
		t.Fatal(err)
	}
	if Run(Options{}, here).Err() == nil {
		t.Fatal("passed without the other machine's writes")
	}
	there.Stamps = []h.Stamp{{TS: 20}}
	if Run(Options{}, here, there).Err() == nil {
		t.Fatal("two machines were given one timestamp, and that passed")
	}
}

func TestSearchTimeoutIsNotAPass(t *testing.T) {
	hist := &h.History{}
	for i := range 200 { // All concurrent, and in the order that is worst to search.
		hist.Stamps = append(hist.Stamps, h.Stamp{Interval: when(time.Duration(i), 1000), TS: h.TS(1000 - i)})
	}
	report := Run(Options{SearchTimeout: time.Millisecond}, hist)
	i := slices.IndexFunc(report.Results, func(r Result) bool { return r.Name == "oracle-linearizable" })
	if r := report.Results[i]; r.Timeouts != 1 || r.Checked != 0 || !strings.Contains(report.String(), "UNDECIDED") {
		t.Fatal(report)
	}
}
