package sink

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// An admin's orders to reload or retire a table lie in the sink's record in the cluster. A connection takes the
// next one of each table into its Schema, and reload.go carries it out. See journal/reloading-a-table.md.

// reloadsFeature is in Progress.Requires once an order has been taken. A build that ignored it would mix two sets of rules.
const reloadsFeature = "reloads"

// A Reload is the last order that a table has taken.
type Reload struct {
	Order   client.Timestamp `json:"order"`
	Prefix  Escaped          `json:"prefix,omitempty"`
	Retires bool             `json:"retires,omitempty"`
	// Was has the table's earlier entry in Schema.Tables, if the order changes its rules.
	Was string `json:"was,omitempty"`
	// Loss is the Until of the loss of ranges that the table had outlived, if any. The store's rows then replace the destination's.
	Loss client.Timestamp `json:"loss,omitempty"`
	// At is when the order takes effect. No checkpoint above it has been stored without the order. See dateOf.
	At client.Timestamp `json:"at"`
	// FirstCreated and LastCreated bound the OrdersFrom of a ledger's partitions.
	FirstCreated client.Timestamp `json:"first_created,omitempty"`
	LastCreated  client.Timestamp `json:"last_created,omitempty"`
	// Fenced is a time by which no instance without the order could write any more. It is only for Needs.KeyOrder.
	Fenced client.Timestamp `json:"fenced,omitempty"`
}

// Alters reports whether the order does more than put back what the sink has written.
func (r Reload) Alters() bool { return r.Retires || r.Was != "" || r.Loss != 0 }

// A Sweep says how far one partition has carried out a Reload.
type Sweep struct {
	Order client.Timestamp `json:"order"`
	// Through is the last key that it has passed, encrypted if Sealed.
	Through []byte `json:"through,omitempty"`
	Sealed  bool   `json:"sealed,omitempty"`
	Rows    uint64 `json:"rows,omitempty"`
	Done    bool   `json:"done,omitempty"`
	// Unlisted says that it was to remove the rows that the store has lost, and could not find them all. The order then never counts as done.
	Unlisted bool `json:"unlisted,omitempty"`
}

// Reloading reports whether this partition has yet to finish a table's reload.
func (p Progress) Reloading(table string) bool {
	r, s := p.Reloads[table], p.Sweeps[table]
	return r.Order != 0 && !r.Retires && (s.Order != r.Order || !s.Done) && p.has(table)
}

// SweptThrough returns the last key that this partition's sweep has passed for a table's last order, or nil.
func (p Progress) SweptThrough(set *tables.Set, table string) ([]byte, error) {
	switch s := p.Sweeps[table]; {
	case s.Order != p.Reloads[table].Order:
		return nil, nil
	case s.Sealed:
		return set.Secret.OpenKey(s.Through)
	default:
		return s.Through, nil
	}
}

// ReloadsAny is Reloading for any table.
func (p Progress) ReloadsAny() bool {
	return len(p.Reloads) > 0 && slices.ContainsFunc(slices.Collect(maps.Keys(p.Reloads)), p.Reloading)
}

// HasRetired reports whether a table takes no change above its Reload's At.
func (p Progress) HasRetired(table string) bool { return p.Reloads[table].Retires }

// LeavesAlone reports whether this partition has given a retired table all that it will ever get. Only a ledger may still look at it.
func (p Progress) LeavesAlone(table string) bool {
	return p.HasRetired(table) && p.Checkpoint >= p.Reloads[table].At && !slices.ContainsFunc(p.Loads, func(l Load) bool { return l.sends(table) })
}

// changesRules reports whether some of this partition's rows of a table still have its earlier rules.
func (p Progress) changesRules(table string) bool {
	return p.Reloading(table) && p.Reloads[table].Was != ""
}

// Requirements returns what a build must know to go on from s.
func (s Schema) Requirements() []string {
	if len(s.Reloads) == 0 {
		return nil
	}
	return []string{reloadsFeature}
}

// laterReloads returns the later order of each table.
func laterReloads(a, b map[string]Reload) map[string]Reload {
	if len(a)+len(b) == 0 {
		return nil
	}
	all := map[string]Reload{}
	maps.Copy(all, a)
	for table, r := range b {
		if r.Order >= all[table].Order {
			all[table] = r
		}
	}
	return all
}

// reloadOrders are a sink's, oldest first.
type reloadOrders []client.SinkReload

// untaken returns those of a table that p has yet to take.
func (all reloadOrders) untaken(p Progress, table string) reloadOrders {
	return slices.DeleteFunc(slices.Clone(all), func(o client.SinkReload) bool {
		return o.Table != table || o.Ordered <= p.Reloads[table].Order || !o.Encode().IsFor(uint64(p.OrdersFrom)) || p.HasRetired(table)
	})
}

// next passes over the orders that a later one makes needless. One that has been billed is never needless.
func (all reloadOrders) next() (client.SinkReload, bool) {
	for i, o := range all {
		covers := func(later client.SinkReload) bool { return later.Encode().Covers(o.Encode()) }
		if o.At != 0 || o.Retire || !slices.ContainsFunc(all[i+1:], covers) {
			return o, true
		}
	}
	return client.SinkReload{}, false
}

// permit reports whether an order lets a table go from its settings in p to these.
func (all reloadOrders) permit(p Progress, table, settings string) bool {
	return tables.WithoutRules(p.Tables[table]) == tables.WithoutRules(settings) && slices.ContainsFunc(all.untaken(p, table), func(o client.SinkReload) bool {
		return o.Rules != nil && *o.Rules == tables.RulesOf(settings)
	})
}

// restoreSteps follows an --until. That alone brings a destination no further if its next order needs other rules.
const restoreSteps = `; if rules are named here, first start it with those and no --until, as "Restore a backup from before the change" in docs/sinks/reload.md describes`

// A planning is what decides which orders are taken.
type planning struct {
	*job
	orders reloadOrders
	// now is a timestamp from after this connection began. It lies above every period that any copy of a ledger has closed without it.
	now client.Timestamp
	// partitions take the orders in one step. Siblings are the sink's others, each of which takes them by itself.
	partitions, siblings []Progress
}

// due returns the orders that can be taken now.
func (pl planning) due() (map[string]Reload, error) {
	var due map[string]Reload
	for i := 0; i < len(pl.needs.Tables.Tables) && len(pl.partitions) > 0; i++ {
		t, p := pl.needs.Tables.Tables[i], pl.partitions[0]
		untaken := pl.orders.untaken(p, t.Name)
		if i := slices.IndexFunc(untaken, func(o client.SinkReload) bool { return o.Follows > max(p.Reloads[t.Name].Order, p.OrdersFrom) }); i >= 0 {
			return nil, Fatal(fmt.Errorf("this destination has been set back to before the order of %s for the table %s, which the cluster no longer has, so its bills would differ from those that were given; "+
				"nothing has been changed: restore a later backup, or load a new destination", untaken[i].Follows.Time().Format(time.RFC3339), t.Name))
		}
		r, obstacle, err := pl.next(t, untaken)
		if err != nil {
			return nil, Fatal(err)
		}
		// No instance may pass the time of an order that has been billed, unless it has taken that order.
		for _, o := range untaken {
			if until := pl.cfg.Until; o.At != 0 && o.Ordered != r.Order && (until == nil || *until > o.At) {
				return nil, Fatal(fmt.Errorf("this destination has been set back to before the table %s was reloaded or retired at %s, and must repeat that for its bills to be the same, but %s; "+
					"nothing has been changed: for now the sink runs only with --until %[2]s"+restoreSteps, t.Name, o.At, cmp.Or(obstacle, "an earlier order comes first")))
			}
		}
		if r.Order != 0 {
			due = laterReloads(due, map[string]Reload{t.Name: r})
		}
	}
	return due, nil
}

// next returns one table's next order, or why that must wait, or neither.
func (pl planning) next(t *tables.Table, untaken reloadOrders) (_ Reload, obstacle string, _ error) {
	p := pl.partitions[0]
	if i := slices.IndexFunc(untaken, func(o client.SinkReload) bool { return o.Retire }); i >= 0 && !pl.needs.SharedSchema {
		o := untaken[i] // It waits for nothing, and ends any reload.
		return Reload{Order: o.Ordered, Retires: true, At: max(p.Checkpoint, o.Ordered, o.At)}, "", nil
	}
	o, ordered := untaken.next()
	was, is := p.Tables[t.Name], pl.needs.Schema.Tables[t.Name]
	first := slices.IndexFunc(untaken, func(o client.SinkReload) bool { return o.At != 0 && o.Rules != nil })
	const newerTable = "this destination has been set back to before it had the table %s, whose rules have changed since; nothing has been changed: " +
		"restore a later backup, or start the sink with the rules that the table had at first"
	switch {
	case !ordered:
		return Reload{}, "", nil
	case was == "" && first >= 0 && untaken[first].Replaces != nil && *untaken[first].Replaces != tables.RulesOf(is):
		return Reload{}, "", fmt.Errorf(newerTable+", which are [%s]", t.Name, *untaken[first].Replaces)
	case was == "" && first >= 0 && untaken[first].Replaces == nil && // Before cluster version 5.
		slices.ContainsFunc(untaken, func(o client.SinkReload) bool { return o.At != 0 && o.Rules != nil && *o.Rules == tables.RulesOf(is) }):
		return Reload{}, "", fmt.Errorf(newerTable, t.Name)
	case was == "":
		return Reload{}, "it has yet to load the table", nil
	}
	r := Reload{Order: o.Ordered, Prefix: Escaped(o.Prefix), Retires: o.Retire}
	for _, p := range pl.partitions {
		if r.At = max(r.At, p.Checkpoint); slices.Contains(p.Outlived, t.Name) && !o.Retire {
			r.Loss = max(r.Loss, p.LostRanges.Until)
		}
	}
	if was != is {
		if _, err := pl.earlierRules(p, t, was); err != nil {
			return r, "", err
		}
		r.Was = was
	}
	switch obstacle = pl.obstacleTo(o, r); {
	case o.At != 0 && r.At > o.At:
		return r, "", fmt.Errorf("the table %s was reloaded or retired at %s, and this destination has passed that time without it, so its bills would differ from those that were given; "+
			"restore a backup from before that time or from after it, or load a new destination", t.Name, o.At)
	case obstacle == "" && o.Fingerprint != "" && o.Fingerprint != pl.needs.Tables.Secret.Fingerprint():
		return r, "", tables.ErrOtherSecret
	case obstacle == "":
		if r.At = pl.dateOf(o, r); pl.needs.EveryVersion {
			byAge := func(a, b Progress) int { return cmp.Compare(a.OrdersFrom, b.OrdersFrom) }
			r.FirstCreated, r.LastCreated = slices.MinFunc(pl.partitions, byAge).OrdersFrom, max(slices.MaxFunc(pl.partitions, byAge).OrdersFrom, 1)
		}
		return r, "", nil
	case r.Was != "" && o.At != 0:
		return r, "", fmt.Errorf("this destination has been set back to before the table %s was reloaded or retired at %s, and must repeat that for its bills to be the same, but %s; "+
			"nothing has been changed: until then the sink runs only with the rules that the destination has, and with --until %[2]s"+restoreSteps, t.Name, o.At, obstacle)
	case r.Was != "" && !slices.Contains(p.Unproved, t.Name):
		return r, "", fmt.Errorf("the table %s cannot take its new rules yet, because %s; nothing has been changed: until then, run the sink with the earlier tables file", t.Name, obstacle)
	}
	return Reload{}, obstacle, nil
}

// dateOf is given a Reload that has the highest checkpoint. A ledger may have been restored, and the copy that was lost may have
// closed any period up to now under the earlier rules, whenever the order was given.
func (pl planning) dateOf(o client.SinkReload, r Reload) client.Timestamp {
	switch {
	case o.At != 0:
		return o.At
	case pl.needs.EveryVersion && r.Alters():
		return max(r.At, o.Ordered, pl.now)
	case r.Retires:
		return max(r.At, o.Ordered)
	}
	return r.At
}

// obstacleTo says why an order must wait, if it must. The first partition to take new rules judges for all. The others follow
// it, since no earlier tables file could start the sink any more.
func (pl planning) obstacleTo(o client.SinkReload, r Reload) string {
	own, judged := pl.partitions[0], pl.partitions
	_, begun := own.Since[o.Table]
	switch {
	case o.Rules != nil && *o.Rules != tables.RulesOf(pl.needs.Schema.Tables[o.Table]):
		return fmt.Sprintf("the order of %s needs a tables file with the rules [%s]", o.Ordered.Time().Format(time.RFC3339), *o.Rules)
	case o.Rules == nil && r.Was != "":
		return fmt.Sprintf("the order of %s needs a tables file with the rules [%s]", o.Ordered.Time().Format(time.RFC3339), tables.RulesOf(r.Was))
	case pl.needs.SharedSchema:
	case !begun, pl.needs.KeyOrder && r.Was != "": // Nothing depends on what the destination has been sent.
		return ""
	case r.Was == "":
	case !slices.ContainsFunc(pl.siblings, func(p Progress) bool { return p.Reloads[o.Table].Order >= o.Ordered }):
		judged = slices.Concat(judged, pl.siblings)
	case !own.changesRules(o.Table):
		return ""
	}
	for _, p := range judged {
		switch {
		case p.Loading:
			return "a load is under way"
		case p.Reloading(o.Table) && (p.Reloads[o.Table].Alters() || len(o.Prefix) > 0):
			return "its last reload is still under way"
		case r.Was != "" && slices.ContainsFunc(p.Letters, func(l DeadLetter) bool { return l.Table == o.Table }):
			return "it has dead letters"
		}
	}
	return ""
}

// earlierRules returns t as it was with these settings.
func (j *job) earlierRules(p Progress, t *tables.Table, settings string) (*tables.Table, error) {
	return t.WithRulesOf(settings, j.needs.Tables.Secret, !slices.Contains(p.Requires, canonicalHashes))
}

// checkResends refuses to send a table again whose rows are not simply the store's under the file's rules.
func (j *job) checkResends(p Progress, resend []string, due map[string]Reload) error {
	p.Reloads = laterReloads(p.Reloads, due)
	for _, table := range resend {
		_, begun := p.Since[table]
		if p.HasRetired(table) {
			return Fatal(fmt.Errorf("the table %s has been retired, so it cannot be sent again; start the sink without --resend", table))
		} else if j.needs.SharedSchema && p.Reloading(table) && p.Reloads[table].Alters() || j.isLog() && begun && p.changesRules(table) {
			return Fatal(fmt.Errorf("the table %s is being reloaded, which mends its rows too; start the sink without --resend", table))
		}
	}
	return nil
}

// checkReshapes is for a log that is sent a table again for an edit of its columns. Amid a change of rules, those rows would have the earlier ones.
func (pl planning) checkReshapes(due map[string]Reload) error {
	own := pl.partitions[0]
	own.Reloads = laterReloads(own.Reloads, due)
	for _, table := range slices.Sorted(maps.Keys(own.Since)) {
		resends := func(p Progress) bool { return pl.schema.reshapes(p.Schema, table) }
		changesRules := func(p Progress) bool { return p.changesRules(table) }
		all := append(slices.Clip(pl.siblings), own)
		if isFirst := !slices.ContainsFunc(all, func(p Progress) bool { return p.has(table) && !resends(p) }); isFirst && slices.ContainsFunc(all, changesRules) {
			return Fatal(fmt.Errorf("the columns of the table %s cannot change until its new rules are in, since its rows would be sent again with the earlier rules; nothing has been changed: "+
				"make the two edits one after the other, and drop a column before you omit its field", table))
		}
	}
	return nil
}

// isLog reports whether the destination keeps a key's earlier rules until a reload's sweep has passed that key.
func (j *job) isLog() bool { return !j.needs.SharedSchema && !j.needs.KeyOrder }

// mayDropRetired reports whether a table may leave the file because it has been retired.
func (j *job) mayDropRetired(p Progress, table string) bool {
	prefix := string(p.Prefixes[table])
	return p.LeavesAlone(table) && !j.needs.EveryVersion && !slices.ContainsFunc(j.needs.Tables.Tables, func(t *tables.Table) bool {
		return strings.HasPrefix(prefix, string(t.Prefix)) || strings.HasPrefix(string(t.Prefix), prefix)
	})
}

// Retires reports whether a table has an order to retire, and p does not yet leave it alone.
func (s Session) Retires(p Progress, table string) bool {
	return p.has(table) && !p.LeavesAlone(table) && (p.HasRetired(table) || len(s.retiring.untaken(p, table)) > 0)
}

// RetireLost returns p for a destination that has lost a table which Retires. Nothing is left that its last changes could complete.
func (s Session) RetireLost(p Progress, table string) Progress {
	order, since := p.Reloads[table].Order, maps.Clone(p.Since)
	for _, o := range s.retiring.untaken(p, table) {
		order = o.Ordered
	}
	p = p.Without(table)
	p.Reloads = laterReloads(p.Reloads, map[string]Reload{table: {Order: order, Retires: true, At: p.Checkpoint}})
	p.Since[table] = cmp.Or(since[table], p.Checkpoint)
	return p
}
