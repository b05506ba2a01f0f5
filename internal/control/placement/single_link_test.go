package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A machine is a node of a model cluster. A store's id is its own, and any other node's is its index.
type machine struct {
	role     string
	id, rack int
}

// A model runs the cores of three control nodes, one in each of the first three racks, beside a broken link.
// Stores and capture nodes dial control, capture nodes dial stores, and stores and control nodes dial their peers.
type model struct {
	*world
	machines []machine // The stores come first, in order.
	captures []machine
	shards   int
	controls [3]controlModel
	cut      func(from, to machine) bool

	oracle, changes int
	pinned          bool // No hand-over of the oracle's place succeeds.
}

type controlModel struct {
	machine
	judge      Judge
	standIn    StandIn
	succession Succession
	view       []Store
	hearing    Hearing
}

func machinesOf(racks, captureRacks []int) (all []machine) {
	for rack, size := range racks {
		for range size {
			all = append(all, machine{"store", len(all) + 1, rack})
		}
	}
	for i := range 3 {
		all = append(all, machine{"control", i, i})
	}
	for i, rack := range captureRacks {
		all = append(all, machine{"capture", i, rack})
	}
	return all
}

func (m *model) inTouch(a, b uint64) bool {
	return !m.cut(m.machines[a-1], m.machines[b-1]) && !m.cut(m.machines[b-1], m.machines[a-1])
}

// reports returns what a control node hears for as long as the link is broken.
func (m *model) reports(c machine) (stats map[uint64]*pb.StoreStats, captures []*pb.CaptureState) {
	stats = map[uint64]*pb.StoreStats{}
	for i, s := range m.stores {
		if m.cut(m.machines[i], c) {
			continue
		}
		stats[s.Id] = &pb.StoreStats{}
		for _, peer := range m.stores {
			if peer.Rack != s.Rack {
				stats[s.Id].Peers = append(stats[s.Id].Peers, &pb.PeerStats{StoreId: peer.Id, Suspected: !m.inTouch(s.Id, peer.Id)})
			}
		}
	}
	for _, capture := range m.captures {
		state := &pb.CaptureState{Info: &pb.CaptureInfo{Address: fmt.Sprint(capture.id), Shard: uint32(capture.id % m.shards), Shards: uint32(m.shards)}}
		for i, s := range m.stores {
			if !m.cut(capture, m.machines[i]) {
				state.HeardStores = append(state.HeardStores, s.Id)
			}
		}
		if !m.cut(capture, c) {
			captures = append(captures, state)
		}
	}
	return stats, captures
}

// listen returns a function that brings a control node's view up to the present.
func (m *model) listen(c *controlModel) func() {
	stats, captures := m.reports(c.machine)
	c.hearing, c.view = Hearing{len(stats), len(captures)}, slices.Clone(m.stores)
	c.judge.Rack = func(id uint64) string { return m.stores[id-1].Rack }
	return func() {
		c.judge.Observe(m.now, stats, captures...)
		for i := range c.view {
			s := &c.view[i]
			s.Up, s.Peers = stats[s.Id] != nil, stats[s.Id].GetPeers()
			s.Slow, s.SlowSince, s.Unheard = c.judge.Slow(s.Id), c.judge.SlowSince(s.Id, m.now), c.judge.Unheard(s.Id, m.now)
			for _, peer := range s.Peers {
				if !peer.Suspected {
					c.view[peer.StoreId-1].Vouched = m.now
				}
			}
		}
	}
}

// obey has stores hand their leaders to any voter that they reach, since they do not know whom capture hears.
func (m *model) obey(stores []uint64) {
	for _, id := range stores {
		for _, r := range slices.Clone(m.dir.Store(id).Ranges) {
			for i := range r.Voters {
				if to := pb.StoreOf(r.Voters[(i+int(r.Id))%len(r.Voters)]); r.Leader == id && to != id && m.inTouch(id, to) {
					m.step(r, &pb.StepRequest{Step: &pb.StepRequest_Transfer{Transfer: to}})
				}
			}
		}
	}
}

func (m *model) act() {
	oracle := &m.controls[m.oracle]
	best := oracle
	for i := range m.controls {
		c := &m.controls[i]
		if !m.cut(oracle.machine, c.machine) && c.hearing.Compare(best.hearing) > 0 {
			best = c
		}
		if c != oracle && !m.cut(c.machine, oracle.machine) {
			var missed []uint64
			for i, s := range c.view {
				if s.Up && !oracle.view[i].Up {
					missed = append(missed, s.Id)
				}
			}
			m.obey(c.standIn.Evacuations(m.now, c.view, missed, c.hearing.Captures > oracle.hearing.Captures))
		}
	}
	m.planner.Observe(m.now, oracle.view)
	m.obey(m.planner.Evacuations())
	tasks := m.planner.Upkeep()
	if best == oracle {
		tasks = append(tasks, m.planner.Balance()...)
	}
	for _, t := range tasks {
		m.carryOut(t) // It fails the test if a range comes to depend on one rack.
		m.planner.End(t, nil)
	}
	if oracle.succession.Due(m.now, best != oracle) && !m.pinned {
		oracle.succession.MadeWay(m.now)
		m.oracle, m.changes, m.planner = best.id, m.changes+1, New(Config{}, m.dir)
	}
}

// flows reports whether each shard has a capture node that hears every leader.
func (m *model) flows() bool {
	served := map[int]bool{}
	for _, capture := range m.captures {
		if !slices.ContainsFunc(m.stores, func(s Store) bool { return m.dir.Store(s.Id).Leaders > 0 && m.cut(capture, m.machines[s.Id-1]) }) {
			served[capture.id%m.shards] = true
		}
	}
	return len(served) == m.shards
}

// run goes on until a repair would have begun, and a slow store been pardoned. It returns what went wrong.
func (m *model) run() error {
	const allowedSeconds = 3
	var listeners []func()
	for i := range m.controls {
		m.controls[i].machine = m.machines[len(m.stores)+i]
		listeners = append(listeners, m.listen(&m.controls[i]))
	}
	for second := range int((slowFor + 2*DefaultSettleTime).Seconds()) {
		m.now = m.now.Add(time.Second)
		for _, listen := range listeners {
			listen()
		}
		if m.act(); second >= allowedSeconds && !m.flows() {
			return fmt.Errorf("the feed stands after %d s", second)
		}
	}
	if all := (Hearing{len(m.stores), len(m.captures)}); m.changes > 1 || !m.pinned && m.controls[m.oracle].hearing != all {
		return fmt.Errorf("after %d changes the oracle hears %+v", m.changes, m.controls[m.oracle].hearing)
	}
	return nil
}

// singleLinks returns, by name, each cut between two racks or two nodes, one way or both. One store stands for all of its rack.
// It leaves out a cut that stops the same calls as an earlier one.
func singleLinks(racks int, machines []machine) map[string]func(from, to machine) bool {
	cuts, seen := map[string]func(from, to machine) bool{}, map[string]bool{}
	add := func(name string, oneWay func(from, to machine) bool) {
		for ways, cut := range []func(from, to machine) bool{oneWay, func(a, b machine) bool { return oneWay(a, b) || oneWay(b, a) }} {
			var stopped []byte
			for i, from := range machines {
				for j, to := range machines {
					if dials := to.role == "control" || to.role == "store" && from.role != "control"; dials && cut(from, to) {
						stopped = append(stopped, byte(i), byte(j))
					}
				}
			}
			if !seen[string(stopped)] {
				seen[string(stopped)], cuts[fmt.Sprintf("%s, %d ways", name, ways+1)] = true, cut
			}
		}
	}
	for a := range racks {
		for b := range racks {
			add(fmt.Sprintf("rack %d to rack %d", a, b), func(from, to machine) bool { return a != b && from.rack == a && to.rack == b })
		}
	}
	nodes := slices.CompactFunc(slices.Clone(machines), func(a, b machine) bool { return a.role == "store" && b.role == "store" && a.rack == b.rack })
	for _, a := range nodes {
		for _, b := range nodes {
			add(fmt.Sprintf("%+v to %+v", a, b), func(from, to machine) bool { return a != b && from == a && to == b })
		}
	}
	return cuts
}

func TestNoSingleLinkStopsTheFeedCostsARackOrUnsettlesTheOracle(t *testing.T) {
	t.Parallel()
	for _, racks := range [][]int{{1, 1, 1}, {2, 2, 1}, {5, 1, 1}, {3, 3, 1, 1}} {
		// Capture node i stands in racks[i], and holds shard i mod shards.
		for _, capture := range []struct {
			racks  []int
			shards int
		}{{[]int{0}, 1}, {[]int{1}, 1}, {[]int{len(racks) - 1}, 1}, {[]int{0, 1}, 1}, {[]int{2, 0}, 1}, {[]int{1, 2}, 1}, {[]int{0, 1}, 2}, {[]int{0, 2, 2, 0}, 2}} {
			t.Run(fmt.Sprint(racks, capture), func(t *testing.T) {
				t.Parallel()
				machines, cases := machinesOf(racks, capture.racks), 0
				for name, cut := range singleLinks(len(racks), machines) {
					for oracle := range 3 {
						for _, pinned := range []bool{false, true} {
							m := model{
								world: newWorld(t, 9, racks...), machines: machines, captures: machines[len(machines)-len(capture.racks):],
								shards: capture.shards, cut: cut, oracle: oracle, pinned: pinned,
							}
							if err := m.run(); err != nil {
								t.Errorf("%s, with the oracle in rack %d (pinned: %t): %v", name, oracle, pinned, err)
							}
							if cases++; m.changes == 0 {
								break // Pinning it would change nothing.
							}
						}
					}
				}
				t.Log(cases, "cases")
			})
		}
	}
}

func TestLinksThatKeepBreakingDoNotPassTheOracleRound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		outheard func(second int64) bool
		want     int
	}{
		"for moments": {func(second int64) bool { return second%4 != 0 }, 0},
		"always":      {func(int64) bool { return true }, 5},
	} {
		var s Succession
		changes := 0
		for second := range int64(600) {
			if now := time.Unix(second, 0); s.Due(now, c.outheard(second)) {
				s.MadeWay(now)
				changes++
			}
		}
		if changes != c.want {
			t.Errorf("a node that is outheard %s made way %d times in ten minutes, want %d", name, changes, c.want)
		}
	}
}

func TestARackThatCaptureDoesNotHearIsEvacuatedWhateverTheBudget(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6000, 8, 8, 8)
	for i := range 8 {
		w.stores[i].Slow, w.stores[i].Unheard, w.stores[i].SlowSince = true, true, w.now
	}
	var ordered []int
	for _, wait := range []time.Duration{0, lastingSpell} {
		w.planner.Observe(w.now.Add(wait), w.stores)
		ordered = append(ordered, len(w.planner.Evacuations()))
	}
	if !slices.Equal(ordered, []int{1, 7}) {
		t.Errorf("at first and then after %s, this many stores had their orders: %v", lastingSpell, ordered)
	}
}
