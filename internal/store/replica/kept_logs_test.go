package replica

import (
	"testing"
	"time"
)

// withoutStore3 returns twenty ranges whose third store is cut off, and what one put adds to a log.
func withoutStore3(t *testing.T) (c *rig, keys []string, putBytes int) {
	c = newRig(t, 3)
	keys = c.manyRanges(20)
	c.run(time.Second)
	c.isolate(3)
	c.run(time.Second)
	c.put(keys[0])
	return c, keys, c.nodes[1].replica(keys[0]).log.Bytes
}

// putWithinLimits gives each key one put in each round.
func (c *rig) putWithinLimits(rounds int, keys ...string) {
	c.Helper()
	host := c.nodes[1].host
	for range rounds {
		for _, key := range keys {
			c.put(key)
			c.tick()
			one, all := c.nodes[1].replica(key).log.Bytes, host.replicas.logBytes
			if one > host.limits.LogBytes || all > host.limits.LogBytes+host.limits.SpareLogBytes {
				c.Fatalf("a log has %d bytes, and all have %d", one, all)
			}
		}
	}
}

// snapshotsOnReturn returns how many store 3 needs to catch up.
func (c *rig) snapshotsOnReturn(keys []string) uint64 {
	c.heal()
	for _, key := range keys {
		c.until("store 3 has caught up", func() bool { return c.nodes[3].replica(key).applied == c.nodes[1].replica(key).log.Last() })
	}
	return c.nodes[3].host.Stats().SnapshotsInstalled
}

func TestAStoreThatReturnsCatchesUpFromSpareLogs(t *testing.T) {
	t.Parallel()
	c, keys, putBytes := withoutStore3(t)
	limits := &c.nodes[1].host.limits
	limits.LogBytes, limits.SpareLogBytes = 20*putBytes, 200*putBytes
	c.putWithinLimits(8, keys...)
	if got := c.snapshotsOnReturn(keys); got != 0 {
		t.Fatalf("%d ranges were sent whole", got)
	}
}

func TestOneRangeTakesNoneOfTheSpareLogs(t *testing.T) {
	t.Parallel()
	c, keys, putBytes := withoutStore3(t)
	limits := &c.nodes[1].host.limits
	limits.LogBytes, limits.SpareLogBytes = 20*putBytes, 200*putBytes
	c.putWithinLimits(2, keys...)
	c.putWithinLimits(50, keys[0])
	if got := c.snapshotsOnReturn(keys); got != 1 {
		t.Fatalf("%d ranges were sent whole, and only the busy one should be", got)
	}
}

func TestLogsThatHaveBeenCutDoNotCrowdOutWholeOnes(t *testing.T) {
	t.Parallel()
	c, keys, putBytes := withoutStore3(t)
	c.nodes[1].host.limits.LogBytes = 120 * putBytes
	c.putWithinLimits(15, keys...) // The limit holds eight ranges' logs, and three quarters of it hold six.
	if got := c.snapshotsOnReturn(keys); got < 12 || got > 15 {
		t.Fatalf("%d of %d ranges were sent whole", got, len(keys))
	}
}
