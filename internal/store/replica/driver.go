package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
)

// The driver is the only part that takes a Ready from Raft. It passes each piece of that to the part that it concerns.
type driver struct {
	*base
	peers       *peers.Set
	results     *results
	replicas    *registry
	storage     *storage
	roles       *roles
	replication *replication
	applier     *applier
	merges      *merges
	operator    *operator
	scheduler   *scheduler

	entries []*raftpb.Entry // Reused by followSteadily.
}

// drain handles all of Raft's news, for every replica. The package's comment lists who calls it, and when.
func (d *driver) drain() {
	d.deliverResults() // A replica may have gone since the last drain.
	for len(d.replicas.dirty.members) > 0 {
		d.replicas.dirty.keep(func(r *replica) bool {
			d.drainOne(r)
			return false
		})
	}
	d.storage.room.arrived = 0
}

// drainOne does all that Raft asks of r.
func (d *driver) drainOne(r *replica) {
	if !r.gone && d.followSteadily(r) {
		if d.followUp(r); r.group.idleUnder != 0 {
			return
		}
	}
	for r.hasReady() {
		for ready := true; ready; ready = r.hasReady() {
			d.handleReady(r, r.raft().Ready())
			d.deliverResults()
		}
		d.followUp(r)
	}
	if r.leader == nil && r.desc != nil {
		r.group.idleUnder = r.lead
	}
}

func (r *replica) hasReady() bool { return !r.gone && r.raft().HasReady() }

// followUp goes on with whatever may have waited for r's news.
func (d *driver) followUp(r *replica) {
	if !r.gone {
		d.replicas.truncate(r, min(r.shared, r.applied))
		d.scheduler.wakeParked(r)
		d.operator.advance(r)
	}
}

// stepNow hands Raft a message whose effect the caller needs at once, and drains that one replica.
// It is for elections, rejoining, snapshots and removals. The inbox does the same for any message from a peer
// that is suspected or out of reach. Replication between healthy stores never uses it.
func (d *driver) stepNow(r *replica, m *raftpb.Message) {
	d.replicas.stepRaft(r, m)
	d.drainOne(r)
}

// learnCommit applies r's log up to an entry that is known to be committed, if it
// has that very entry. Raft takes such news only from a leader, so we pose as one.
func (d *driver) learnCommit(r *replica, index, term uint64) {
	if ours, err := r.log.Term(index); err != nil || ours != term || index <= r.commit || r.leader != nil {
		return
	}
	campaigning := r.preCandidate()
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(cmp.Or(r.lead, nobody)), To: &r.id, Term: new(r.term), Commit: &index}
	if r.lead == 0 {
		d.replicas.stepRaft(r, heartbeat)
		d.stepNow(r, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	} else {
		d.stepNow(r, heartbeat)
	}
	// Hearing from a leader has ended its campaign, and the news may have come with a vote.
	if campaigning && !r.gone && r.voter() {
		_ = r.raft().Campaign()
		d.replicas.dirty.add(r)
	}
}

// handleReady saves r's new state and entries, follows its role, sends its messages and applies what is committed.
func (d *driver) handleReady(r *replica, rd raft.Ready) {
	term := r.term
	if hs := rd.HardState; hs != nil {
		r.commit = hs.GetCommit()
		if hs.GetTerm() != r.term || hs.GetVote() != r.vote {
			r.term, r.vote = hs.GetTerm(), hs.GetVote()
			d.storage.save(r)
		}
	}
	if !raft.IsEmptySnap(rd.Snapshot) {
		d.roles.followRole(r, r.incoming.header.From) // First, or what the snapshot cuts short would speak as the leader.
		d.applier.installSnapshot(r)
	}
	d.append(r, rd.Entries)
	switch {
	case rd.SoftState != nil:
		d.roles.followRole(r, rd.Lead)
	case r.term != term: // A new range may have lost the leadership that it inherited before any Ready has shown it.
		d.roles.followRole(r, r.raft().BasicStatus().Lead)
	case rd.HardState != nil:
		d.roles.followRole(r, r.lead)
	}
	if r.leader != nil {
		d.replicas.replicating.add(r)
	}
	for _, m := range rd.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			d.holdUntilSynced(r, m.Responses)
		case raftpb.MsgStorageApply:
			if r.serving() && !d.ended && r.table.AmidLargeCommit(d.clock.Now) {
				d.replication.announceCommit(r)
			}
			for _, e := range m.Entries {
				d.applier.apply(r, e)
			}
			d.storage.unsaved.add(r)
			_ = r.raft().Step(m.Responses[0])
		default:
			d.sendRaft(r, m)
		}
	}
}

// append adds r's new entries, if it has any, to its log and to the journal.
func (d *driver) append(r *replica, entries []*raftpb.Entry) {
	if len(entries) > 0 {
		d.storage.append(r, entries)
		if r.leader == nil {
			d.results.followerBytes += lockCopies * logstore.SizeOf(entries)
		}
	}
	r.rejoin.NoteProgress(&r.log)
}

// deliverResults tells the scheduler and the operator what has become of their work.
func (d *driver) deliverResults() {
	d.scheduler.queue.Wrote(d.results.followerBytes)
	d.scheduler.wake(&d.results.woken)
	for _, p := range d.results.decided {
		if p.request != nil {
			d.scheduler.finishRequest(p.request, p.outcome)
		} else {
			p.admin.finish(p.outcome)
		}
	}
	for _, r := range d.results.orphans {
		if r.step != nil {
			d.operator.finish(r, notLeader, "the replica is gone")
		}
	}
	d.results.reset()
}

// holdUntilSynced keeps back the responses that promise something is on disk.
func (d *driver) holdUntilSynced(r *replica, responses []*raftpb.Message) {
	for _, m := range responses {
		switch m.GetType() {
		case raftpb.MsgStorageAppendResp:
			// This only says that Raft can read the entries back. A leader can thus
			// apply what its followers have synced before it has done so itself.
			_ = r.raft().Step(m)
		case raftpb.MsgPreVoteResp:
			d.replication.deliver(r, m)
		default:
			d.storage.hold(heldMessage{r: r, raft: m})
		}
	}
}

func (d *driver) sendRaft(r *replica, m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgHeartbeatResp: // Our heartbeats only announce commits, and need no answer.
	case raftpb.MsgApp:
		d.replication.sendAppend(r, m)
	case raftpb.MsgSnap:
		d.replication.sendSnapshot(r, Transfer{Range: r.rangeID, To: m.GetTo(), term: m.GetTerm()})
	case raftpb.MsgPreVote, raftpb.MsgVote:
		switch {
		case r.leader != nil: // It is a new range, which has inherited its leader.
		case m.GetType() == raftpb.MsgVote:
			// The others' votes alone could elect it, in a term that a crash would let it win again.
			d.storage.hold(heldMessage{r: r, raft: m})
		default:
			d.replication.deliver(r, m)
		}
	default:
		d.replication.deliver(r, m)
	}
}

// release sends a message whose sync has ended.
func (d *driver) release(m heldMessage) {
	switch {
	case m.r.gone:
	case m.raft != nil:
		d.replication.deliver(m.r, m.raft)
	case m.note == nil:
		d.peers.Send(new(m.ack.from(m.r)))
	case m.note.To == m.r.id: // The leader of a merge tells itself too.
		d.merges.receiveFrozen(m.r, m.note)
	default:
		d.peers.Send(m.note)
	}
}

// settle drains Raft, and takes merges on, until neither has anything more to do. It then wakes
// the requests whose leaders have been confirmed.
func (d *driver) settle() {
	for d.drain(); d.replicas.mergeNews; d.drain() {
		d.replicas.mergeNews = false
		d.merges.advanceAll()
	}
	if d.roles.takeEchoed() {
		d.scheduler.wakeAllConfirmed()
	}
}
