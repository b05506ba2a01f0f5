// Package permits decides which nodes may be stopped.
//
// A permit is granted only if every range, control and the feed could go on without the node, and without
// all other nodes that have permits. Grants are changes of one record, so of two askers one sees the other's.
//
// A permit never expires, since its holder may be about to use it. For the same reason a crash does not end it. It ends when
// its node has been told to stop, has restarted and has caught up, when its store has been replaced, or when somebody releases it.
//
// The package does no I/O. Each function may be run again on its own result, and changes nothing if it returns an error.
package permits

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The roles of nodes.
const (
	Control = "control"
	Store   = "store"
	Capture = "capture"
)

// A change of oracle puts timestamps up to a second ahead of the clocks, and a successor waits out any lead beyond that.
// So the oracle may stop only once most of the last lead is gone. A lead above maxFailoverLead has another cause, and makes nobody wait.
const maxOracleLead, maxFailoverLead = 200 * time.Millisecond, 2 * time.Second

// ErrOvertaken says that a survey is too old to judge by.
var ErrOvertaken = errors.New("another permit was granted meanwhile")

// A Node is what a survey has found of one node.
type Node struct {
	Role, Address string
	// Store and Rack are a store's, and Shard a capture node's.
	Store       uint64
	Rack, Shard string
	Zone        string
	// Run changes with each planned stop of the node, and not with a crash. It is 0 if control has not heard from the node.
	Run uint64
	// Stopped says that the node may have had a planned stop since it gave its Run. Its mere return could then end a permit.
	Stopped bool
	// A store that is Full does not count towards the quorum that a range needs to take new values.
	Full bool
	// Unfit says why the others could not rely on the node, as in "is down". It is empty if they could.
	Unfit string
}

func (n Node) String() string {
	if n.Role == Store {
		return fmt.Sprintf("store %d at %s", n.Store, n.Address)
	}
	return n.Role + " node " + n.Address
}

// Has reports whether p is for this node. A store keeps its permit at a new address.
func (n Node) Has(p *pb.Permit) bool {
	return p.Role == n.Role && p.Store == n.Store && (n.Role == Store || p.Address == n.Address)
}

// A Survey is the cluster as its nodes have described it.
type Survey struct {
	// Before is the record as it was before any node was asked.
	Before *pb.PermitsRecord
	// Nodes leaves out the stores that have been replaced.
	Nodes []Node
	// Ranges has at least those with a replica on a store that is asked for.
	Ranges []*pb.Range
	// Oracle is the address of that control node, and Lead how far its timestamps are ahead of control's clocks.
	Oracle string
	Lead   time.Duration
}

// Grant gives permits for all of some nodes, or for none. The terms have the holder and the times.
func Grant(r *pb.PermitsRecord, s *Survey, nodes []Node, terms *pb.Permit) error {
	granted := func(n Node) bool {
		return slices.ContainsFunc(r.Permits, func(p *pb.Permit) bool { return n.Has(p) && p.Holder == terms.Holder && p.Granted == terms.Granted })
	}
	switch {
	case !slices.ContainsFunc(nodes, func(n Node) bool { return !granted(n) }):
		return nil
	case r.Grants != s.Before.Grants: // That permit's node may have stopped since it answered.
		return ErrOvertaken
	}
	held := slices.DeleteFunc(slices.Clone(s.Before.Permits), s.ended)
	if err := (&request{Survey: s, nodes: nodes, held: held}).check(terms.Holder); err != nil {
		return err
	}
	End(r, s)
	for _, n := range nodes {
		if i := slices.IndexFunc(held, n.Has); i >= 0 && n.Run == 0 {
			n.Run = held[i].Run
		}
		r.Permits = append(slices.DeleteFunc(r.Permits, n.Has), &pb.Permit{
			Role: n.Role, Address: n.Address, Store: n.Store, Run: n.Run, Holder: terms.Holder, Granted: terms.Granted, RepairAt: terms.RepairAt,
		})
	}
	r.Grants++
	return nil
}

// End drops the permits that the survey shows to have ended.
func End(r *pb.PermitsRecord, s *Survey) {
	if r.Grants == s.Before.Grants {
		r.Permits = slices.DeleteFunc(r.Permits, s.ended)
	}
}

// AnyEnded reports whether End would drop a permit.
func (s *Survey) AnyEnded() bool { return slices.ContainsFunc(s.Before.Permits, s.ended) }

// ended is true for a store that has been replaced. Another node that the survey lacks may only be unheard by this control node.
func (s *Survey) ended(p *pb.Permit) bool {
	i := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Has(p) })
	if i < 0 {
		return p.Role == Store
	}
	return s.Nodes[i].Run != 0 && s.Nodes[i].Run != p.Run && s.Nodes[i].Unfit == ""
}

// A request asks to stop some nodes, while other permits are held.
type request struct {
	*Survey
	nodes []Node
	held  []*pb.Permit
}

func (q *request) check(holder string) error {
	for _, n := range q.nodes {
		// The first holder's restart would end the permit that the second has yet to use.
		if i := slices.IndexFunc(q.held, n.Has); i >= 0 && q.held[i].Holder != holder {
			return fmt.Errorf("%s %s", n, describeHeld(q.held[i]))
		}
		var err error
		switch n.Role {
		case Control:
			err = q.checkControl(n)
		case Capture:
			err = q.checkCapture(n)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(q.checkRanges(), q.checkRunning())
}

// checkRunning refuses a permit that could end before its holder had used it. One who has stopped a node may still ask for more time.
func (q *request) checkRunning() error {
	for _, n := range q.nodes {
		if n.Stopped && !slices.ContainsFunc(q.held, n.Has) {
			return fmt.Errorf("%s is down or stopping already, and its return would use up a permit: start it, which needs none, or ask again once it is back", n)
		}
	}
	return nil
}

func describeHeld(p *pb.Permit) string {
	return fmt.Sprintf("has a permit, held by %q: wait until it has been stopped with SIGTERM and has caught up again, or if no such stop is to come, run `rangefeed permit release %s`", p.Holder, p.Address)
}

// missing says why the cluster may have to do without a node, or returns "".
func (q *request) missing(n Node) string {
	if slices.Contains(q.nodes, n) {
		return "is asked for too: take one permit after the other"
	}
	if i := slices.IndexFunc(q.held, n.Has); i >= 0 {
		return describeHeld(q.held[i])
	}
	return n.Unfit
}

// checkControl needs all the other control nodes, since one that restarts waits to hear from each.
func (q *request) checkControl(asked Node) error {
	alone := true
	for _, n := range q.Nodes {
		if n.Role != Control || n == asked {
			continue
		}
		if why := q.missing(n); why != "" {
			return fmt.Errorf("control would stop without %s, because %s %s", asked.Address, n, why)
		}
		alone = false
	}
	if alone {
		return fmt.Errorf("%s is the only one, so the cluster pauses while it is down: if you accept that, restart it without a permit", asked)
	}
	if asked.Address == q.Oracle && maxOracleLead < q.Lead && q.Lead < maxFailoverLead {
		return fmt.Errorf("%s has just become the oracle, and another change would pause the cluster: ask again in ten seconds", asked)
	}
	return nil
}

func (q *request) checkCapture(asked Node) error {
	var staying []adminapi.Capture
	why := "no other capture node has them: start one, or if you accept a pause, restart this one without a permit"
	for _, n := range q.Nodes {
		switch missing := q.missing(n); {
		case n.Role != Capture || n == asked:
		case missing == "":
			staying = append(staying, adminapi.Capture{Shard: n.Shard, Up: true})
		case n.Shard == asked.Shard:
			why = fmt.Sprintf("%s %s", n, missing)
		}
	}
	_, whole := adminapi.MissingShards(staying)
	if whole || slices.ContainsFunc(staying, func(c adminapi.Capture) bool { return c.Shard == asked.Shard }) {
		return nil
	}
	return fmt.Errorf("the feeds of the keys of %s would stop, because %s", asked, why)
}

func (q *request) checkRanges() error {
	asked, full, missing := map[uint64]bool{}, map[uint64]bool{}, map[uint64]string{}
	for _, n := range q.Nodes {
		asked[n.Store], full[n.Store], missing[n.Store] = slices.Contains(q.nodes, n), n.Full, ""
		if why := q.missing(n); why != "" {
			missing[n.Store] = fmt.Sprintf("%s %s", n, why)
		}
	}
	for _, r := range q.Ranges {
		replicas := r.Replicas()
		i := slices.IndexFunc(replicas, func(id uint64) bool { return asked[pb.StoreOf(id)] })
		for j := 0; i >= 0 && j < len(replicas); j++ {
			store := pb.StoreOf(replicas[j])
			why, known := missing[store]
			if !known {
				why = fmt.Sprintf("store %d is gone, and its replica has yet to be replaced", store)
			}
			// A learner that is merely unfit will not be made a voter. One that is about to stop could be.
			counts := slices.Contains(r.Voters, replicas[j]) || asked[store] || slices.ContainsFunc(q.held, func(p *pb.Permit) bool { return p.Store == store })
			if j != i && why != "" && counts {
				return fmt.Errorf("range %d would stop without store %d, because %s", r.Id, pb.StoreOf(replicas[i]), why)
			}
		}
		// With two full voters, the range takes no new values as it is.
		fullVoters := slices.DeleteFunc(slices.Clone(r.Voters), func(id uint64) bool { return !full[pb.StoreOf(id)] })
		if i >= 0 && len(fullVoters) == 1 && fullVoters[0] != replicas[i] {
			return fmt.Errorf("range %d would refuse new values without store %d, because store %d is nearly full: free some space there, or add a store",
				r.Id, pb.StoreOf(replicas[i]), pb.StoreOf(fullVoters[0]))
		}
	}
	return nil
}
