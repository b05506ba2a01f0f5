package sink

import (
	"testing"

	"github.com/rangefeed/rangefeed/client"
)

func TestADestinationFromBeforeAForgottenOrderIsRefused(t *testing.T) {
	j := newJob(testConfig(), new(memory).Needs())
	j.cfg.Until = nil
	orders := reloadOrders{{Ordered: 50, Table: "test", At: 60, Follows: 40}}
	for _, c := range []struct {
		taken, begun client.Timestamp
		refused      bool
	}{{0, 10, true}, {39, 10, true}, {40, 10, false}, {0, 45, false}, {50, 10, false}} {
		p := Progress{Schema: j.needs.Schema, OrdersFrom: c.begun}
		p.Reloads, p.Sweeps = map[string]Reload{"test": {Order: c.taken}}, map[string]Sweep{"test": {Order: c.taken, Done: true}}
		if _, err := j.planReloads(orders, []Progress{p}); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
