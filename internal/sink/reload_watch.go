package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// retirementLease makes a table retire at one timestamp in partitions that share no lock. Each takes a timestamp before it looks at the orders,
// and passes nothing that is more than this much later. A retirement is dated this long after it has been seen, so no partition has passed
// it, however long that one has been stalled. Every release must have the same lease.
const retirementLease = 5 * time.Second

// retryInterval is the time between two connections that try to take the same order.
const retryInterval = 10 * time.Second

// errOrdered ends a connection, so that the next one takes an order.
var errOrdered = errors.New("a table is to be reloaded or retired")

// A reloadWatch looks out for orders, and tells the cluster which have been carried out.
type reloadWatch struct {
	*job
	source   *source
	reporter *reporter
	stored   *lastStored
	loads    *loads

	isDue atomic.Bool
	// opened is the progress of the last claim. The destination has then stopped looking at the tables that it leaves alone.
	opened lastStored
	lease  atomic.Uint64 // The timestamp up to which no table can retire unseen.
	// tried are the orders that were last found due, at triedAt. Another partition may be keeping them waiting.
	tried   map[string]Reload
	triedAt time.Time
}

// connecting gives the job the orders for one connection.
func (w *reloadWatch) connecting(ctx context.Context) (err error) {
	w.isDue.Store(false)
	if w.orders, err = w.read(ctx); errors.As(err, new(*client.RefusedError)) { // Such as a certificate for another name.
		return Fatal(err)
	}
	if err == nil && w.needs.EveryVersion && len(w.orders) > 0 {
		w.connectedAt, err = w.source.Now(ctx)
	}
	return err
}

func (w *reloadWatch) read(ctx context.Context) (reloadOrders, error) {
	orders, err := w.source.SinkReloads(ctx, w.reporter.current(), nil)
	if errors.Is(err, client.ErrNoSinkOrders) {
		return nil, nil
	}
	return orders, err
}

// needsLease reports whether the destination may be given changes above the checkpoint of the instance that dates a retirement.
func (j *job) needsLease() bool {
	return !j.needs.SharedSchema && (j.cfg.Keys.Partition.Of > 1 || j.needs.KeyOrder)
}

// renew returns the orders, and extends the lease unless p has a retirement to take.
func (w *reloadWatch) renew(ctx context.Context, p Progress) (orders reloadOrders, retires bool, err error) {
	var before client.Timestamp
	if w.needsLease() {
		if before, err = w.source.Now(ctx); err != nil {
			return nil, false, err
		}
	}
	orders, err = w.read(ctx)
	retires = slices.ContainsFunc(orders, func(o client.SinkReload) bool {
		return o.Retire && w.schema.has(o.Table) && len(orders.untaken(p, o.Table)) > 0
	})
	if err == nil && !retires {
		w.lease.Store(uint64(before.Add(retirementLease)))
	}
	return orders, retires, err
}

// admit comes before anything of a batch is written, and is given its changes.
func (w *reloadWatch) admit(ctx context.Context, p Progress, b client.Batch, changes []client.Change) error {
	if !w.needsLease() {
		return nil
	}
	var latest client.Timestamp
	if b.Checkpoint != nil {
		latest = b.Checkpoint.TS
	}
	for i := range changes {
		latest = max(latest, changes[i].TS)
	}
	if uint64(latest) <= w.lease.Load() {
		return nil
	}
	_, retires, err := w.renew(ctx, p) // The batch has come before this timestamp is taken.
	if err == nil && retires {
		return errOrdered
	}
	return err
}

// agreeOnRetirement returns the time of an order for partitions that have leases. The cluster keeps the first proposal.
func agreeOnRetirement(ctx context.Context, feed Feed, as *reporter, order client.Timestamp, table string) (client.Timestamp, error) {
	now, err := feed.Now(ctx)
	if err = cmp.Or(err, as.holdName(ctx)); err != nil {
		return 0, err
	}
	kept, err := feed.SinkReloads(ctx, as.current(), []client.SinkReload{{Ordered: order, Table: table, Retire: true, At: now.Add(retirementLease)}})
	if i := slices.IndexFunc(kept, func(o client.SinkReload) bool { return o.Ordered == order && o.At != 0 }); i >= 0 {
		return kept[i].At, nil
	}
	return 0, cmp.Or(err, fmt.Errorf("the cluster has yet to record when the table %s retires", table))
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
	due, err := planning{job: w.job, orders: w.orders, now: w.connectedAt, partitions: partitions}.due()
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
	p, index := w.stored.Load(), w.cfg.Keys.Partition.Index
	if p == nil {
		return
	}
	orders, _, _ := w.renew(ctx, *p)
	if len(orders) == 0 {
		return
	}
	var done []client.SinkReload
	for _, o := range orders {
		last := p.Reloads[o.Table]
		if o.Ordered == last.Order && o.At == 0 && last.Alters() && w.needs.EveryVersion && w.reporter.holdName(ctx) == nil {
			_ = SecureReloads(ctx, auditor{w.source, w.reporter, w.stored}, w.cfg, p.Schema) // Every close insists on it.
		}
		unfinished := p.Reloading(o.Table) || p.Sweeps[o.Table].Unlisted && p.Sweeps[o.Table].Order == o.Ordered || last.Retires && !w.hasLeft(*p, o.Table)
		if !slices.Contains(o.FinishedBy, index) && !unfinished && o.Ordered <= max(last.Order, p.OrdersFrom) {
			done = append(done, client.SinkReload{Ordered: o.Ordered, FinishedBy: []uint32{index}})
		}
	}
	if len(done) > 0 && w.reporter.holdName(ctx) == nil {
		_, _ = w.source.SinkReloads(ctx, w.reporter.current(), done)
	}
	due, err := planning{job: w.job, orders: orders, partitions: []Progress{*p}}.due()
	isNew := !maps.EqualFunc(due, w.tried, func(a, b Reload) bool { return a.Order == b.Order })
	if err != nil || len(due) > 0 && (isNew || time.Since(w.triedAt) >= retryInterval) {
		w.tried, w.triedAt = due, time.Now()
		w.isDue.Store(true)
	}
}

// hasLeft reports whether the user may drop a retired table, as far as this partition goes.
func (w *reloadWatch) hasLeft(p Progress, table string) bool {
	opened := w.opened.Load()
	return p.LeavesAlone(table) && (w.needs.EveryVersion || opened != nil && opened.LeavesAlone(table))
}

// checkLeft ends a connection once a table has had its last change, so that the destination is opened without that table.
func (w *reloadWatch) checkLeft(p Progress) error {
	for table := range p.Reloads {
		if p.LeavesAlone(table) && !w.hasLeft(p, table) {
			return errOrdered
		}
	}
	return nil
}

// SecureReloads comes before a ledger closes a period. It returns nil only if the cluster has the time of each order
// that shows in bills, so that a restored backup of the ledger repeats the order at that very time.
func SecureReloads(ctx context.Context, feed Feed, cfg Config, s Schema) error {
	var dated []client.SinkReload
	for table, r := range s.Reloads {
		o := client.SinkReload{Ordered: r.Order, Table: table, Prefix: []byte(r.Prefix), Retire: r.Retires, At: r.At, FirstCreated: r.FirstCreated, LastCreated: r.LastCreated}
		if r.Was != "" {
			o.Replaces = new(tables.RulesOf(r.Was))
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
