package fault

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// ZoneLoss is the fault that needs nodes of every role in three zones, and Plan.Clients.
const ZoneLoss = "zone-loss"

// A ZoneHarm is one way in which a zone fails.
type ZoneHarm string

// The ways. A zone that is unheard still hears the others, and one that is deaf is still heard by them.
const (
	ZoneKilled  ZoneHarm = "killed"
	ZoneFrozen  ZoneHarm = "frozen"
	ZoneSlow    ZoneHarm = "slow"
	ZoneCutOff  ZoneHarm = "cut-off"
	ZoneUnheard ZoneHarm = "unheard"
	ZoneDeaf    ZoneHarm = "deaf"
)

// ZoneHarms lists them all. The first two need no Network.
func ZoneHarms() []ZoneHarm {
	return []ZoneHarm{ZoneKilled, ZoneFrozen, ZoneSlow, ZoneCutOff, ZoneUnheard, ZoneDeaf}
}

const slowZoneDelay = 150 * time.Millisecond // Each way.

// Strike harms all the nodes of a zone in one moment, until heal is called. The clients are outside it.
func (h ZoneHarm) Strike(zone string, all []*cluster.Node, network *Network) (heal func() error) {
	var nodes []*cluster.Node
	inside, outside := []string(nil), []string{Outside}
	for _, n := range all {
		if n.Zone == zone {
			nodes, inside = append(nodes, n), append(inside, n.Name)
		} else {
			outside = append(outside, n.Name)
		}
	}
	var undo []func()
	if h == ZoneKilled || h == ZoneFrozen {
		for _, n := range nodes {
			n.BeginPause() // Also before a kill, so that all fall silent in the same moment.
			undo = append(undo, n.Resume)
		}
	}
	rule := Rule{Cut: true}
	if h == ZoneSlow {
		rule = Rule{Delay: slowZoneDelay}
	}
	if rule.From, rule.To = inside, outside; h == ZoneSlow || h == ZoneCutOff || h == ZoneUnheard {
		undo = append(undo, network.Apply(rule))
	}
	if rule.From, rule.To = outside, inside; h == ZoneSlow || h == ZoneCutOff || h == ZoneDeaf {
		undo = append(undo, network.Apply(rule))
	}
	if h == ZoneKilled {
		for _, n := range nodes {
			n.Kill()
		}
	}
	return func() (err error) {
		for _, f := range undo {
			f()
		}
		for _, n := range nodes {
			err = errors.Join(err, n.Start())
		}
		return err
	}
}

// StrikeZone does [ZoneHarm.Strike].
func (r *Rig) StrikeZone(zone string, harm ZoneHarm) (heal func() error) {
	return harm.Strike(zone, r.Nodes(), r.network)
}

// zoneLoss strikes a zone amid moves and merges, in each way in turn, until the checkpoint has gone on without it.
// No other fault is in force, and control has said that the loss of any zone would be survived.
func (t *turn) zoneLoss() error {
	harms := ZoneHarms()
	harm := harms[(t.Seed+uint64(t.zonesLost))%uint64(len(harms))]
	survivable := t.Clients.Await("the loss of any zone would be survived", func(ctx context.Context) error {
		s := t.status(ctx)
		if len(s.Zones) == 0 || slices.ContainsFunc(s.Zones, func(z adminapi.Zone) bool { return !z.LossSurvived }) || !t.whole(ctx, cluster.Control) {
			return errors.New("status says that it would not")
		}
		return nil
	})
	if !survivable || !t.awaitThreeRacks() {
		return nil
	}
	t.zonesLost++
	zone := t.pickOf(cluster.Control).Zone
	stop, await := t.beginChurn()
	defer await()
	defer stop()
	return t.own(slices.DeleteFunc(slices.Clone(t.victims), func(v *victim) bool { return v.Zone != zone }), func() error {
		lost, heal := time.Now(), t.StrikeZone(zone, harm)
		if t.Clients.AwaitCheckpoint("the checkpoint goes on while zone " + zone + " is " + string(harm)) {
			t.did("%s %s, and the checkpoint passed that after %.1fs", zone, harm, time.Since(lost).Seconds())
		} else {
			t.did("%s %s, and the checkpoint stood", zone, harm)
		}
		t.last()
		return heal()
	})
}
