package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Stores hear of the horizons late, in any order, or only from a snapshot, while ranges split, merge and move.
func TestNoStoreCollectsSparedKeysOrClaimsHistoryThatItLacks(t *testing.T) {
	t.Parallel()
	keys, collected := []string{"a", "b", "c", "d"}, 0
	for seed := range uint64(30) {
		dice, c := rand.New(rand.NewPCG(seed, 0)), newRig(t, 4)
		written, published := map[string][]timestamp.TS{}, []horizons.Map{{}}
		held := map[string]timestamp.TS{keys[seed%4]: c.now()}
		for range 60 {
			key, n, latest := keys[dice.IntN(len(keys))], c.nodes[1+dice.Uint64N(4)], published[len(published)-1]
			desc := c.leader(key).replica(key).desc
			switch event := dice.IntN(12); {
			case event < 3:
				for _, key := range keys {
					written[key] = append(written[key], c.put(key))
				}
				c.run(time.Second)
			case event < 5:
				if held[key] = c.now(); dice.IntN(2) == 0 {
					delete(held, key)
				}
				var holds []horizons.Hold
				for _, key := range keys {
					if from, ok := held[key]; ok {
						holds = append(holds, horizons.Hold{Keys: span.Prefixes([]byte(key)), From: from})
					}
				}
				published = append(published, latest.Max(horizons.Sparing(c.now(), holds)))
			case event < 7:
				n.host.RaiseHorizon(published[max(0, len(published)-1-dice.IntN(2))])
				n.collect(0)
			case event == 7:
				n.host.storage.raiseHorizon(latest.Top()) // As an entry does.
				n.collect(0)
			case event == 8:
				c.run(2 * saveInterval)
				n.restart()
				c.run(time.Second)
			case event == 9 && string(desc.Start) != key:
				c.split(key)
			case event == 9 && key != "a" && c.onSameStores(key, string(key[0]-1)):
				c.lead(key, c.leader(string(key[0]-1)).id)
				c.order(string(key[0]-1), c.mergeWith(key))
				c.run(time.Second)
			case event > 9 && n.replica(key) == nil:
				from := slices.IndexFunc(c.running(), func(o *node) bool { return o.replica(key) != nil && !o.leads(key) })
				c.move(key, c.running()[from].id, n.id)
				c.run(3 * time.Second)
			}
			for _, n := range c.running() {
				for _, key := range keys {
					claimed := n.host.Horizons().At([]byte(key))
					if claimed > published[len(published)-1].At([]byte(key)) {
						t.Fatalf("seed %d: store %d refuses history of %s that is held", seed, n.id, key)
					}
					if n.replica(key) == nil {
						continue
					}
					has := n.versions(key)
					for i, ts := range written[key] {
						if !slices.Contains(has, ts) && (i+1 == len(written[key]) || written[key][i+1] > claimed) {
							t.Fatalf("seed %d: store %d has %v of %s's %v, and serves it from %d", seed, n.id, has, key, written[key], claimed)
						}
					}
					if len(has) < len(written[key]) && has[0] > n.host.Horizons().Bottom() {
						collected++
					}
				}
			}
		}
	}
	if collected < 100 {
		t.Errorf("only %d checks were of keys that had been collected while others were spared", collected)
	}
}

func (c *rig) onSameStores(a, b string) bool {
	return !slices.ContainsFunc(c.running(), func(n *node) bool { return (n.replica(a) == nil) != (n.replica(b) == nil) })
}
