package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var (
	chainSeeds = flag.Uint64("chain-seeds", 100, "how many random chains of moves to run")
	chainSeed  = flag.Uint64("chain-seed", 1, "the seed of the first chain")
)

// The simulation has one bad disk at a time, and control hears its counts. Here every store that a range has left may be bad
// as well, control knows only the counts that moves have recorded, and faults fall between any two turns of a move.
//
// To run more, or to read one seed's story:
//
//	go test ./internal/store/replica -run RandomChains -chain-seeds 100000 -chain-seed 1000
//	go test ./internal/store/replica -run RandomChains -chain-seeds 1 -chain-seed 1234 -v
func TestRandomChainsOfMovesLoseNothingAndEndWithLeaders(t *testing.T) {
	t.Parallel()
	for i := range *chainSeeds {
		t.Run(fmt.Sprint(*chainSeed+i), func(t *testing.T) { runChain(t, *chainSeed+i) })
	}
}

// Each of these has failed when the rule that it names was taken out. A change to the store or the chain may move that to other seeds.
func TestTheChainsThatNeedRareRules(t *testing.T) {
	t.Parallel()
	for rule, seed := range map[string]uint64{
		"a proposed move matters only until a replica rejoins":  5123,
		"a move from before the applied term is not waited for": 7305,
		"voters that replaced a replica may be old disks too":   330,
		"a replaced replica hears all the new voters":           238,
		"the log of a move's learner is not waited for":         303,
		"a move that a later term has passed over is ignored":   1341,
	} {
		t.Run(rule, func(t *testing.T) { runChain(t, seed) })
	}
}

// A chain is a rig with a random control, random writers and random faults.
type chain struct {
	*rig
	*rand.Rand
	began timestamp.TS
	// keys are where ranges may begin. Each write's key begins with one of them.
	keys []string
	// Control and the writers act once in so many turns, and a link or a disk stalls once in so many.
	stepOdds, writeOdds, stallOdds int
	// One order in so many splits, merges or calls a move off, if it can.
	splitOdds, mergeOdds, quitOdds int
	forgetful                      bool // No peer remembers a count, so only logs give an old disk away.
	steered                        bool // Control gives orders.

	stores    map[uint64]*storeFate
	directory map[string]*pb.Range // What has been reported, by key.
	proposing func(*node)          // Is told of a leader that has just proposed to change its range, unless nil.
	later     []func()             // For between turns.

	applied map[string]*pb.Range    // The latest that any replica has applied, by key.
	changes int                     // How often that has changed.
	terms   map[[2]uint64]uint64    // Of committed entries, by range and index.
	leaders map[[2]uint64]*replica  // By range and term.
	commits map[string]timestamp.TS // Those that were acknowledged.
	written []string                // Their keys, in order.
	// mayStall says that a quorum which some replica may still need has been lost.
	mayStall bool
}

func runChain(t *testing.T, seed uint64) {
	t.Parallel()
	defer func() {
		if p := recover(); p != nil {
			t.Fatalf("%v\n%s", p, debug.Stack())
		}
	}()
	c := newChain(t, seed)
	for range pick(c, 0, 0, 5) {
		c.ambush()
		c.flicker()
		c.recover()
	}
	for range pick(c, 1, 1, 2, 4) {
		pick(c, c.churn, c.churn, c.ambush)()
		for c.strike(); c.oneIn(4); {
			c.strike()
		}
		if c.oneIn(2) {
			c.recover()
		}
	}
	c.recover()
}

func newChain(t *testing.T, seed uint64) *chain {
	random := rand.New(rand.NewPCG(seed, 0))
	c := &chain{
		rig: newRig(t, 4+random.Uint64N(3)), Rand: random, stores: map[uint64]*storeFate{}, directory: map[string]*pb.Range{},
		applied: map[string]*pb.Range{}, terms: map[[2]uint64]uint64{}, leaders: map[[2]uint64]*replica{}, commits: map[string]timestamp.TS{},
	}
	c.began, c.keys, c.forgetful = c.oracle, []string{"a", "h", "p"}[:pick(c, 1, 1, 2, 3)], !c.oneIn(4)
	c.stepOdds, c.writeOdds, c.stallOdds = pick(c, 1, 1, 4), pick(c, 2, 10, 100), pick(c, 3, 20, 1000)
	c.splitOdds, c.mergeOdds, c.quitOdds = pick(c, 2, 8), pick(c, 1, 4, 1000), pick(c, 2, 8)
	c.limits.LogBytes = pick(c, 1, c.limits.LogBytes)
	for _, n := range c.running() {
		n.host.limits, n.mute, c.stores[n.id] = c.limits, true, &storeFate{incarnation: n.host.peers.Self.Incarnation}
	}
	c.observe()
	return c
}

func pick[T any](c *chain, from ...T) T { return from[c.IntN(len(from))] }

func (c *chain) oneIn(n int) bool { return c.IntN(n) == 0 }

func (c *chain) note(format string, args ...any) {
	if *chainSeeds == 1 {
		c.Helper()
		note.Printf(c, "%v: %s", c.oracle.Sub(c.began), fmt.Sprintf(format, args...))
	}
}

// step is one turn, and a tick if the stores have nothing left to say.
func (c *chain) step() {
	if !c.turn() || c.turns > 20 {
		c.tick()
	}
	for len(c.events) > 0 { // None may outlive its process.
		event := c.events[0]
		c.events = c.events[1:]
		event()
	}
	c.observe()
	later := c.later
	c.later = nil
	for _, f := range later {
		f()
	}
	for _, n := range c.running() {
		c.tend(n)
	}
}

// stir takes so many steps, with orders, requests and stalls between them.
func (c *chain) stir(steps int) {
	for range steps {
		key := pick(c, c.keys...)
		if n := c.claimant(key); n != nil && c.steered && c.oneIn(c.stepOdds) {
			c.give(n, key, c.anyOrder(n, key))
		}
		if n := c.claimant(key); n != nil && c.oneIn(c.writeOdds) {
			c.write(n, key)
		}
		if len(c.written) > 0 && c.oneIn(10) {
			c.read(c.written[len(c.written)-1-c.IntN(min(len(c.written), 5))])
		}
		if c.oneIn(c.stallOdds) {
			c.stall()
		}
		c.step()
	}
}

// claimant returns any store that takes itself for the leader of key, or nil.
func (c *chain) claimant(key string) *node {
	if all := slices.DeleteFunc(c.running(), func(n *node) bool { return !n.leads(key) }); len(all) > 0 {
		return pick(c, all...)
	}
	return nil
}

func (c *chain) write(n *node, prefix string) {
	writer, host := c.client(), n.host
	key := fmt.Sprint(prefix, writer.start)
	commit := func() {
		if n.host != host {
			return
		}
		ts := c.now()
		req := &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: uint64(writer.start), CommitVersion: uint64(ts)}
		host.Submit(&Request{Command: writer.own(txn.Commit(req)), Done: func(reply any, err error) {
			if err == nil && reply.(*kvrpcpb.CommitResponse).Error == nil {
				c.commits[key], c.written = ts, append(c.written, key)
			}
		}})
	}
	host.Submit(&Request{Command: writer.prewrite(key), Done: func(reply any, err error) {
		if err == nil && reply.(*kvrpcpb.PrewriteResponse).Errors == nil {
			c.later = append(c.later, commit)
		}
	}})
}

func (c *chain) read(key string) {
	if n := c.claimant(key); n != nil {
		n.host.Submit(&Request{Command: get(key, c.now()), Done: func(reply any, err error) {
			if got, _ := reply.(*kvrpcpb.GetResponse); err == nil && string(got.Value) != key {
				c.Fatalf("lost: store %d reads the committed key %s as {%v}", n.id, key, got)
			}
		}})
	}
}

func newer(a, b *pb.Range) bool {
	return a.Version > b.GetVersion() || a.Version == b.GetVersion() && a.ConfVersion > b.GetConfVersion()
}

// learn keeps the latest range of each key, and reports whether that is news.
func (c *chain) learn(latest map[string]*pb.Range, desc *pb.Range) (news bool) {
	for _, key := range c.keys {
		if desc.Span().Contains([]byte(key)) && newer(desc, latest[key]) {
			latest[key], news = desc, true
		}
	}
	return news
}

// observe checks that no term has two leaders, and no index two committed entries.
func (c *chain) observe() {
	for _, n := range c.running() {
		for _, desc := range n.reports {
			c.learn(c.directory, desc)
		}
		n.reports, n.promises, n.changes = nil, nil, nil
		n.host.replicas.each(func(r *replica) {
			if c.learn(c.applied, r.desc) {
				c.changes++
				c.note("store %d applies %s", n.id, sketch(r.desc))
			}
			if at := [2]uint64{r.rangeID, r.term}; r.leader != nil && c.leaders[at] != r {
				if c.note("store %d leads range %d in term %d", n.id, r.rangeID, r.term); c.leaders[at] != nil {
					c.Fatalf("two leaders: stores %d and %d have both led range %d in term %d", pb.StoreOf(c.leaders[at].id), n.id, r.rangeID, r.term)
				}
				c.leaders[at] = r
			}
			for index := r.commit; index >= r.log.Base && index+8 > r.commit; index-- {
				term, _ := r.log.Term(index)
				at := [2]uint64{r.rangeID, index}
				if c.terms[at] != 0 && c.terms[at] != term {
					c.Fatalf("two entries: range %d committed entry %d in term %d, and store %d has it from term %d\n%s", r.rangeID, index, c.terms[at], n.id, term, c.state())
				}
				c.terms[at] = term
			}
		})
	}
}

// recover brings back every store that can return. Each range must then elect, without
// any help from control's orders, and each of its voters must come to have every commit.
func (c *chain) recover() {
	c.note("all return")
	c.steered = false
	c.reconnect()
	for _, n := range c.nodes[1:] {
		c.boot(n)
	}
	done, nextTry := len(c.written), c.oracle
	lacking := func(key string) bool {
		return !slices.ContainsFunc(c.written[done:], func(k string) bool { return k[:1] == key }) ||
			slices.ContainsFunc(c.applied[key].Voters, func(id uint64) bool { return c.isUp(pb.StoreOf(id)) && !c.current(c.nodes[pb.StoreOf(id)], key) })
	}
	for deadline := c.oracle.Add(20 * time.Second); slices.ContainsFunc(c.keys, lacking); c.step() {
		if c.oracle > deadline && c.mayStall && slices.ContainsFunc(c.nodes[1:], func(n *node) bool { return c.stores[n.id].lost }) {
			return
		} else if c.oracle > deadline {
			c.Fatalf("stalled: every store that can has returned, and some range or voter does not go on\n%s", c.state())
		}
		if c.oracle >= nextTry {
			nextTry = c.oracle.Add(10 * TickInterval)
			for _, key := range c.keys {
				if n := c.leader(key); n != nil {
					c.write(n, key)
				}
			}
		}
	}
	for _, key := range c.written[:done] {
		if n := c.leader(key); n != nil && !slices.Contains(n.versions(key), c.commits[key]) {
			c.Fatalf("lost: store %d leads without the commit of %s\n%s", n.id, key, c.state())
		}
	}
}

// current reports whether a store has caught up on a key's range, as far as anyone has committed.
func (c *chain) current(n *node, key string) bool {
	r := n.replica(key)
	if r == nil || !r.desc.SameEpoch(c.applied[key]) || !r.rejoin.CaughtUp || r.lead == 0 || r.frozen || n.sync != nil || len(n.host.storage.held) > 0 {
		return false
	}
	leader := c.leader(key)
	return leader != nil && leader.replica(key).term == r.term && r.applied >= leader.replica(key).applied && c.terms[[2]uint64{r.rangeID, r.applied + 1}] == 0
}

// sketch writes each replica as its store, and the version at which it was added.
func sketch(desc *pb.Range) string {
	if desc == nil {
		return "nothing"
	}
	names := func(ids []uint64) (all []string) {
		for _, id := range ids {
			all = append(all, fmt.Sprintf("%d@%d", pb.StoreOf(id), id>>32))
		}
		return all
	}
	s := fmt.Sprintf("range %d [%s,%s) v%d.%d %v", desc.Id, desc.Start, desc.End, desc.Version, desc.ConfVersion, names(desc.OldVoters()))
	if desc.Joint() {
		s += fmt.Sprint(" to ", names(desc.NewVoters()))
	}
	return fmt.Sprint(s, " learners ", names(desc.Learners))
}

func (c *chain) state() (s string) {
	for _, n := range c.nodes[1:] {
		fate := c.stores[n.id]
		s += fmt.Sprintf("store %d: up %t, old %t, lost %t, gone %t\n", n.id, n.host != nil, fate.old, fate.lost, fate.gone)
		for id := range c.rangeIDs + 1 {
			if n.host == nil || n.host.replicas.byID[id] == nil {
				continue
			}
			r := n.host.replicas.byID[id]
			s += fmt.Sprintf("  %d@%d of %d: %s, term %d, follows %d, applied %d, log %v, proposed %s, rejoin %+v\n",
				n.id, r.id>>32, id, sketch(r.desc), r.term, pb.StoreOf(r.lead), r.applied, r.log.End(),
				sketch(n.host.proposedJoint(r)), r.rejoin)
		}
	}
	return s
}
