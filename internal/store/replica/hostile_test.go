package replica

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// busyRig has two ranges on three of its four stores, a commit and a lock.
func busyRig(t *testing.T) *rig {
	c := newRig(t, 4)
	c.split("m")
	c.put("a")
	c.client().lock("k")
	return c
}

// stillWorks demands a commit in each half of the keys, also after a restart.
func (c *rig) stillWorks() {
	for _, key := range []string{"b", "y"} {
		c.run(time.Second)
		c.put(key)
		for _, n := range c.running() {
			n.losePower(0)
		}
		for _, n := range c.nodes[1:] {
			n.start()
		}
	}
	c.put("c")
}

// A step goes through the log, so one that cannot be applied would stop every replica for good.
func FuzzAStepIsRefusedOrLeavesEveryKeyServed(f *testing.F) {
	split := func(key string, id uint64) *pb.StepRequest {
		return &pb.StepRequest{Step: &pb.StepRequest_Split{Split: &pb.Split{Keys: [][]byte{[]byte(key)}, RangeIds: []uint64{id}}}}
	}
	for _, step := range []*pb.StepRequest{
		{}, split("d", 3), split("d", 0), split("d", 1), split("d", 2), transferTo(2), removal(2),
		addLearner(4), addLearner(1 << 40), enterJoint(), enterJoint(1, 2, 3), enterJoint(1, 2, 4), enterJoint(1, 2, 2), leaveJoint(),
		{Step: &pb.StepRequest_Merge{Merge: &pb.Range{Id: 2, Version: 2, ConfVersion: 1}}},
	} {
		f.Add(marshal(nil, step))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var step pb.StepRequest
		if proto.Unmarshal(encoded, &step) != nil {
			return
		}
		c := busyRig(t)
		response := c.begin("", &step)
		c.until("the step ends", func() bool { return *response != nil })
		c.stillWorks()
	})
}

func FuzzAPushIsAnsweredAndLeavesEveryKeyServed(f *testing.F) {
	f.Add("k", int64(-1), false)
	f.Add("k", int64(-1), true)
	f.Add("j", int64(0), true)
	f.Add("", int64(-1<<62), true)
	f.Fuzz(func(t *testing.T, primary string, start int64, abandoned bool) {
		c, answered := busyRig(t), false
		lock := c.client().lock("j")
		// The start is counted from a live transaction's.
		push := txn.Push{ID: txn.ID{Primary: primary, Start: lock.start + timestamp.TS(start)}, Abandoned: abandoned}
		c.nodes[1].host.Push([]txn.Push{push}, func([]txn.Status) { answered = true })
		c.until("it is answered", func() bool { return answered })
		c.stillWorks()
	})
}

// A peer that lies is outside the fault model, and may trip an assertion, ours or Raft's.
// But the store must stop because it has noticed, and not by accident.
func mayAssert(t *testing.T) {
	if accident, ok := recover().(runtime.Error); ok {
		t.Fatalf("%v\n%s", accident, debug.Stack())
	}
}

// runDeceived is run, but lets stores that have believed a lie argue over it without end.
func (c *rig) runDeceived() {
	for range time.Second / TickInterval {
		for c.tick(); c.turns < 20 && c.turn(); {
		}
	}
}

func FuzzAPeersMessagesAreTakenOrTripAnAssertion(f *testing.F) {
	one, two := pb.ReplicaID(1, 1), pb.ReplicaID(1, 2)
	for _, m := range []peers.Message{
		{RaftType: raftpb.MsgApp, Term: 9, LogTerm: firstTerm, Index: firstIndex, Commit: 7, Entries: someEntries(firstIndex)},
		{RaftType: raftpb.MsgAppResp, Term: 7, Index: 8, Hint: 6, Reject: true},
		{RaftType: raftpb.MsgPreVote, Term: 9, LogTerm: 8, Index: 20, Commit: 9, Hint: 7},
		{RaftType: raftpb.MsgHeartbeat, Term: 9, Commit: 9, Shared: 9},
		*rejoin.Query{Incarnation: 2}.Message(), *rejoin.Answer{Incarnation: 2, Term: 7}.Message(),
		{Kind: peers.KindFrozen, Term: 1}, {Kind: peers.KindThaw, Index: 1, Commit: 1}, {Kind: peers.KindRemoved}, {Kind: peers.KindUncopied, Term: 7}, {Kind: peers.KindNotLeading, Term: 7},
	} {
		m.Range, m.From, m.To = 1, two, one
		f.Add((&peers.Frame{Grants: []peers.Grant{{Range: 1, From: two, Term: 7}}, Messages: []peers.Message{m}}).Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		frame, err := peers.DecodeFrame(encoded)
		if err != nil {
			return
		}
		c := busyRig(t)
		// The header has a test of its own, and would turn nearly every frame away.
		for _, g := range frame.Grants {
			c.nodes[1].host.roles.receiveGrant(g)
		}
		defer mayAssert(t)
		for i := range frame.Messages {
			c.nodes[1].host.inbox.receive(&frame.Messages[i])
		}
		c.run(time.Second)
	})
}

func FuzzASnapshotsHeaderIsRefusedOrTakenOrTripsAnAssertion(f *testing.F) {
	voters := []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3)}
	for _, image := range []*pb.RangeImage{
		{Range: &pb.Range{Id: 1, Version: 3, ConfVersion: 1, Voters: voters}, Index: 30, Term: 9, Splits: []*pb.EntryID{{Index: 8, Term: 7}}},
		{Range: &pb.Range{Id: 2, Start: []byte("m"), End: []byte("p"), Version: 3, Voters: voters}, Index: 30, Term: 9, Frozen: true},
	} {
		f.Add(marshal(nil, &pb.SnapshotHeader{Sender: &pb.PeerProcess{Store: 2, Incarnation: 1 << 62, Synced: 99}, From: voters[1], To: voters[2], Term: 9, Image: image}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var header pb.SnapshotHeader
		if proto.Unmarshal(encoded, &header) != nil {
			return
		}
		c := busyRig(t)
		defer mayAssert(t)
		if n := c.nodes[3]; n.host.CheckSnapshot(&header) == nil {
			delta := n.host.DeltaOf(&header)
			_ = n.host.InstallSnapshot(NewIncoming(n.disk.NewStage(SnapshotBounds(&header, delta)...), &header, delta))
		}
		c.runDeceived()
	})
}
