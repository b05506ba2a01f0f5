package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// This file has the writers that commit in parts, and what the audit demands of them.

// sequencing is the state of a run that mixes sequenced commits with two-phase ones.
type sequencing struct {
	office *office                       // The oracle's present one. It is nil in other runs.
	stamps map[timestamp.TS]timestamp.TS // By start.
	voted  map[sequence.Part]bool
	sent   []*sequenced
	// idleStores are further stores that have a session, but no ranges. They give the run the pace and the fences of a large cluster.
	idleStores int
	// One transaction in twoPhaseOdds commits in two phases.
	twoPhaseOdds int
}

// mixProtocols has half of a run's transactions sent in parts, on two seeds of three.
func (w *world) mixProtocols(seed uint64) {
	if seed%3 != 0 {
		w.startSequencing(0)
	}
}

func (w *world) startSequencing(idleStores int) {
	w.sequencing = sequencing{stamps: map[timestamp.TS]timestamp.TS{}, voted: map[sequence.Part]bool{}, idleStores: idleStores, twoPhaseOdds: 2}
	w.office = w.newOffice(0)
}

// RunAmongManyStores is [Run] in a cluster so large that the sequencer makes no fences, and repeats the beats instead.
// At the smallest size it changes between the two ways whenever a session opens or breaks.
func RunAmongManyStores(seed uint64, logf func(format string, args ...any)) Result {
	w := newWorld(seed, logf)
	w.startSequencing(pick(w, 29, 100, 400))
	return w.run()
}

// partKinds are the ways in which a writer of parts behaves, the common ones repeated.
var partKinds = []string{"plain", "plain", "plain", "blind", "blind", "blind", "read earlier", "leaves a part out", "cancels", "repeats parts"}

// A sequenced is one transaction that is sent in parts.
type sequenced struct {
	*writer
	slot  int // In the history.
	parts []*kvrpcpb.PrewriteRequest
	// before is the oracle's latest timestamp when the parts are sent.
	before history.TS
}

func (a *actor) transactInParts(kind string) {
	var hot []byte
	if kind == "blind" && a.oneIn(2) {
		hot = a.keys[len(a.keys)-1]
	}
	a.sendInParts(a.begin(kind, hot))
}

func (a *actor) sendInParts(planned *writer) {
	t, kind := &sequenced{writer: planned}, planned.Kind
	var readAt uint64
	switch t.Blind = kind == "blind" || kind != "plain" && kind != "read earlier" && a.oneIn(2); {
	case t.Blind:
		readAt = sequence.Blind
		a.sleep(a.upTo(pick(a.world, 1, 1, 100*ms))) // Its start may have been taken beforehand.
	case kind == "read earlier":
		a.sleep(a.upTo(50 * ms))
		readAt, t.start = t.start, a.timestamp()
	}
	t.Kind, t.Outcome, t.slot = kind+" in parts", history.Unknown, len(a.history.Txns)
	a.history.Txns, a.locked, a.sent = append(a.history.Txns, t.Txn), append(a.locked, t.keys), append(a.sent, t)
	if t.Blind {
		a.locked[t.slot] = nil
	}
	t.divide(readAt)
	t.before = history.TS(a.control.last)
	sent := t.parts
	switch kind {
	case "leaves a part out":
		sent = sent[1:]
	case "cancels":
		sent = append(sent, cancelOf(pick(a.world, sent...)))
	}
	wait(a, 20*time.Second, func(done func(struct{})) {
		left := len(sent)
		for _, part := range sent {
			a.spawn(func(a *actor) {
				a.sleep(a.upTo(pick(a.world, 1, 1, 1, 1, 1, 1, 1, 100*ms)))
				t.send(a, part)
				if left--; left == 0 || t.Outcome == history.Committed {
					done(struct{}{})
				}
				if kind == "repeats parts" { // Perhaps after its records have been collected.
					a.sleep(a.upTo(2 * time.Second))
					t.ask(a, part)
				}
			})
		}
		if left == 0 {
			done(struct{}{})
		}
	})
}

// divide makes a part for each range, as far as control knows them. It sometimes makes two for one.
func (t *sequenced) divide(readAt uint64) {
	slices.SortFunc(t.mutations, func(a, b *kvrpcpb.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	var anchors [][]byte
	for _, m := range t.mutations {
		if n := len(anchors); n == 0 || !t.control.locate(anchors[n-1]).Range.Span().Contains(m.Key) || t.oneIn(8) {
			anchors, t.parts = append(anchors, m.Key), append(t.parts, partOf(t.start, m.Key, nil))
		}
		last := t.parts[len(t.parts)-1]
		last.Mutations = append(last.Mutations, m)
	}
	for _, part := range t.parts {
		part.Secondaries, part.ForUpdateTs = anchors, readAt
	}
}

func partOf(start uint64, anchor []byte, anchors [][]byte, mutations ...*kvrpcpb.Mutation) *kvrpcpb.PrewriteRequest {
	return sequence.Request(timestamp.TS(start), 0, anchors, anchor, mutations)
}

func cancelOf(part *kvrpcpb.PrewriteRequest) *kvrpcpb.PrewriteRequest {
	return partOf(part.StartVersion, part.PrimaryLock, part.Secondaries)
}

func (a *actor) prepare(part *kvrpcpb.PrewriteRequest) (reply *kvrpcpb.PrewriteResponse, doubt bool) {
	command := txn.Prepare(part)
	if refusal := txn.CheckPart(part, command.Bytes); refusal != nil {
		panic(refusal)
	}
	reply, _, doubt = call[kvrpcpb.PrewriteResponse](a, part.PrimaryLock, command)
	return reply, doubt
}

// ask sends a part or a cancel, and reports whether it was refused. It notes a commit or a drop, which are final.
func (t *sequenced) ask(a *actor, part *kvrpcpb.PrewriteRequest) (refused, doubt bool) {
	reply, doubt := a.prepare(part)
	if commit := reply.GetOnePcCommitTs(); commit != 0 {
		t.learn(history.Committed, history.TS(commit))
		return false, false
	}
	if reply != nil && reply.Errors[0].Retryable == sequence.Dropped {
		t.learn(history.Aborted, 0)
		return true, false
	}
	return reply != nil, doubt || reply == nil
}

// send sends a part for the first time. A refusal is the outcome only if no earlier copy can have been locked.
func (t *sequenced) send(a *actor, part *kvrpcpb.PrewriteRequest) {
	refused, doubt := t.ask(a, part)
	if len(part.Mutations) > 0 && (doubt || refused && t.Kind == "repeats parts in parts") {
		refused, _ = t.ask(a, cancelOf(part))
	}
	if refused {
		t.learn(history.Aborted, 0)
	}
}

// learn takes an outcome that one of the parts has been told. All must be told the same.
func (t *sequenced) learn(outcome history.Outcome, commit history.TS) {
	if commit != 0 && commit <= t.before {
		object("a stamp is false: %d was sent after %d had been handed out, and committed at %d", t.start, t.before, commit)
	}
	if t.Outcome == history.Unknown {
		t.Outcome, t.CommitTS, t.Return = outcome, commit, t.now
		t.history.Txns[t.slot] = t.Txn
		t.log("%s transaction %d on %q: %s at %d", t.Kind, t.start, t.keys, outcome, commit)
		t.count(fmt.Sprint(outcome, " in parts"), 1)
	} else if (outcome != t.Outcome || commit != t.CommitTS) && t.start >= uint64(t.lostUntil) {
		object("an answer is false: one part of %d was %s at %d, and another %s at %d", t.start, t.Outcome, t.CommitTS, outcome, commit)
	}
}

// settleParts gives the transactions whose writers never heard back the stamps that they may have committed at.
func (w *world) settleParts() {
	for _, t := range w.sent {
		if record := &w.history.Txns[t.slot]; record.Outcome == history.Unknown {
			record.CommitTS, record.Return = history.TS(w.stamps[timestamp.TS(t.start)]), w.now
		}
	}
}

// auditVote demands that a part votes in favour at most once, whoever leads its range.
func (w *world) auditVote(v sequence.Vote) {
	if v.Against {
		return
	}
	if w.voted[v.Part] && !w.restored {
		object("a vote is false: part %d of %d has voted before", v.Index, v.Start)
	}
	w.voted[v.Part] = true
}

const liarInParts = "liar in parts"

// lieInParts sends a part that lists another key as an anchor. It commits that key with the same
// start, but in two phases or with a list of its own. The part must not take that commit for its own.
func (a *actor) lieInParts() {
	t, slot := a.beginLie(liarInParts, 2)
	decoy, anchor := t.keys[0], t.keys[1]
	a.spawn(func(a *actor) {
		a.prepare(partOf(t.start, anchor, slices.SortedFunc(slices.Values([][]byte{decoy, anchor}), bytes.Compare), t.mutations[1]))
	})
	a.sleep(a.upTo(50 * ms))
	if t.keys = t.keys[:1]; a.oneIn(2) {
		a.prepare(partOf(t.start, decoy, t.keys, t.mutations[0]))
	} else if t.prewrite() {
		commit := a.timestamp()
		record := &a.history.Txns[slot]
		record.Strays = append(record.Strays, history.Stray{Key: history.Key(decoy), CommitTS: history.TS(commit)})
		t.sendStray(decoy, commit)
	}
	if p := a.running(a.control.locate(anchor).Leader); p != nil && !a.healed && a.oneIn(4) {
		a.breakSession(p.machine)
	}
	a.count("lies in parts", 1)
}

// settleLieInParts follows settleLie.
func (w *world) settleLieInParts(t *history.Txn) {
	t.Return = w.now
	t.Strays = append(t.Strays, history.Stray{Key: t.Writes[0].Key, CommitTS: history.TS(w.stamps[timestamp.TS(t.StartTS)])})
	if t.Fates[1] != 0 {
		object("a commit is false: a part of %d committed at %d, though another was never sent", t.StartTS, t.Fates[1])
	}
}
