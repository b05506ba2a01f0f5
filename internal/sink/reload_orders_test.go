package sink

import (
	"fmt"
	"strings"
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
		if _, err := (planning{job: j, orders: orders, partitions: []Progress{p}}).due(); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestADatedOrderBindsOnlyItsOwnLedgerAndNamesTheRulesThatItReplaced(t *testing.T) {
	j := newJob(testConfig(), new(memory).Needs())
	j.cfg.Until = new(client.Timestamp(55))
	const filter = "where value.n > 1"
	for name, c := range map[string]struct {
		created client.Timestamp
		first   string
		want    string
	}{
		"a filter that was undone": {20, "", "<nil>"},
		"other rules at first":     {30, "omit value.phone", "had at first, which are [omit value.phone]"},
		"an earlier namesake":      {10, "omit value.phone", "<nil>"},
		"a later namesake":         {40, "omit value.phone", "<nil>"},
	} {
		orders := reloadOrders{
			{Ordered: 50, Table: "test", At: 60, Rules: new(filter), Replaces: &c.first, FirstCreated: 20, LastCreated: 30},
			{Ordered: 70, Table: "test", At: 80, Rules: new(""), Replaces: new(filter), FirstCreated: 20, LastCreated: 30},
		}
		if _, err := (planning{job: j, orders: orders, partitions: []Progress{{OrdersFrom: c.created}}}).due(); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheFirstPartitionToTakeNewRulesJudgesForAll(t *testing.T) {
	const table = "rows: {prefix: row/%s}"
	was := (&memory{tables: parse(t, fmt.Sprintf(table, ""))}).Needs().Schema
	set := parse(t, fmt.Sprintf(table, ", omit: [value.phone]"))
	expectSuccess(t, set.UseMaskKey("a secret of sixteen bytes"))
	j := newJob(testConfig(), (&memory{tables: set}).Needs())
	orders := reloadOrders{{Ordered: 50, Table: "rows", Rules: new("omit value.phone")}}
	sound := Progress{Schema: was, Since: map[string]client.Timestamp{"rows": 1}}
	lettered, loading, taken, reloading := sound, sound, sound, sound
	lettered.Letters, loading.Loading = []DeadLetter{{Table: "rows"}}, true
	taken.Reloads, reloading.Reloads = map[string]Reload{"rows": {Order: 50}}, map[string]Reload{"rows": {Order: 40, Was: "other rules"}}
	for name, c := range map[string]struct {
		own, sibling    Progress
		keyOrder, takes bool
	}{
		"nothing in the way":              {sound, sound, false, true},
		"a sibling has a letter":          {sound, lettered, false, false},
		"a sibling is loading":            {sound, loading, false, false},
		"a sibling is reloading":          {sound, reloading, false, false},
		"a letter, after a sibling":       {lettered, taken, false, true},
		"a load, after a sibling":         {loading, taken, false, true},
		"an index with a letter":          {lettered, sound, true, true},
		"an index amid a change of rules": {reloading, reloading, true, true},
	} {
		j.needs.KeyOrder = c.keyOrder
		due, err := planning{job: j, orders: orders, partitions: []Progress{c.own}, siblings: []Progress{c.sibling}}.due()
		if takes := due["rows"].Order == 50; takes != c.takes || (err == nil) != c.takes {
			t.Errorf("%s: %v, %v", name, due, err)
		}
	}
}
