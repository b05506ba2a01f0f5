package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/lockquota"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/parts"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/recent"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/internal/store/resolver"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The first byte of an entry's data says what follows.
const (
	entryEffects = iota + 1
	entryCommand
)

// The applier carries out committed entries and accepted snapshots, and gives each committed change
// to the feed. It answers no request and never drains Raft: what others must know goes into the results.
type applier struct {
	*base
	peers       *peers.Set
	rejoin      *rejoin.Tracker
	quota       *lockquota.Quota
	resolver    *resolver.Resolver
	pusher      *push.Pusher
	parts       *parts.Tracker
	recent      *recent.Log
	txns        *txn.Applier
	observer    Observer
	results     *results
	replicas    *registry
	watermarks  *watermarks
	storage     *storage
	roles       *roles
	lifecycle   *lifecycle
	replication *replication

	effects txn.Effects // Reused for each entry.
}

// apply carries out one committed entry, and adds the outcome of its proposal to the results.
func (ap *applier) apply(r *replica, e *raftpb.Entry) {
	r.beginStretch()
	if r.applied = e.GetIndex(); !r.gone {
		ap.replicas.unappliedBytes -= len(e.Data) + logstore.EntryOverheadBytes
	}
	data, tookEffect := e.Data, false
	switch {
	case !r.member() || ap.ended:
	case e.GetType() == raftpb.EntryConfChangeV2:
		tookEffect = ap.applyMembers(r, data)
	case len(data) == 0:
	case data[0] == entryEffects:
		ap.must(ap.effects.Decode(data[1:]))
		tookEffect = ap.applyEffects(r, &ap.effects)
	default:
		tookEffect = ap.applyCommand(r, data[1:])
	}
	if l := r.leader; l != nil && (!l.serving || l.uncopied) && !ap.ended && e.GetTerm() == l.term && r.voter() {
		if l.uncopied = false; !l.serving {
			ap.roles.takeOver(r)
		}
	}
	ap.results.decide(r, e, tookEffect)
}

// applyEffects refuses effects that a split or a freeze has overtaken in the log.
func (ap *applier) applyEffects(r *replica, e *txn.Effects) bool {
	sp := r.desc.Span()
	for _, w := range e.Writes {
		if r.frozen || !sp.Contains(w.Key) {
			return false
		}
	}
	ap.storage.raiseHorizon(e.Horizon())
	serving, before := r.serving(), r.table.Bytes
	ap.storage.countLocks(r.table, -1)
	holder := ap.txns.Apply(r.table, e, ap.clock.Now, func(c change.Change) {
		r.tail = ap.recent.Add(r.tail, c)
		ap.counts.ReplicatedBytes += uint64(len(c.Key) + len(c.Value))
		if serving {
			ap.counts.Changes++
			ap.observer.Commit(r.rangeID, c)
		}
	})
	if e.Loads() { // They bypass the log of recent changes.
		r.tail = recent.Unknown(r.table.LastWrite)
	}
	written := int(r.table.Bytes - before)
	r.wrote(ap.txns.Floor, written)
	ap.storage.countLocks(r.table, 1)
	if holder != nil {
		ap.quota.Took(holder, e)
	}
	if r.table.Unsaved() > ap.limits.UnsavedLocks {
		ap.storage.save(r)
	}
	switch {
	case !serving:
		ap.results.followerBytes += written
	case holder != nil:
		ap.resolver.Watch(&r.leader.resolved) // A part's locks have not kept it watched while they were in flight.
		ap.pusher.Track(holder, ap.clock.Now)
	}
	return true
}

// applyCommand reports whether the command took effect. It saves what it
// changes at once, so that a restart never applies a command twice.
func (ap *applier) applyCommand(r *replica, data []byte) bool {
	var c pb.RangeCommand
	ap.must(proto.Unmarshal(data, &c))
	if !r.desc.SameEpoch(c.Expect) {
		return false
	}
	free := !r.frozen && r.merge == nil
	switch c.Kind {
	case pb.RangeCommand_KIND_SPLIT:
		if free {
			ap.applySplit(r, c.Split)
		}
		return free
	case pb.RangeCommand_KIND_UNSPECIFIED, pb.RangeCommand_KIND_MEMBERS:
		ap.env.Fatal(fmt.Errorf("range %d has a command of kind %s in its log", r.rangeID, c.Kind))
	}
	return ap.applyMergeCommand(r, &c)
}

// applyMembers reports whether the change took effect.
func (ap *applier) applyMembers(r *replica, data []byte) bool {
	change, c := ap.decodeMembers(data)
	if !r.desc.SameEpoch(c.Expect) || r.frozen || r.merge != nil {
		return false
	}
	r.raft().ApplyConfChange(change)
	ap.peers.Meet(c.Other)
	ap.setDescriptor(r, c.Other)
	for _, id := range c.Other.Learners {
		if r.leader != nil && !slices.Contains(c.Expect.Replicas(), id) {
			ap.replication.probeFollower(r, id)
		}
	}
	return true
}

// setDescriptor gives r a new descriptor with the same start, and saves it.
func (ap *applier) setDescriptor(r *replica, desc *pb.Range) {
	r.desc = desc
	ap.storage.save(r)
	if l := r.leader; r.serving() {
		ap.resolver.Watch(&l.resolved)
		l.resolved.Range, l.resolved.Frozen = desc, r.frozen
		ap.resolver.SetQuorum(&l.resolved, ap.roles.quorum(r))
		ap.roles.report(r)
	}
}

// successor returns a copy of desc at its next conf_version.
func successor(desc *pb.Range) *pb.Range {
	next := proto.CloneOf(desc)
	next.ConfVersion++
	return next
}
