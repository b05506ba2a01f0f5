package replica

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/lockquota"
	"github.com/rangefeed/rangefeed/internal/store/parts"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The monitor answers questions about the store's state, for control and for metrics.
type monitor struct {
	*base
	peers     *peers.Set
	rejoin    *rejoin.Tracker
	quota     *lockquota.Quota
	pusher    *push.Pusher
	replicas  *registry
	roles     *roles
	scheduler *scheduler
}

// Counts are totals since the host began.
type Counts struct {
	Handovers                              uint64
	Campaigns, Suspicions                  uint64
	Proposals, Changes, Syncs, Frames      uint64
	Splits, Merges, MergesAborted          uint64
	SnapshotsInstalled, Destroyed          uint64
	DeltasInstalled                        uint64 // They count as snapshots too.
	Pushes, PushesAnswered, CommitsExpired uint64
	PushCalls, ReadsAhead, Lookups         uint64
	RefusedQueued, RefusedLocks            uint64
	Guards, GuardWaits                     uint64
	VacatedBytes                           uint64 // Of the replicas that were destroyed, or replaced whole.
	SweptBytes                             uint64
	ReplicatedBytes, GarbageBytes          uint64
}

// Stats is a host's state in numbers.
type Stats struct {
	Counts
	Replicas, Leaders, LogBytes int
	OldTransactions, Queued     int
	Locks                       txn.Size
	Load                        Load
	HotKey                      admission.HotKey
	Parts                       parts.Stats
	PushAge, Delay, EchoDelay   time.Duration
	// Synced is the count of synced writes.
	Synced uint64
	// Whole says that every replica has caught up since the start.
	Whole bool
	// CatchingUp counts the voters that have not.
	CatchingUp int
	// Recording says that some replica waits only for control to record a start.
	Recording bool
	Peers     []*pb.PeerStats
	// Leaderless has some of the ranges whose replicas know of no leader.
	Leaderless []*pb.Range
}

// stats implements [Host.Stats].
func (mon *monitor) stats() Stats {
	s := Stats{Counts: mon.counts, Replicas: mon.replicas.byKey.Len(), Leaders: mon.roles.led, LogBytes: mon.replicas.logBytes, Synced: mon.peers.Self.Synced}
	s.Frames, s.Suspicions = mon.peers.Frames, mon.peers.Suspicions
	s.EchoDelay = mon.peers.EchoDelay()
	s.Delay, s.PushAge, s.Whole = mon.scheduler.delay(), mon.pusher.Age(), mon.peers.Self.WholeSince == mon.peers.Self.Incarnation
	s.Locks, s.OldTransactions, s.Queued, s.HotKey = mon.quota.Held, mon.pusher.Old(), mon.scheduler.queue.Waiting(), mon.scheduler.hotKeys.Hottest()
	s.Leaderless, s.Recording = mon.listLeaderless(), mon.rejoin.Recording()
	s.Parts = mon.scheduler.parts.Stats()
	waiting, reliedOn, needed := mon.countWaiting(), mon.reliedOn(), mon.needed()
	for _, r := range mon.replicas.catchingUp.members {
		if r.desc != nil && r.voter() {
			s.CatchingUp++
		}
	}
	for _, p := range mon.peers.All() {
		if p.Active {
			s.Peers = append(s.Peers, &pb.PeerStats{
				StoreId: p.Store, Suspected: p.Suspected, Slow: p.Slow(), WaitingReplicas: waiting[p.Store], Independent: !reliedOn[p.Store],
				Needed: needed[p.Store], EchoMillis: uint32(p.ShortestEcho().Milliseconds()),
			})
		}
	}
	return s
}

// maxListedLeaderless, and maxListedKeyBytes for their bounds, keep a store's report small.
const (
	maxListedLeaderless = 256
	maxListedKeyBytes   = 64 << 10
)

func (mon *monitor) listLeaderless() (ranges []*pb.Range) {
	keyBytes := 0
	for _, r := range mon.replicas.leaderless.members {
		if elected := r.leader != nil && !r.leader.serving; r.gone || r.desc == nil || r.lead != 0 && !elected {
			continue
		}
		if keyBytes += len(r.desc.Start) + len(r.desc.End); keyBytes > maxListedKeyBytes || len(ranges) == maxListedLeaderless {
			break
		}
		ranges = append(ranges, r.desc)
	}
	return ranges
}

// countWaiting returns, by store, how many replicas are kept out of their ranges for want of its answer.
func (mon *monitor) countWaiting() map[uint64]uint64 {
	waiting := map[uint64]uint64{}
	for _, r := range mon.replicas.leaderless.members {
		if !r.gone && r.lead == 0 {
			for _, id := range mon.rejoin.Awaited(mon.rejoinView(r)) {
				waiting[pb.StoreOf(id)]++
			}
		}
	}
	return waiting
}

// reliedOn returns the stores that may have the only copy of something that a replica here has forgotten.
func (mon *monitor) reliedOn() map[uint64]bool {
	stores := map[uint64]bool{}
	mon.replicas.catchingUp.keep(func(r *replica) bool {
		for _, id := range mon.rejoin.ReliedOn(mon.rejoinView(r)) {
			stores[pb.StoreOf(id)] = true
		}
		return !r.rejoin.CaughtUp
	})
	return stores
}

// needed returns the stores without which some range that is led here has no quorum with all that was committed at the last call.
func (mon *monitor) needed() map[uint64]bool {
	stores := map[uint64]bool{}
	mon.replicas.unshared.keep(func(r *replica) (again bool) {
		l := r.leader
		if l == nil {
			return false
		}
		has := func(voter uint64) bool { return voter == r.id || l.follower(voter).match >= l.owed }
		for _, id := range r.desc.Voters {
			if id != r.id && !r.desc.HasQuorum(func(voter uint64) bool { return voter != id && has(voter) }) {
				stores[pb.StoreOf(id)], again = true, true
			}
		}
		again, l.owed = again || l.owed < r.log.Last(), r.commit
		return again
	})
	return stores
}
