package replica

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/parts"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/resolver"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// roles keeps each replica in line with its role in Raft. It starts and ends a leader's
// service, and keeps the support that followers grant to leaders (support.go).
type roles struct {
	*base
	peers      *peers.Set
	resolver   *resolver.Resolver
	parts      *parts.Tracker
	observer   Observer
	results    *results
	replicas   *registry
	watermarks *watermarks

	led    int  // How many replicas serve as leaders.
	echoed bool // A new echo or grant may have confirmed some leader in this turn.
}

// followRole brings r in line with Raft's term, leader and role.
func (ro *roles) followRole(r *replica, lead uint64) {
	if r.leader != nil && (lead != r.id || r.leader.term != r.term) {
		ro.stepDown(r)
	}
	if lead == 0 && r.lead != 0 {
		ro.awaitLeader(r, settleTime)
	}
	if r.lead = lead; lead != 0 {
		r.campaigns, r.deferrals = 0, 0
		ro.peers.Activate(lead)
	}
	if lead == r.id && r.leader == nil {
		r.leader = &leadership{term: r.term, proposed: r.log.Last(), lastAdminIndex: r.log.Last(), settled: ro.clock.Horizon}
		ro.serveBeforeCopy(r)
	}
	ro.updateGrant(r)
}

// takeOver has a leader that has won an election serve.
func (ro *roles) takeOver(r *replica) {
	r.table.Inherit(ro.clock.HighestFence)
	ro.serve(r, 0)
	ro.observer.Lead(r.desc, r.leader.term)
}

// serve begins to take requests, and to resolve from floor.
func (ro *roles) serve(r *replica, floor timestamp.TS) {
	l := r.leader
	l.serving, l.resolved = true, resolver.Range{Range: r.desc, Locks: r.table, InFlight: timestamp.Max, Frozen: r.frozen}
	l.resolved.Inherit(ro.clock.HighestFence)
	l.servingSince = ro.clock.Now
	r.table.Lead(r.rangeID)
	ro.watermarks.takeOverLocks(r)
	ro.resolver.Add(&l.resolved, ro.quorum(r), floor)
	ro.led++
	ro.report(r)
}

func (ro *roles) stepDown(r *replica) {
	l := r.leader
	r.leader, r.group.steady = nil, false
	for _, id := range l.supporters {
		ro.peers.Send(&peers.Message{Kind: peers.KindNotLeading, Range: r.rangeID, To: id, Term: l.term})
	}
	if l.serving {
		ro.led--
		r.table.Lead(0)
		ro.parts.SealAll(r.table)
		ro.results.wake(&r.unconfirmed)
		ro.resolver.Remove(&l.resolved)
		ro.observer.Unlead(r.rangeID)
		ro.env.Unreport(r.rangeID)
	}
}

// awaitLeader makes r campaign unless it hears of a leader within wait, and the
// head start of the voters ranked before it.
func (ro *roles) awaitLeader(r *replica, wait time.Duration) {
	ro.replicas.leaderless.add(r)
	if r.desc == nil {
		r.campaignAt = ro.clock.Now + emptyLife
		return
	}
	r.campaignAt = ro.clock.Now + wait + ro.headStart(r)
}

// ranking returns the voters in the order in which they should campaign. It differs
// by range, which spreads a lost store's leaders.
func (r *replica) ranking() []uint64 {
	voters := r.desc.Voters
	first := r.rangeID * 0x9e3779b97f4a7c15 >> 40 % uint64(len(voters))
	return slices.Concat(voters[first:], voters[:first])
}

func (ro *roles) headStart(r *replica) (wait time.Duration) {
	for _, id := range r.ranking() {
		if id == r.id {
			break
		}
		if ro.peers.MayLead(id) && id != r.lead {
			wait += rankStep
		}
	}
	return wait
}

// report tells control of a range that this store leads.
func (ro *roles) report(r *replica) {
	r.leader.load.bytes = r.table.Bytes
	ro.env.Report(r.state())
}

// tellIfRemoved tells a replica that still acts as a member to go away.
func (ro *roles) tellIfRemoved(r *replica, id uint64) {
	if r.serving() && removedFrom(r.desc, id) {
		ro.peers.Send(&peers.Message{Kind: peers.KindRemoved, Range: r.rangeID, To: id})
	}
}
