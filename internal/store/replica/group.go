package replica

import (
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A group is a replica's Raft state machine, and what that has yet to be told. Each visit to the library costs a
// dozen cache misses and allocations, so it is told as late as possible. Reach it only through [replica.raft].
type group struct {
	// node is nil once [driver.followSteadily] has gone on without it. It is then started again when it is needed, as
	// after a restart. All that a follower loses by that is the name of its leader.
	node    *raft.RawNode
	limits  *Limits
	scratch *scratch

	// batch has the data of the writes that have been proposed since the last drain. They go to Raft as one
	// proposal, and so to each follower as one message.
	batch      [][]byte
	batchBytes int

	// arrived are the peers' messages since the last drain, in order. They begin in room.
	arrived []*peers.Message
	room    [4]*peers.Message

	// idleUnder is the leader that Raft follows, if it has had nothing to do since the last drain, and otherwise zero.
	idleUnder uint64

	// steady says that the leader's last tick found two followers that keep up, and no change to the range under way.
	// Whatever may end that must clear it. matches is up to date while it holds. See acks.go.
	steady  bool
	matches matches
}

// A scratch is what a host's groups use again for each step. Raft keeps no message, and copies proposed entries.
type scratch struct {
	message raftpb.Message
	entries []*raftpb.Entry
}

// raft returns r's state machine, after telling it all that has happened.
func (r *replica) raft() *raft.RawNode {
	g := &r.group
	if g.node == nil {
		r.startRaft()
		_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(g.idleUnder), To: &r.id, Term: new(r.term)})
	}
	g.idleUnder = 0
	r.tellAcks()
	if len(g.batch) > 0 {
		g.proposeBatch()
	}
	if len(g.arrived) > 0 {
		for _, m := range g.arrived {
			m.ToRaft(&g.scratch.message)
			_ = g.node.Step(&g.scratch.message) // See [registry.stepRaft].
		}
		g.scratch.message = raftpb.Message{}
		g.forgetArrived()
	}
	return g.node
}

// addToBatch proposes data, which must not change until the next drain. The group must lead, and not be handing over.
func (g *group) addToBatch(data []byte) {
	size := len(data) + logstore.EntryOverheadBytes
	if len(g.batch) > 0 && uint64(g.batchBytes+size) > g.limits.AppendBytes {
		g.proposeBatch() // Raft sends one message for a proposal, and the rest only after an acknowledgement.
	}
	g.batch, g.batchBytes = append(g.batch, data), g.batchBytes+size
}

var proposalType = raftpb.MsgProp.Enum()

func (g *group) proposeBatch() {
	s := g.scratch
	for len(s.entries) < len(g.batch) {
		s.entries = append(s.entries, &raftpb.Entry{})
	}
	entries := s.entries[:len(g.batch)]
	for i, e := range entries {
		e.Data, g.batch[i] = g.batch[i], nil
	}
	s.message = raftpb.Message{Type: proposalType, Entries: entries}
	if err := g.node.Step(&s.message); err != nil {
		panic(err) // It refuses only if it does not lead or is handing over, and requests run only just after a drain.
	}
	for _, e := range entries {
		e.Data = nil
	}
	g.batch, g.batchBytes = g.batch[:0], 0
}

func (g *group) forgetArrived() {
	clear(g.room[:])
	g.arrived = g.room[:0]
}

// startRaft makes a state machine from r's term, vote, log and members.
func (r *replica) startRaft() {
	limits := r.group.limits
	r.log.HardState = &raftpb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commit)}
	r.log.Members = membersOf(r.desc)
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: &r.log, Applied: r.applied, Logger: quietRaft,
		// Raft is never ticked. With CheckQuorum, a follower then ignores candidates
		// until it is told to forget its leader, which is what liveness does.
		ElectionTick: math.MaxInt32, HeartbeatTick: 1, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		// No leader proposes its own demotion, but it may inherit the entry.
		StepDownOnRemoval: true,
		MaxSizePerMsg:     limits.AppendBytes, MaxInflightMsgs: maxAppendsInFlight, MaxInflightBytes: 16 * limits.AppendBytes,
		MaxCommittedSizePerReady: math.MaxUint64 / 2,
	})
	if err != nil {
		panic(err)
	}
	r.group.node, r.log.HardState, r.log.Members = node, nil, nil
}

func membersOf(desc *pb.Range) *raftpb.ConfState {
	sorted := func(ids []uint64) []uint64 { return slices.Sorted(slices.Values(ids)) }
	members := &raftpb.ConfState{Voters: sorted(desc.NewVoters()), Learners: sorted(desc.GetLearners()), AutoLeave: new(false)}
	if desc.Joint() {
		members.VotersOutgoing, members.LearnersNext = sorted(desc.OldVoters()), sorted(desc.Outgoing)
	}
	return members
}

// quietRaft drops Raft's chatter, but still panics when Raft does.
var quietRaft = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type quietLogger struct{ *raft.DefaultLogger }

// Infof saves the formatting too.
func (quietLogger) Infof(string, ...any) {}
