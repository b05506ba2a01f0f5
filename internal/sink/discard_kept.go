package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/client"
)

// The cluster has an order for each discard before the destination commits it, and each connection follows those that its
// destination lacks. So a restored database gives up the same versions again. internal/control/sinks/records.go has the rules.

// keptOrders is what one connection knows of the cluster's orders.
type keptOrders struct {
	client.SinkOrders
	versions map[Version]bool
	// made has the discards that the destination lists.
	made map[Version]client.SinkDiscard
	// ahead has the orders that it had yet to follow as the connection began.
	ahead []client.SinkDiscard
	// due says that this connection owns the destination, and has yet to tell the cluster so. It cannot before cluster version 4.
	due bool
	// earlier has the discards that the cluster must then take over.
	earlier []client.SinkDiscard
	// overruled says that the user prefers this destination to one that has discarded more.
	overruled bool
}

func (k *keptOrders) has(v Version) bool { return k.versions[v] }

func discardedVersion(d client.SinkDiscard) Version { return Version{d.Key, d.TS} }

// origin is what a destination shares with all its backups and copies.
func (p Progress) origin() string { return cmp.Or(p.Origin, p.Destination) }

// resume comes before a claim. It takes up the orders that the destination lacks, and fails if it may lack others.
func (d *discards) resume(ctx context.Context, w Writer, p Progress) (_ Progress, err error) {
	if !d.needs.EveryVersion {
		return p, nil
	}
	question := questionOf(d.cfg.Consumer(), p)
	question.Discarded, question.Owned = new(p.Discarded), p.owned()
	refusal := d.source.ReportSink(ctx, question) // First, so that the orders have every discard that it knows of.
	orders, err := d.source.SinkOrders(ctx, client.SinkOrdersRequest{As: question, Origin: p.origin()})
	if err != nil && !errors.Is(err, client.ErrNoSinkOrders) {
		return p, Fatal(err)
	}
	if p.Discarded != 0 || len(orders.Discards) > 0 || d.cfg.DiscardsRepeated != nil {
		if d.kept.made, err = madeDiscards(ctx, w, p); err != nil {
			return p, err
		}
	}
	if p, err = d.follow(ctx, p, orders); err != nil {
		return p, Fatal(err)
	}
	if hasCode(refusal, client.SinkDiscardsLost) && orders.KnownUntil > p.Discarded && orders.ForgottenUntil <= p.Discarded {
		question.Discarded = &orders.KnownUntil
		refusal = d.source.ReportSink(ctx, question)
	}
	if p, err = d.followNamed(ctx, p); err == nil && hasCode(refusal, client.SinkDiscardsLost) {
		p, err = d.takeUsersWord(ctx, w, p, question, refusal)
	}
	if err == nil {
		p, err = d.checkNoneCounted(ctx, p)
	}
	if err != nil {
		return p, Fatal(err)
	}
	return p, ctx.Err()
}

// checkNoneCounted fails if the destination has taken a version that a copy of it has given up, since the two have different bills.
func (d *discards) checkNoneCounted(ctx context.Context, p Progress) (_ Progress, err error) {
	for _, order := range d.kept.Discards {
		v, t := discardedVersion(order), d.needs.Tables.Lookup([]byte(order.Key))
		if _, made := d.kept.made[v]; made || t == nil || !t.Owns([]byte(v.Key)) || d.liesAhead(p, v) || !p.RecordsDiscardsAbove(v.TS-1) {
			continue
		}
		if order.Ordered < p.OwnerStarted && !d.cfg.ForgetDiscards {
			continue // That owner has followed the order, so a restore of the cluster has lost the version.
		}
		if since := p.Since[t.Name]; order.Row && (v.TS != since || slices.Contains(p.Readded, t.Name)) || !order.Row && v.TS <= since {
			continue // The table was loaded at another time.
		}
		if !d.cfg.ForgetDiscards {
			return p, fmt.Errorf("this database has counted the version %s, which the sink has discarded in a copy or a backup of it, so their bills differ; nothing has been changed: "+
				"go on with that database, or with a backup from before the version; or to have this one's bills stand, start once with --forget-discards", v)
		}
		d.kept.overruled = true
		p.Discarded, err = d.source.Now(ctx) // So the other database is refused from now on.
		break
	}
	return p, err
}

func madeDiscards(ctx context.Context, w Writer, p Progress) (made map[Version]client.SinkDiscard, err error) {
	made = map[Version]client.SinkDiscard{}
	if ledger, ok := w.(Ledger); ok && p.Version == ProgressVersion {
		err = ledger.Discards(ctx, func(d client.SinkDiscard) { made[discardedVersion(d)] = d })
	}
	return made, err
}

// follow takes up those of the cluster's orders that are new to this connection.
func (d *discards) follow(ctx context.Context, p Progress, orders client.SinkOrders) (_ Progress, err error) {
	before := d.kept.versions
	d.kept.SinkOrders, d.kept.versions = orders, map[Version]bool{}
	var repeated []Version
	for _, order := range orders.Discards {
		v := discardedVersion(order)
		if d.kept.versions[v] = true; order.Row {
			d.orders.ofSnapshots[v] = true
		}
		if _, made := d.kept.made[v]; !made && !before[v] && d.liesAhead(p, v) {
			repeated, d.kept.ahead = append(repeated, v), append(d.kept.ahead, order)
		}
	}
	if len(repeated) > 0 {
		d.cfg.Log.Info("the cluster keeps discards that the destination lacks, so they will be repeated", "versions", len(repeated))
	}
	p.Readded, err = d.traceOrders(ctx, p, repeated)
	return p, err
}

// own follows a claim, and comes before any row or change. It shuts out the orders of earlier owners, and follows those that they have given so far.
func (d *discards) own(ctx context.Context, w Writer, p Progress, commit commitFunc) (_ Progress, err error) {
	if !d.needs.EveryVersion {
		return p, nil
	}
	if err := d.reporter.holdName(ctx); errors.Is(err, errSiblingDiffers) {
		return p, err
	} else if err != nil {
		return p, Fatal(err)
	}
	// A restored cluster may lack a discard on which no period has closed yet. Those that it has forgotten on purpose would fill it again.
	if d.kept.ForgottenUntil == 0 || p.Discarded > d.kept.KnownUntil {
		d.kept.earlier = slices.SortedFunc(maps.Values(d.kept.made), func(a, b client.SinkDiscard) int {
			return cmp.Or(cmp.Compare(a.TS, b.TS), cmp.Compare(a.Key, b.Key))
		})
		for _, v := range p.repeating() {
			d.kept.earlier = append(d.kept.earlier, client.SinkDiscard{Key: v.Key, TS: v.TS, Row: d.orders.ofSnapshots[v]})
		}
	}
	d.kept.earlier = slices.DeleteFunc(d.kept.earlier, func(order client.SinkDiscard) bool { return d.kept.has(discardedVersion(order)) })
	d.kept.due = true
	orders, err := d.handOver(ctx, p)
	if errors.Is(err, client.ErrNoSinkOrders) {
		return p, nil
	} else if err != nil {
		return p, err
	}
	readded := p.Readded
	if p, err = d.follow(ctx, p, orders); err != nil {
		return p, Fatal(err)
	}
	if d.kept.made = nil; slices.Equal(readded, p.Readded) {
		return p, nil
	}
	return commit(ctx, w, p)
}

// handOver gives the cluster the discards that only the destination has. If there are too many, it records that it lacks them.
func (d *discards) handOver(ctx context.Context, p Progress) (orders client.SinkOrders, err error) {
	if !d.kept.overruled {
		orders, err = d.send(ctx, p, client.SinkOrdersRequest{Add: d.kept.earlier})
	}
	if d.kept.overruled || hasCode(err, client.SinkRecordFull) && len(d.kept.earlier) > 0 {
		orders, err = d.forget(ctx, p)
	}
	if err == nil {
		d.kept.due, d.kept.earlier = false, nil
	}
	return orders, err
}

// forget has the cluster drop the orders up to p's last discard, but for those that the destination may have yet to follow.
func (d *discards) forget(ctx context.Context, p Progress) (client.SinkOrders, error) {
	d.cfg.Log.Warn("the cluster will not keep this partition's discards so far, and refuse the backups that lack any; take a new backup of the database")
	reportDiscarded(ctx, d.source, d.cfg.Consumer(), p) // First, since only that time will stop those backups.
	return d.send(ctx, p, client.SinkOrdersRequest{ForgetUntil: p.Discarded, Add: d.kept.ahead})
}

// send changes the orders, as their owner. A refusal of an earlier owner is not fatal, since the next connection finds out who owns the destination.
func (d *discards) send(ctx context.Context, p Progress, request client.SinkOrdersRequest) (client.SinkOrders, error) {
	request.As, request.Origin, request.Owns = d.reporter.current(), p.origin(), true
	orders, err := d.source.SinkOrders(ctx, request)
	if err != nil && !hasCode(err, client.SinkSuperseded) {
		return orders, Fatal(err)
	}
	return orders, err
}

// keep comes last before a commit, and has the cluster store what that gives up. From then on the discards stand, even if the commit fails.
func (d *discards) keep(ctx context.Context, p Progress) (_ Progress, err error) {
	if d.kept.due { // The upgrade may have been finalized by now.
		if _, err := d.handOver(ctx, p); err != nil && !errors.Is(err, client.ErrNoSinkOrders) {
			return p, err
		}
	}
	givenUp := d.givingUp.take()
	if len(givenUp) > 0 {
		if p.Discarded, err = d.source.Now(ctx); err != nil {
			return p, Fatal(err)
		}
		if err := d.order(ctx, p, givenUp); err != nil {
			return p, err
		}
	}
	for _, v := range givenUp {
		d.cfg.Log.Warn("discarding a refused change", "key", Escaped(v.Key), "ts", v.TS, "row", v.Row)
	}
	p.Repeating = slices.DeleteFunc(slices.Clone(p.Repeating), func(order string) bool {
		v, _ := versionNamed(order)
		return !d.liesAhead(p, v)
	})
	return p, nil
}

// order stores the discards of one commit.
func (d *discards) order(ctx context.Context, p Progress, givenUp []client.SinkDiscard) error {
	// A version that stands for a row has that row's order.
	givenUp = slices.DeleteFunc(slices.Clone(givenUp), func(order client.SinkDiscard) bool {
		row, standsIn := d.orders.rows[discardedVersion(order)]
		return standsIn && row.TS != order.TS
	})
	err := Fatal(client.ErrNoSinkOrders)
	if !d.kept.due {
		_, err = d.send(ctx, p, client.SinkOrdersRequest{Add: givenUp, Brief: true})
	}
	isNew := func(order client.SinkDiscard) bool {
		return !slices.Contains(p.Repeating, discardedVersion(order).String())
	}
	switch full := hasCode(err, client.SinkRecordFull); {
	case errors.Is(err, client.ErrNoSinkOrders) && !slices.ContainsFunc(givenUp, isNew):
		return nil
	case errors.Is(err, client.ErrNoSinkOrders):
		return fmt.Errorf("%w; nothing has been discarded: do that first, and until then start the sink with --dead-letter and no order to discard", err)
	case full && d.cfg.ForgetDiscards:
		_, err = d.forget(ctx, p)
	case full:
		return fmt.Errorf("%w; this commit's %d versions have not been discarded: make them fit, or add --forget-discards and take a new backup of the database afterwards, "+
			"since the earlier backups can then no longer repeat their discards", err, len(givenUp))
	}
	return err
}

func reportDiscarded(ctx context.Context, feed Feed, name string, p Progress) {
	question := questionOf(name, p)
	question.Discarded = &p.Discarded
	_ = feed.ReportSink(ctx, question) // The client rides out all but a refusal, and that is for the partition itself to act on.
}

// ErrUnsaved is why SecureDiscards fails while a backup log lacks a discard.
var ErrUnsaved = errors.New("has yet to save the last discards")

// SecureDiscards must come before an answer that counts on the discards in a partition's stored progress. It tells the cluster of
// the last, since the partition may have been killed between its commit and its report. It fails while a backup log lacks any.
func SecureDiscards(ctx context.Context, feed Feed, cfg Config, partition uint32, p Progress) error {
	if p.Discarded == 0 {
		return nil
	}
	cfg.Keys.Partition.Index = partition
	reportDiscarded(ctx, feed, cfg.Consumer(), p)
	orders, err := feed.SinkOrders(ctx, client.SinkOrdersRequest{As: questionOf(cfg.Consumer(), p), Origin: p.origin(), Brief: true})
	if len(orders.UnsavedIn) > 0 {
		return fmt.Errorf("the backup log %s %w, which a restored cluster would need; this waits for its next commit, so start it if it is stopped, "+
			"or if another log has replaced it or nothing will be restored from its location, run `rangefeed consumer delete %s`",
			strings.Join(orders.UnsavedIn, " and "), ErrUnsaved, orders.UnsavedIn[0])
	} else if errors.Is(err, client.ErrNoSinkOrders) {
		return ctx.Err()
	}
	return err
}
