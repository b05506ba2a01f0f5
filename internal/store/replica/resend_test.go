package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestABulkyEntryIsNotSentAgainWhileItIsOnItsWayAndIsOnceItIsLost(t *testing.T) {
	t.Parallel()
	const bulkyBytes = 1 << 20
	c := newRig(t, 3)
	slow, writer := c.link(1, 3), c.client()
	slow.held = true
	writer.call(writer.own(txn.Prewrite(&kvrpcpb.PrewriteRequest{
		StartVersion: uint64(writer.start), PrimaryLock: []byte("k"), LockTtl: 60_000,
		Mutations: []*kvrpcpb.Mutation{{Key: []byte("k"), Value: make([]byte, 2*bulkyBytes)}},
	})))
	c.run(10 * time.Second)
	copies := 0
	for _, frame := range slow.frames {
		if len(frame) > bulkyBytes {
			copies++
		}
	}
	if copies != 1 {
		t.Fatalf("%d copies of the entry are on the link", copies)
	}
	slow.frames, slow.held = nil, false
	c.until("the follower has the entry", func() bool { return c.nodes[3].replica("k").log.Last() == c.nodes[1].replica("k").log.Last() })
}

// heldEntries counts the entries and the appends that wait on a link.
func (c *rig) heldEntries(l *link) (entries, appends int) {
	for _, encoded := range l.frames {
		frame, err := peers.DecodeFrame(encoded)
		c.must(err)
		for _, m := range frame.Messages {
			if m.Kind == peers.KindRaft && m.RaftType == raftpb.MsgApp {
				entries, appends = entries+len(m.Entries), appends+1
			}
		}
	}
	return entries, appends
}

// The follower is suspected, campaigns, and comes back with a queue of three seconds, beside a store that is cut off.
func TestASlowFollowerIsSentEachEntryOnce(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	keys := c.manyRanges(10)
	c.run(time.Second)
	c.isolate(2)
	c.run(time.Second)
	slow := c.link(1, 3)
	slow.held = true
	var answers []*answer
	for _, key := range keys {
		answers = append(answers, c.nodes[1].submit(c.client().prewrite(key)))
	}
	c.run(3 * time.Second)
	entries, appends := 0, 0
	for range 10 * time.Second / TickInterval {
		queue, share := slow.frames, min(len(slow.frames), 2)
		slow.frames = queue[:share:share]
		e, a := c.heldEntries(slow)
		entries, appends = entries+e, appends+a
		for _, encoded := range slow.frames {
			frame, err := peers.DecodeFrame(encoded)
			c.must(err)
			c.nodes[3].host.Receive(&frame)
		}
		slow.frames = queue[share:]
		c.run(TickInterval)
	}
	if entries != len(keys) || appends > 4*len(keys) || slices.ContainsFunc(answers, func(a *answer) bool { return !a.done }) {
		t.Fatalf("%d writes took %d entries in %d appends", len(keys), entries, appends)
	}
}

func TestEntriesThatAFollowerHasDroppedAreSentAgain(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	slow := c.link(1, 3)
	slow.held = true
	c.put("k")
	for i, encoded := range slow.frames { // No frame is missing, as when it has had no room for them.
		frame, err := peers.DecodeFrame(encoded)
		c.must(err)
		frame.Messages = nil
		slow.frames[i] = frame.Encode()
	}
	slow.held = false
	c.until("the follower has them", func() bool { return c.nodes[3].replica("k").log.Last() == c.nodes[1].replica("k").log.Last() })
}

func TestRefusalsOfAppendsThatWereUnderWayDrawOneCopy(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	out, back := c.link(1, 3), c.link(3, 1)
	out.held = true
	for range 5 {
		c.put("k")
	}
	written, _ := c.heldEntries(out)
	frame, err := peers.DecodeFrame(out.frames[0])
	c.must(err)
	frame.Messages = nil
	out.frames[0], back.held = frame.Encode(), true
	for _, l := range []*link{out, back} {
		for frames := l.frames; len(frames) > 0; frames = frames[1:] {
			l.frames, l.held = frames[:1:1], false
			c.settle()
			l.held = true
		}
	}
	c.nodes[1].host.replication.probeFollower(c.nodes[1].replica("k"), c.nodes[3].replica("k").id)
	c.settle()
	if again, _ := c.heldEntries(out); again != written {
		t.Fatalf("%d entries were sent again, of %d", again, written)
	}
}

// Each refusal comes only after the next probe, which has left out more.
func TestAFollowerWithASlowDiskGetsDroppedEntriesWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	leader, n, out := c.nodes[1].replica("k"), c.nodes[3], c.link(1, 3)
	out.held = true
	c.put("k")
	for i, encoded := range out.frames {
		frame, err := peers.DecodeFrame(encoded)
		c.must(err)
		frame.Messages = nil
		out.frames[i] = frame.Encode()
	}
	out.held = false
	leader.reportUnreachable(n.replica("k").id)
	dropped := leader.log.Last()
	for range 10 {
		n.diskHeld = true
		for range 3 * probeAgainAfter / TickInterval {
			c.put("k")
			c.run(TickInterval)
		}
		n.diskHeld = false
		c.turn()
	}
	if last := n.replica("k").log.Last(); last < dropped {
		t.Fatalf("its log ends at %d of %d", last, leader.log.Last())
	}
}
