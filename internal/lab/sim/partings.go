package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Control's half of parting is the real roster. Every run has partings, and RunWithPartings aims at them.

// join counts a start that the model has admitted.
func (c *control) join(store uint64) *pb.JoinResponse {
	for roster.LastID(c.roster) < store {
		c.roster.Stores = append(c.roster.Stores, &pb.RosterRecord_Entry{Info: &pb.StoreInfo{Id: roster.LastID(c.roster) + 1, Address: "new"}})
	}
	e := c.roster.Stores[store-1]
	e.Counter, e.RecordedIn = 0, 0 // The model keeps these itself.
	joined, err := roster.Join(c.roster, &pb.JoinRequest{StoreId: store, Address: strconv.FormatUint(store, 10), Token: e.Token + 1}, roster.Known{})
	must(err)
	return joined
}

// admits reports whether a store may start from a disk.
func (c *control) admits(store uint64, d *disk) bool {
	synced, err := replica.SyncedWrites(d.model)
	must(err)
	return synced >= c.synced[store] && d.incarnation >= c.recordedIn[store]
}

// judgeAbsences is far readier than the real control to call a store away, which must be safe too.
func (c *control) judgeAbsences() {
	for _, m := range c.w.machines {
		cutOff := slices.ContainsFunc(c.w.machines, func(other *machine) bool { return !c.w.reachable(m.index, other.index) })
		switch {
		case c.down:
		case m.process == nil || m.process.paused || m.blind > 0 || m.framed > 0 || cutOff:
			roster.BeginAbsence(c.roster, m.id)
		default:
			roster.EndAbsence(c.roster, m.id)
		}
	}
	c.w.after(200*ms, c.judgeAbsences)
}

func (p *process) reachesRoster() bool { return !p.w.control.down && p.blind == 0 && p.estranged == 0 }

func (p *process) learnAbsences() {
	if p.reachesRoster() {
		for _, e := range p.w.control.roster.Stores {
			p.host.LearnAbsences(e.Info)
		}
	}
}

// part implements replica.Config.Part. Some requests arrive a second time, much later.
func (p *process) part(req *pb.PartRequest) {
	w, c := p.w, &p.w.control
	if p.onParting != nil && req.Synced != 0 {
		p.onParting()
	}
	record := func() {
		roster.Part(c.roster, req)
		e := c.roster.Stores[p.store-1]
		c.synced[p.store], c.recordedIn[p.store] = max(c.synced[p.store], e.Counter), max(c.recordedIn[p.store], e.RecordedIn)
	}
	var try func()
	try = func() {
		if !p.reachesRoster() {
			p.after(100*ms, try)
			return
		}
		w.note("partings", req)
		if record(); w.oneIn(4) {
			w.after(w.upTo(4*time.Second), record)
		}
		p.after(w.latency(), p.host.Parted)
	}
	w.after(w.latency(), try)
}

// RunWithPartings simulates a seed in which a store parts from a peer, and then restarts while that peer is away.
func RunWithPartings(seed uint64, logf func(format string, args ...any)) Result {
	w := newStorm(seed, logf)
	return w.play(func() {
		w.drawLimits()
		w.encore, w.stormEnd = (*actor).betrayAParting, time.Second
		if w.oneIn(5) {
			w.encore = (*actor).restartBesideADeadStore
		}
		w.assemble(pick(w, 4, 5))
	}, w.direct)
}

// stopCleanly is a planned stop that has time to part from every peer.
func (a *actor) stopCleanly(m *machine) {
	if p := m.process; p != nil {
		p.do(p.host.Stop)
		p.do(func() { p.host.PartFromAll() })
	}
	a.sleep(100 * ms)
	m.crash()
}

// restartBesideADeadStore demands that the checkpoint advance while one store stays down, whichever others restart.
func (a *actor) restartBesideADeadStore() {
	a.calm = true // A move that needs the dead store cannot end without it.
	defer func() { a.calm = false }()
	if !a.reach("no move is under way", func() string {
		moving := slices.ContainsFunc(a.control.ranges(), func(s *pb.RangeState) bool { return len(s.Range.Replicas()) != len(a.control.first.Voters) })
		return unless(!moving, "one is")
	}) {
		return
	}
	a.steered = true
	a.sleep(time.Second)
	order := a.rand.Perm(len(a.machines))
	dead, m := a.machines[order[0]], a.machines[order[1]]
	if a.oneIn(3) { // It dies during another's planned restart.
		a.stopCleanly(m)
	}
	dead.crash()
	m.start()
	a.sleep(3 * time.Second)
	for range 1 + a.rand.IntN(4) {
		a.machines[pick(a.world, order[1:]...)].restart()
		a.sleep(a.upTo(pick(a.world, 10*ms, 2*time.Second)))
	}
	a.note("plots: restarts beside a dead store", dead.id)
	a.reach("the checkpoint advances without the dead store", a.checkpointsPass(a.control.timestamp()))
	dead.start()
	a.steered = false
}

// A betrayal has the three voters of one range. The victim parts from the peer and commits
// with it, in some order, while the rival is kept in the dark.
type betrayal struct {
	*actor
	key                 []byte
	victim, peer, rival *machine
	undos               []func()
	copies              []*disk // Of the victim's disk, oldest first.
}

// betrayAParting then starts the victim from the oldest disk that control admits, and lets it meet only the rival.
func (a *actor) betrayAParting() {
	c := a.cast()
	if c == nil {
		return
	}
	three := []*machine{c.leader, c.followers[0], c.followers[1]}
	a.rand.Shuffle(len(three), func(i, j int) { three[i], three[j] = three[j], three[i] })
	b := &betrayal{actor: a, key: c.key, victim: three[0], peer: three[1], rival: three[2]}
	m, id := b.victim, b.victim.id
	if !a.mayLoseDisk(m) {
		return
	}
	m.onParting = b.copyDisk
	m.unheard++
	pick(a.world, b.meetAgain, b.runOnAfterAStop, b.moveToAStranger, b.commitAndPart, b.outrunTheLeadersDisk, b.commitInTheDark)()
	reunite := a.part(b.others(), []*machine{b.rival, m})
	b.undo()
	a.note("plots: a parting is betrayed", id)
	if !a.oneIn(4) { // It forgets the victim's count.
		b.rival.restart()
	}
	if i := slices.IndexFunc(b.copies, func(d *disk) bool { return a.control.admits(id, d) }); i >= 0 && m.id == id {
		m.setBack(b.copies[i])
	}
	for a.oneIn(2) {
		a.sleep(a.upTo(3 * time.Second))
		m.restart()
	}
	a.sleep(a.upTo(4 * time.Second))
	m.onParting = nil
	m.unheard--
	reunite()
	a.sleep(3 * time.Second)
}

// others returns all machines but the victim and the rival.
func (b *betrayal) others() []*machine {
	return slices.DeleteFunc(slices.Clone(b.machines), func(m *machine) bool { return m == b.victim || m == b.rival })
}

func (b *betrayal) separate(m *machine, from ...*machine) {
	b.undos = append(b.undos, b.part([]*machine{m}, from))
}

// raise adds one to a machine's count of faults until the next undo.
func (b *betrayal) raise(faults *int) {
	*faults++
	b.undos = append(b.undos, func() { *faults-- })
}

func (b *betrayal) undo() {
	for _, undo := range b.undos {
		undo()
	}
	b.undos = nil
}

// partFrom keeps the victim from some stores for long enough that it parts from them.
func (b *betrayal) partFrom(peers ...*machine) {
	undo := b.part([]*machine{b.victim}, peers)
	b.sleep(1500 * ms)
	undo()
}

func (b *betrayal) copyDisk() { b.copies = append(b.copies, b.victim.disk.Crash(0)) }

// forgetCopies drops those that the rival could tell to be old, since it has heard higher counts.
func (b *betrayal) forgetCopies() {
	b.copies = nil
	b.copyDisk()
}

func (b *betrayal) commitInTheDark() {
	b.forgetCopies()
	b.separate(b.rival, append(b.others(), b.victim)...)
	b.sleep(b.upTo(3 * time.Second))
}

// meetAgain lets the peer return, perhaps while neither control nor the victim hears of that from the other.
func (b *betrayal) meetAgain() {
	b.partFrom(b.peer)
	b.raise(&b.victim.estranged)
	if b.oneIn(2) {
		b.raise(&b.peer.framed)
	}
	if b.oneIn(3) {
		b.victim.restart()
		b.sleep(300 * ms)
	}
	b.commitInTheDark()
}

func (b *betrayal) runOnAfterAStop() {
	b.stopCleanly(b.victim)
	b.victim.start()
	b.sleep(300 * ms)
	b.raise(&b.victim.estranged)
	b.commitInTheDark()
}

func (b *betrayal) moveToAStranger() {
	b.partFrom(b.peer, b.rival)
	b.separate(b.victim, b.peer, b.rival)
	b.raise(&b.victim.estranged)
	b.moveAway(b.key, b.peer.id)
	b.commitInTheDark()
}

func (b *betrayal) commitAndPart() {
	b.commitInTheDark()
	b.partFrom(b.others()...)
}

// outrunTheLeadersDisk has the rival lead, and commit what only its followers have synced, though one has parted from the other.
func (b *betrayal) outrunTheLeadersDisk() {
	b.calm = true
	b.order(b.control.locate(b.key), transfer(b.rival.id))
	b.partFrom(b.peer)
	b.separate(b.victim, b.peer)
	b.raise(&b.victim.estranged)
	b.forgetCopies()
	b.rival.slowDisk = time.Second
	b.sleep(b.upTo(500 * ms))
	b.rival.crash()
	b.rival.slowDisk, b.calm = 0, false
	b.undos = append(b.undos, b.rival.start)
}
