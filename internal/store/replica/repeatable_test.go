package replica

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A writer that breaks the protocol may tear its own transaction, but must not change what others have read.

// getPast reads z for a client that has been told that it may pass a transaction's locks.
func getPast(start, ts timestamp.TS) txn.Command {
	return txn.Get(&kvrpcpb.GetRequest{Context: &kvrpcpb.Context{ResolvedLocks: []uint64{uint64(start)}}, Key: []byte("z"), Version: uint64(ts)})
}

// checkRead fails if a read of z at ts has given an answer that is not what the store ends up with.
func (c *rig) checkRead(read *answer, ts timestamp.TS) {
	c.Helper()
	c.until("the read is answered", func() bool { return read.done })
	c.must(read.err)
	c.run(time.Second)
	var found bool
	var refusal *kvrpcpb.KeyError
	switch reply := read.reply.(type) {
	case *kvrpcpb.GetResponse:
		found, refusal = !reply.NotFound, reply.Error
	case *kvrpcpb.ScanResponse:
		for _, p := range reply.Pairs {
			found, refusal = true, p.Error
		}
	}
	view, _ := c.leader("z").host.View()
	defer view.Close()
	value, there, err := mvcc.Get(view, []byte("z"), ts)
	if c.must(err); refusal == nil && found != there {
		c.Fatalf("a read at %d got {%v}, and the key now has %q there", ts, read.reply, value)
	}
}

func TestACommitTimestampTakenDuringItsPrewriteChangesNoRead(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]func(timestamp.TS) txn.Command{
		"get": func(ts timestamp.TS) txn.Command { return get("z", ts) },
		"scan": func(ts timestamp.TS) txn.Command {
			return txn.Scan(&kvrpcpb.ScanRequest{Limit: 10, Version: uint64(ts)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			n, hasty := c.nodes[1], c.client()
			hasty.old = true // So no push overtakes it.
			c.holdDisks(true)
			prewrite := n.submit(hasty.prewrite("z"))
			c.run(TickInterval)
			commit, ts := c.now(), c.now()
			read := &answer{}
			n.host.Submit(&Request{Range: n.replica("z").rangeID, Command: command(ts), Done: func(reply any, err error) { *read = answer{true, reply, err} }})
			c.run(3 * TickInterval)
			c.holdDisks(false)
			c.until("the key is locked", func() bool { return prewrite.done })
			hasty.commit("z", commit)
			c.checkRead(read, ts)
		})
	}
}

func TestAReadWaitsForNoPrewriteOfOtherKeysOrOfLaterCommits(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n, before := c.nodes[1], c.now()
	c.run(TickInterval)
	c.holdDisks(true)
	n.submit(c.client().prewrite("z"))
	c.run(TickInterval)
	earlier, other := n.submit(get("z", before)), n.submit(get("a", c.now()))
	if c.run(3 * TickInterval); !earlier.done || !other.done {
		t.Fatalf("a read from before the prewrite got %+v, and one of another key %+v", earlier, other)
	}
}

func TestASecondaryDoesNotCommitBelowAReaderThatHasPushedItsPrimary(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	n := c.nodes[1]
	n.mute = true
	liar := c.client().lock("a", "z")
	c.run(TickInterval)
	commit, ts := c.now(), c.now()
	check := &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: []byte("a"), LockTs: uint64(liar.start), CallerStartTs: uint64(ts)}
	if status := c.call(txn.CheckStatus(check)).(*kvrpcpb.CheckTxnStatusResponse); status.Action != kvrpcpb.Action_MinCommitTSPushed {
		t.Fatalf("the reader was told %v", status)
	}
	read := n.submit(getPast(liar.start, ts))
	c.until("the read is answered", func() bool { return read.done })
	liar.tryCommit("z", commit)
	c.checkRead(read, ts)
}

// The primary's answer may come while the writer's own word, which contradicts it, is being replicated.
func TestAReadDoesNotPassASecondaryThatIsEndingAgainstItsPrimary(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(liar *client, commit timestamp.TS) txn.Command{
		"committed below a push": func(liar *client, commit timestamp.TS) txn.Command { return liar.commitOf("z", commit) },
		"rolled back after the commit": func(liar *client, commit timestamp.TS) txn.Command {
			liar.commit("a", commit)
			return liar.own(rollbackOf("z", liar.start))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			c.split("m")
			n := c.nodes[1]
			n.mute = true
			liar := c.client().lock("a", "z")
			commit, ts := c.now(), c.now()
			ending := lie(liar, commit)
			c.holdDisks(true)
			n.submit(ending)
			n.mute = false
			c.run(10 * TickInterval)
			read := n.submit(getPast(liar.start, ts))
			c.run(3 * TickInterval)
			c.holdDisks(false)
			c.checkRead(read, ts)
		})
	}
}

// While the key that z names as its primary is a secondary, z is disowned. Once that key has committed, it no longer is.
func TestAReadDoesNotPassALockThatOnlyThisLeaderTakesToBeDisowned(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	n := c.nodes[1]
	n.mute = true
	liar := c.client()
	liar.primary = "b"
	liar.lock("a")
	liar.primary = "a"
	liar.lock("z")
	commit, ts := c.now(), c.now()
	c.run(TickInterval)
	h := n.replica("z").table.Holders()[0]
	n.host.Push([]txn.Push{{ID: h.ID}}, func(answers []txn.Status) { h.Learn(answers[0]) })
	liar.commit("a", commit)
	read := n.submit(getPast(liar.start, ts))
	c.settle()
	c.lead("z", 2)
	if c.until("the read ends", func() bool { return read.done }); read.err == nil {
		c.checkRead(read, ts)
	}
}

// A new lock lowers the bound of its holder, which must not undo what a reader was told of the others.
func TestALatePrewriteDoesNotLetASecondaryCommitBelowAReader(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.split("m")
	n := c.nodes[1]
	n.mute = true
	liar := c.client().lock("a", "z")
	c.holdDisks(true)
	late := n.submit(liar.prewrite("y"))
	c.run(TickInterval)
	commit, ts := c.now(), c.now()
	c.run(5 * TickInterval)
	h := n.replica("z").table.Holders()[0]
	n.host.Push([]txn.Push{{ID: h.ID}}, func(answers []txn.Status) { h.Learn(answers[0]) })
	read := n.submit(getPast(liar.start, ts))
	if c.run(3 * TickInterval); !read.done || late.done {
		t.Fatalf("the read got %+v, and the prewrite %+v", read, late)
	}
	c.holdDisks(false)
	c.until("the key is locked", func() bool { return late.done })
	liar.tryCommit("z", commit)
	c.checkRead(read, ts)
}
