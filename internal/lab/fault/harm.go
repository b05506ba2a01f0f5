package fault

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/faultseam"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// restartPatience is how long a rolling restart waits for a node to serve,
// which other faults may keep it from doing.
const restartPatience = 2 * time.Second

// electionTime is enough for a successor to be chosen and to commit.
const electionTime = 1500 * time.Millisecond

func (t *turn) kill() error { return t.killNodes(t.unspared(t.pick())) }

// killAll kills every node at once, or every node of one role.
func (t *turn) killAll() error {
	if t.IntN(2) == 0 {
		return t.killNodes(t.unspared(t.ofRole(t.pick().Role)...))
	}
	return t.killNodes(t.unspared(t.victims...))
}

func (t *turn) killNodes(nodes []*victim) error {
	return t.own(nodes, func() (err error) {
		t.did("%v", names(nodes))
		killTogether(nodes)
		for _, v := range nodes {
			if t.IntN(2) == 0 { // Otherwise connections are taken and dropped, as by a load balancer.
				reopen := t.network.Refuse(v.Name)
				defer func() { err = errors.Join(err, reopen()) }()
			}
		}
		t.last()
		return nil
	})
}

func killTogether(nodes []*victim) {
	var dying sync.WaitGroup
	for _, v := range nodes {
		dying.Go(v.Kill)
	}
	dying.Wait()
}

func (t *turn) pause() error {
	v := t.pick()
	return t.own([]*victim{v}, func() error {
		t.did("%s", v.Name)
		v.Pause()
		t.last()
		v.Resume()
		return nil
	})
}

func (t *turn) rollingRestart() error {
	for _, v := range t.unspared(t.ofRole(t.pick().Role)...) {
		err := t.own([]*victim{v}, func() error {
			t.did("each %s node", v.Role)
			return v.Restart()
		})
		if err != nil {
			return err
		}
		for began := time.Now(); time.Since(began) < restartPatience && sleep.For(t.ctx, watchEvery); {
			if v.serves(t.ctx) {
				break
			}
		}
	}
	return nil
}

// parties lists everyone who sends, the clients too.
func (t *turn) parties() []string { return append(names(t.victims), Outside) }

// spoil keeps a rule in force for a while, in both directions unless oneWay.
func (t *turn) spoil(rule Rule, oneWay bool) error {
	rule.Reset = t.IntN(3) == 0
	defer t.network.Apply(rule)()
	if !oneWay {
		rule.From, rule.To = rule.To, rule.From
		defer t.network.Apply(rule)()
	}
	t.last()
	return nil
}

// partition parts two random sides. Any party on neither side reaches both.
func (t *turn) partition() error {
	var sides [3][]string
	parties := t.parties()
	t.Shuffle(len(parties), func(i, j int) { parties[i], parties[j] = parties[j], parties[i] })
	for i, party := range parties {
		side := i % 2
		if i >= 2 {
			side = t.IntN(5) / 2
		}
		sides[side] = append(sides[side], party)
	}
	t.did("%v from %v", sides[0], sides[1])
	return t.spoil(Rule{From: sides[0], To: sides[1], Cut: true}, false)
}

func (t *turn) isolate() error {
	v := t.pick()
	t.did("%s", v.Name)
	return t.spoil(Rule{From: []string{v.Name}, To: t.parties(), Cut: true}, false)
}

func (t *turn) oneWay() error {
	v := t.pick()
	if t.IntN(2) == 0 {
		t.did("%s is not heard", v.Name)
		return t.spoil(Rule{From: []string{v.Name}, To: t.parties(), Cut: true}, true)
	}
	t.did("%s hears nothing", v.Name)
	return t.spoil(Rule{From: t.parties(), To: []string{v.Name}, Cut: true}, true)
}

// cutFromPeers leaves a store in touch with control and the clients, but not with
// those who will depose it. A capture node that heard its successors would ignore
// it, so mostly one goes with it.
func (t *turn) cutFromPeers() error {
	v := t.pickOf(cluster.Store)
	side, others := []*victim{v}, slices.DeleteFunc(t.ofRole(cluster.Store), func(o *victim) bool { return o == v })
	if len(t.Captures) > 0 && t.IntN(4) > 0 {
		side = append(side, t.pickOf(cluster.Capture))
	}
	return t.depose(side, others)
}

// cutOracle parts the oracle from the other control nodes, and from nobody else.
func (t *turn) cutOracle() error { return t.cutFromControl(t.oracle()) }

// cutControl does that to any control node, whose horizon and holds then grow stale.
func (t *turn) cutControl() error {
	nodes := t.ofRole(cluster.Control)
	return t.cutFromControl(nodes[t.IntN(len(nodes))])
}

func (t *turn) cutFromControl(v *victim) error {
	if len(t.Controls) == 1 {
		return nil
	}
	return t.depose([]*victim{v}, t.ofRole(cluster.Control))
}

// depose parts two sides for longer than an election takes.
func (t *turn) depose(side, others []*victim) error {
	t.did("%v", names(side))
	t.extra = electionTime
	return t.spoil(Rule{From: names(side), To: names(others), Cut: true}, false)
}

func (t *turn) slowLink() error {
	v := t.pick()
	rule := Rule{From: []string{v.Name}, To: t.parties(), Delay: t.between(5*time.Millisecond, 400*time.Millisecond)}
	if t.IntN(2) == 0 {
		rule.BytesPerSec = 256 << 10 << t.IntN(5)
	}
	t.did("%s by %s, with a limit of %d bytes/s", v.Name, rule.Delay, rule.BytesPerSec)
	return t.spoil(rule, t.IntN(2) == 0)
}

func (t *turn) slowDisk() error {
	v, delay := t.pickOf(cluster.Store), t.between(10*time.Millisecond, time.Second)
	t.did("%s by %s a sync", v.Name, delay)
	err := v.setSeam(func(s *faultseam.Settings) { s.SyncDelay += delay })
	t.last()
	return errors.Join(err, v.setSeam(func(s *faultseam.Settings) { s.SyncDelay -= delay }))
}

// clockSkew sets every clock off, each its own way, by seconds or by hours.
func (t *turn) clockSkew() (err error) {
	limit := []time.Duration{5 * time.Second, time.Minute, 3 * time.Hour}[t.IntN(3)]
	offsets := make([]time.Duration, len(t.victims))
	for i, v := range t.victims {
		offsets[i] = t.between(-limit, limit)
		err = errors.Join(err, v.setSeam(func(s *faultseam.Settings) { s.ClockOffset += offsets[i] }))
	}
	t.did("every node, from %s to %s", slices.Min(offsets), slices.Max(offsets))
	t.last()
	for i, v := range t.victims {
		err = errors.Join(err, v.setSeam(func(s *faultseam.Settings) { s.ClockOffset -= offsets[i] }))
	}
	return err
}
