package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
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
	// At is the highest checkpoint that had been stored without the order. In a ledger, new rules and a retirement never begin before the order.
	At client.Timestamp `json:"at"`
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
}

// Reloading reports whether this partition has yet to finish a table's reload.
func (p Progress) Reloading(table string) bool {
	r, s := p.Reloads[table], p.Sweeps[table]
	return r.Order != 0 && !r.Retires && (s.Order != r.Order || !s.Done) && p.has(table)
}

// ReloadsAny is Reloading for any table.
func (p Progress) ReloadsAny() bool {
	return len(p.Reloads) > 0 && slices.ContainsFunc(slices.Collect(maps.Keys(p.Reloads)), p.Reloading)
}

// HasRetired reports whether a table takes no more changes.
func (p Progress) HasRetired(table string) bool { return p.Reloads[table].Retires }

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
		return o.Table != table || o.Ordered <= max(p.Reloads[table].Order, p.OrdersFrom) || p.HasRetired(table)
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

// planReloads returns the orders that can be taken now. It is given the progress of each partition that takes them in one step.
func (j *job) planReloads(orders reloadOrders, partitions []Progress) (map[string]Reload, error) {
	var due map[string]Reload
	for i := 0; i < len(j.needs.Tables.Tables) && len(partitions) > 0; i++ {
		t, p := j.needs.Tables.Tables[i], partitions[0]
		untaken := orders.untaken(p, t.Name)
		if i := slices.IndexFunc(untaken, func(o client.SinkReload) bool { return o.Follows > max(p.Reloads[t.Name].Order, p.OrdersFrom) }); i >= 0 {
			return nil, Fatal(fmt.Errorf("this destination has been set back to before the order of %s for the table %s, which the cluster no longer has, so its bills would differ from those that were given; "+
				"nothing has been changed: restore a later backup, or load a new destination", untaken[i].Follows.Time().Format(time.RFC3339), t.Name))
		}
		r, obstacle, err := j.planReload(t, untaken, partitions)
		if err != nil {
			return nil, Fatal(err)
		}
		// No instance may pass the time of an order that has been billed, unless it has taken that order.
		for _, o := range untaken {
			if until := j.cfg.Until; o.At != 0 && o.Ordered != r.Order && (until == nil || *until > o.At) {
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

// planReload returns one table's next order, or why that must wait, or neither.
func (j *job) planReload(t *tables.Table, untaken reloadOrders, partitions []Progress) (_ Reload, obstacle string, _ error) {
	o, ordered := untaken.next()
	p := partitions[0]
	was, is := p.Tables[t.Name], j.needs.Schema.Tables[t.Name]
	switch {
	case !ordered:
		return Reload{}, "", nil
	case was == "" && slices.ContainsFunc(untaken, func(o client.SinkReload) bool { return o.At != 0 && o.Rules != nil && *o.Rules == tables.RulesOf(is) }):
		return Reload{}, "", fmt.Errorf("this destination has been set back to before it had the table %s, whose rules have changed since; nothing has been changed: "+
			"restore a later backup, or start the sink with the rules that the table had at first", t.Name)
	case was == "":
		return Reload{}, "it has yet to load the table", nil
	}
	r := Reload{Order: o.Ordered, Prefix: Escaped(o.Prefix), Retires: o.Retire}
	for _, p := range partitions {
		if r.At = max(r.At, p.Checkpoint); slices.Contains(p.Outlived, t.Name) && !o.Retire {
			r.Loss = max(r.Loss, p.LostRanges.Until)
		}
	}
	if was != is {
		if _, err := j.earlierRules(p, t, was); err != nil {
			return r, "", err
		}
		r.Was = was
	}
	switch obstacle = j.obstacleTo(o, r, partitions); {
	case o.At != 0 && r.At > o.At:
		return r, "", fmt.Errorf("the table %s was reloaded or retired at %s, and this destination has passed that time without it, so its bills would differ from those that were given; "+
			"restore a backup from before that time or from after it, or load a new destination", t.Name, o.At)
	case obstacle == "" && o.Fingerprint != "" && o.Fingerprint != j.needs.Tables.Secret.Fingerprint():
		return r, "", tables.ErrOtherSecret
	case obstacle == "":
		if j.needs.EveryVersion && (r.Was != "" || r.Retires) { // A ledger that is behind bills the time before the order as it would have then.
			r.At = max(r.At, o.Ordered)
		}
		r.At = cmp.Or(o.At, r.At)
		return r, "", nil
	case r.Was != "" && o.At != 0:
		return r, "", fmt.Errorf("this destination has been set back to before the table %s was reloaded or retired at %s, and must repeat that for its bills to be the same, but %s; "+
			"nothing has been changed: until then the sink runs only with the rules that the destination has, and with --until %[2]s"+restoreSteps, t.Name, o.At, obstacle)
	case r.Was != "" && !slices.Contains(p.Unproved, t.Name):
		return r, "", fmt.Errorf("the table %s cannot take its new rules yet, because %s; nothing has been changed: until then, run the sink with the earlier tables file", t.Name, obstacle)
	}
	return Reload{}, obstacle, nil
}

// obstacleTo says why an order must wait, if it must.
func (j *job) obstacleTo(o client.SinkReload, r Reload, partitions []Progress) string {
	switch {
	case o.Rules != nil && *o.Rules != tables.RulesOf(j.needs.Schema.Tables[o.Table]):
		return fmt.Sprintf("the order of %s needs a tables file with the rules [%s]", o.Ordered.Time().Format(time.RFC3339), *o.Rules)
	case o.Rules == nil && r.Was != "":
		return fmt.Sprintf("the order of %s needs a tables file with the rules [%s]", o.Ordered.Time().Format(time.RFC3339), tables.RulesOf(r.Was))
	}
	for _, p := range partitions {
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
		if p.HasRetired(table) {
			return Fatal(fmt.Errorf("the table %s has been retired, so it cannot be sent again; start the sink without --resend", table))
		} else if j.needs.SharedSchema && p.Reloading(table) && p.Reloads[table].Alters() {
			return Fatal(fmt.Errorf("the table %s is being reloaded, which mends its rows too; start the sink without --resend", table))
		}
	}
	return nil
}

// mayDropRetired reports whether a table may leave the file because it has been retired.
func (j *job) mayDropRetired(p Progress, table string) bool {
	prefix := string(p.Prefixes[table])
	return p.HasRetired(table) && !j.needs.EveryVersion && !slices.ContainsFunc(j.needs.Tables.Tables, func(t *tables.Table) bool {
		return strings.HasPrefix(prefix, string(t.Prefix)) || strings.HasPrefix(string(t.Prefix), prefix)
	})
}

// retryInterval is the time between two connections that try to take the same order.
const retryInterval = 10 * time.Second

// errOrdered ends a connection, so that the next one takes an order.
var errOrdered = errors.New("a table is to be reloaded or retired")

// A reloadWatch looks out for orders, and tells the cluster which have been carried out.
type reloadWatch struct {
	*job
	feed     Feed
	reporter *reporter
	stored   *lastStored
	loads    *loads

	isDue atomic.Bool
	// tried are the orders that were last found due, at triedAt. Another partition may be keeping them waiting.
	tried   map[string]Reload
	triedAt time.Time
}

// connecting gives the job the orders for one connection.
func (w *reloadWatch) connecting(ctx context.Context) (err error) {
	w.isDue.Store(false)
	if w.orders, err = w.feed.SinkReloads(ctx, w.reporter.current(), nil); errors.Is(err, client.ErrNoSinkOrders) {
		return nil
	} else if errors.As(err, new(*client.RefusedError)) { // Such as a certificate for another name.
		return Fatal(err)
	}
	return err
}

// mends returns the tables that this partition has been told to reload whole. If the destination has lost one, it may make it anew.
func (w *reloadWatch) mends() (all []string) {
	for _, o := range w.orders {
		if !w.needs.SharedSchema && !o.Retire && len(o.Prefix) == 0 && !slices.Contains(o.FinishedBy, w.cfg.Keys.Partition.Index) {
			all = append(all, o.Table)
		}
	}
	return all
}

// plan is Session.Reloads.
func (w *reloadWatch) plan(partitions []Progress) (map[string]Reload, error) {
	if missing := int(w.cfg.Keys.Partition.Of) - len(partitions); missing > 0 && len(partitions) > 0 {
		partitions = append(slices.Clip(partitions), Progress{Loading: true})
	}
	due, err := w.planReloads(w.orders, partitions)
	for _, p := range partitions {
		err = cmp.Or(err, w.checkResends(p, w.loads.resends(), due))
	}
	return due, err
}

// watch returns once the runner has finished, or ctx has ended.
func (w *reloadWatch) watch(ctx context.Context, finished <-chan struct{}) {
	for last := false; !last; {
		select {
		case <-time.After(attendInterval):
		case <-finished:
			last = true
		case <-ctx.Done():
			return
		}
		limited, cancel := context.WithTimeout(ctx, attendInterval)
		w.look(limited)
		cancel()
	}
}

// look leaves any failure to the next one.
func (w *reloadWatch) look(ctx context.Context) {
	orders, _ := w.feed.SinkReloads(ctx, w.reporter.current(), nil)
	p, index := w.stored.Load(), w.cfg.Keys.Partition.Index
	if p == nil || len(orders) == 0 {
		return
	}
	var done []client.SinkReload
	for _, o := range orders {
		if !slices.Contains(o.FinishedBy, index) && !p.Reloading(o.Table) && (o.Ordered <= p.Reloads[o.Table].Order || o.Ordered <= p.OrdersFrom) {
			done = append(done, client.SinkReload{Ordered: o.Ordered, FinishedBy: []uint32{index}})
		}
	}
	if len(done) > 0 && w.reporter.holdName(ctx) == nil {
		_, _ = w.feed.SinkReloads(ctx, w.reporter.current(), done)
	}
	due, err := w.planReloads(orders, []Progress{*p})
	isNew := !maps.EqualFunc(due, w.tried, func(a, b Reload) bool { return a.Order == b.Order })
	if err != nil || len(due) > 0 && (isNew || time.Since(w.triedAt) >= retryInterval) {
		w.tried, w.triedAt = due, time.Now()
		w.isDue.Store(true)
	}
}

// SecureReloads comes before a ledger closes a period. It returns nil only if the cluster has the time of each order
// that shows in bills, so that a restored backup of the ledger repeats the order at that very time.
func SecureReloads(ctx context.Context, feed Feed, cfg Config, s Schema) error {
	var dated []client.SinkReload
	for table, r := range s.Reloads {
		o := client.SinkReload{Ordered: r.Order, Table: table, Prefix: []byte(r.Prefix), Retire: r.Retires, At: r.At}
		if r.Was != "" {
			if o.Rules = new(tables.RulesOf(s.Tables[table])); tables.HasHashes(s.Tables[table]) {
				o.Fingerprint = s.Fingerprint
			}
		}
		if r.Alters() {
			dated = append(dated, o)
		}
	}
	if len(dated) == 0 {
		return nil
	}
	kept, err := feed.SinkReloads(ctx, client.SinkReport{Name: cfg.Consumer()}, dated)
	for _, o := range dated {
		i := slices.IndexFunc(kept, func(k client.SinkReload) bool { return k.Ordered == o.Ordered && k.At != 0 })
		if err == nil && i < 0 {
			return fmt.Errorf("the cluster has yet to record when the table %s was reloaded or retired", o.Table)
		} else if err == nil && kept[i].At != o.At {
			return Fatal(fmt.Errorf("the table %s was reloaded or retired at %s here, and at %s in another copy of this database, whose bills may have been given; restore a backup of that one", o.Table, o.At, kept[i].At))
		}
	}
	return err
}

// secureLast comes before a ledger takes an order. That replaces the table's last one in the progress, and no period may have closed since.
func (w *reloadWatch) secureLast(ctx context.Context, feed Feed, p Progress) error {
	for table := range p.Reloads {
		if w.needs.EveryVersion && len(w.orders.untaken(p, table)) > 0 {
			return SecureReloads(ctx, feed, w.cfg, p.Schema)
		}
	}
	return nil
}

// AwaitsReload reports whether no period can be closed for now. A run that ends before an order has any effect closes its own. Any other
// leaves them until after the reload, which may have to mend the table first.
func (p Progress) AwaitsReload(until *client.Timestamp) bool {
	for table, r := range p.Reloads {
		if p.Reloading(table) && (r.Was == "" || until == nil || *until == 0 || max(*until, p.Checkpoint) > r.At) {
			return true
		}
	}
	return false
}

// SinkReloads speaks for this instance, so that only the latest owner gives an order its time.
func (a auditor) SinkReloads(ctx context.Context, _ client.SinkReport, some []client.SinkReload) ([]client.SinkReload, error) {
	return a.Feed.SinkReloads(ctx, a.reporter.current(), some)
}
