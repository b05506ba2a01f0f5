package bench

import (
	"context"
	"errors"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

// threeZones has a capture node in each, so that the fault always takes one.
func threeZones(c *Config) { c.Local.Zones, c.Local.Racks, c.Local.Captures = 3, 0, 3 }

func needThreeZones(st *stage) error {
	if local := st.cfg.Local; local.Zones < 3 || local.Captures > 0 && local.Captures < 2*local.Shards {
		return errors.New("this scenario loses a zone, so it needs at least three --zones, and two --captures for each shard")
	}
	return nil
}

// zoneFaults gives each harm three windows: its first seconds, the rest of it, and the zone's return.
func zoneFaults(ofTheNetwork bool) []act {
	const firstSeconds, returnSeconds = 5, 20
	acts := []act{warmUp, before}
	for _, harm := range fault.ZoneHarms() {
		if ofTheNetwork || harm == fault.ZoneKilled || harm == fault.ZoneFrozen {
			name := string(harm)
			acts = append(acts, act{name, firstSeconds, strikeZone(harm)}, act{stillPrefix + name, mainWindow, nothing}, act{afterPrefix + name, returnSeconds, (*stage).healZone})
		}
	}
	return acts
}

func strikeZone(harm fault.ZoneHarm) deed {
	return func(st *stage, ctx context.Context) error {
		asking, cancel := st.untilGivingUp(ctx)
		defer cancel()
		var oracle string
		if err := awaitStatus(asking, st.admin, func(s *client.ClusterStatus) bool { oracle = s.Oracle; return oracle != "" }); err != nil {
			return err
		}
		st.mu.Lock()
		defer st.mu.Unlock()
		st.heal = harm.Strike(st.cluster.NodeAt(oracle).Zone, st.cluster.Nodes(), st.network)
		return nil
	}
}

func (st *stage) healZone(context.Context) error {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.heal == nil {
		return errors.New("no zone had been struck by the time that it was to return")
	}
	heal := st.heal
	st.heal = nil
	return heal()
}
