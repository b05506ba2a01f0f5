package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// putSteadily commits key, and checks that store 2 has followed that without Raft.
func (c *rig) putSteadily(key string) timestamp.TS {
	c.Helper()
	commit := c.put(key)
	if c.nodes[2].replica(key).group.node != nil {
		c.Fatal("plain writes went through the follower's Raft")
	}
	return commit
}

func TestASteadyFollowerJudgesCandidatesByItsWholeLog(t *testing.T) {
	t.Parallel()
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote} {
		for behind := range uint64(2) {
			c := newRig(t, 3)
			c.putSteadily("a")
			c.link(2, 1).held = true
			r := c.nodes[2].replica("a")
			end := r.log.End()
			c.nodes[2].host.inbox.receive(&peers.Message{Range: r.rangeID, To: r.id, From: r.lead, Term: r.term + 1, RaftType: kind, Index: end.Index - behind, LogTerm: end.Term})
			c.settle()
			var granted []bool
			for _, encoded := range c.link(2, 1).frames {
				frame, err := peers.DecodeFrame(encoded)
				c.must(err)
				for _, m := range frame.Messages {
					if m.RaftType == raftpb.MsgPreVoteResp || m.RaftType == raftpb.MsgVoteResp {
						granted = append(granted, !m.Reject)
					}
				}
			}
			if !slices.Equal(granted, []bool{behind == 0}) {
				t.Errorf("a %s from %d entries behind was answered with %v", kind, behind, granted)
			}
		}
	}
}

func TestASteadyFollowerAcknowledgesOnlyWhatItHasSynced(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.putSteadily("a")
	c.isolate(3)
	n := c.nodes[2]
	n.diskHeld = true
	var writes []*answer
	for _, key := range []string{"before the sync", "during the sync"} {
		writes = append(writes, c.nodes[1].submit(c.client().prewrite(key)))
		c.settle()
	}
	// An empty append writes nothing, but its acknowledgement covers all the earlier entries.
	r := n.replica("a")
	n.host.inbox.receive(&peers.Message{Range: r.rangeID, To: r.id, From: r.lead, Term: r.term, RaftType: raftpb.MsgApp, Index: r.log.Last(), LogTerm: r.term})
	for i, write := range writes {
		if c.settle(); write.done {
			t.Fatalf("write %d was answered before its sync", i)
		}
		n.sync()
		n.sync = nil
		n.host.Synced()
		if c.settle(); !write.done || write.err != nil {
			t.Fatalf("after its sync, write %d got %+v", i, write)
		}
	}
}

func TestASteadyFollowerKeepsItsWritesWhenItNextNeedsRaft(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(*rig){
		"campaign": func(c *rig) { c.nodes[1].losePower(0) },
		"transfer": func(c *rig) { c.lead("a", 2) },
		"split":    func(c *rig) { c.split("a") },
		"merge":    func(c *rig) { c.run(time.Second); c.order("a", c.mergeWith("m")) },
		"move":     func(c *rig) { c.beginMove("a", 3, 4); c.putSteadily("b"); c.lead("a", 2); c.finishMove("a", 3) },
		"rejoin":   func(c *rig) { c.nodes[1].restart(); c.nodes[3].restart() },
		"restart":  func(c *rig) { c.nodes[2].restart() },
		"snapshot": func(c *rig) {
			c.run(time.Second)
			c.isolate(2)
			c.put("b")
			r := c.nodes[1].replica("a")
			c.nodes[1].host.replicas.truncate(r, r.applied)
			c.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 4)
			c.split("m")
			c.isolate(3)
			first := c.putSteadily("a")
			c.heal()
			event(c)
			c.run(3 * time.Second)
			second := c.put("a")
			c.run(time.Second)
			for _, id := range c.leader("a").replica("a").desc.Voters {
				if n := c.nodes[pb.StoreOf(id)]; n.host != nil {
					if got := n.versions("a"); !slices.Contains(got, first) || !slices.Contains(got, second) {
						t.Errorf("store %d has %v, want %v and %v", n.id, got, first, second)
					}
				}
			}
		})
	}
}

// Each turn has a batch of writes for both ranges, so that some batch meets every phase of the event.
func TestABatchedWriteIsAppliedExactlyIfItsAnswerSaysSo(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(*rig){
		"split":           func(c *rig) { c.begin("a", c.splitAt("c")) },
		"merge":           func(c *rig) { c.begin("a", c.mergeWith("m")) },
		"transfer":        func(c *rig) { c.begin("a", transferTo(2)) },
		"failed transfer": func(c *rig) { c.begin("a", transferTo(2)); c.isolate(2) },
		"learner":         func(c *rig) { c.begin("a", addLearner(4)) },
		"isolated":        func(c *rig) { c.isolate(1) },
		"deaf":            func(c *rig) { c.link(2, 1).cut, c.link(3, 1).cut = true, true },
		"deposed": func(c *rig) {
			r := c.nodes[2].replica("a")
			c.nodes[2].host.inbox.receive(&peers.Message{Range: r.rangeID, To: r.id, From: r.lead, Term: r.term, RaftType: raftpb.MsgTimeoutNow})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 4)
			c.split("m")
			answers, starts := map[string]*answer{}, map[string]timestamp.TS{}
			for turn := range 30 {
				for _, prefix := range []string{"a", "d", "b", "n", "o"} {
					key, writer := fmt.Sprint(prefix, turn), c.client()
					answers[key], starts[key] = c.nodes[1].submit(writer.prewrite(key)), writer.start
				}
				if turn == 3 {
					event(c)
				}
				c.turn()
			}
			c.run(2 * time.Second)
			c.heal()
			c.run(3 * time.Second)
			for key, a := range answers {
				if !a.done {
					t.Fatalf("%s was never answered", key)
				}
				r, keys := c.leader(key).replica(key), [][]byte{[]byte(key)}
				want := a.err == nil && a.reply.(*kvrpcpb.PrewriteResponse).Errors == nil
				if errors.Is(a.err, ErrUnknown) {
					want = r.table.HoldsAny(starts[key], keys)
				}
				for _, n := range c.nodes[1:4] {
					if locked := n.replica(key).table.HoldsAny(starts[key], keys); locked != want {
						t.Errorf("%s got %+v, but whether store %d has its lock is %v", key, a, n.id, locked)
					}
				}
				if r.leader.uncommittedBytes != 0 {
					t.Fatalf("an idle leader counts %d bytes as uncommitted", r.leader.uncommittedBytes)
				}
			}
		})
	}
}
