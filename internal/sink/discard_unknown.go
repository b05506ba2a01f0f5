package sink

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// The cluster has no orders for the discards that a destination made before cluster version 4 and has lost since, for those
// that it was told to forget, and for those that it has lost itself. Only the user can name them, from the sink's log.

// repeating returns the versions in Repeating.
func (p Progress) repeating() (versions []Version) {
	for _, order := range p.Repeating {
		v, _ := versionNamed(order)
		versions = append(versions, v)
	}
	return versions
}

// followNamed takes up the discards that the user repeats. It fails if the command line has lost one before the cluster has it.
func (d *discards) followNamed(ctx context.Context, p Progress) (_ Progress, err error) {
	for _, v := range p.repeating() {
		if !d.orders.named[v] && !d.kept.has(v) {
			return p, fmt.Errorf("the destination has been restored, and has yet to pass %d versions that it must give up again, such as %s; nothing has been changed: "+
				"keep those orders on the command line", len(p.Repeating), v)
		}
	}
	if d.cfg.DiscardsRepeated != nil || len(d.cfg.DiscardRows)+len(p.Repeating) > 0 {
		p.Readded, err = d.traceOrders(ctx, p, slices.Collect(maps.Keys(d.orders.named)))
	}
	return p, err
}

// takeUsersWord is for a destination that may lack discards for which the cluster has no orders. The question is the one that has been refused.
func (d *discards) takeUsersWord(ctx context.Context, w Writer, p Progress, question client.SinkReport, refusal error) (Progress, error) {
	word := d.cfg.DiscardsRepeated
	if word != nil && *word > d.asOf {
		return p, fmt.Errorf("--discards-repeated %s lies in the future", *word)
	} else if word != nil {
		if err := d.checkList(ctx, w, p); err != nil {
			return p, err
		}
		question.Discarded = word
		refusal = d.source.ReportSink(ctx, question)
	}
	if hasCode(refusal, client.SinkDiscardsLost) {
		d.keepHistory(ctx, w, p, question)
		if lost := d.source.unacceptedLoss(ctx, p, d.cfg.Until); lost != nil { // That explains the rest, and has an exit code of its own.
			return p, lost
		}
		return p, fmt.Errorf("%w, and could bill what was given up, since the cluster does not have all of those discards; nothing has been changed: "+
			"give --discards-repeated with that timestamp, which is all that it takes if the database has not been set back; if it has, also give --discard KEY@TS for each line "+
			"since its backup in which the sink's log says \"discarding\", or --discard-row KEY@TS where that says row=true; see docs/sinks/discards.md", refusal)
	}
	for _, v := range d.namedAhead(p) {
		if !slices.Contains(p.Repeating, v.String()) {
			p.Repeating = append(slices.Clip(p.Repeating), v.String())
		}
	}
	p.Discarded = *word
	return p, ctx.Err()
}

// namedAhead returns the versions on the command line that this partition has yet to give up.
func (d *discards) namedAhead(p Progress) []Version {
	return slices.DeleteFunc(slices.Collect(maps.Keys(d.orders.named)), func(v Version) bool {
		_, made := d.kept.made[v]
		return made || !d.cfg.Keys.Partition.Contains([]byte(v.Key)) || !d.liesAhead(p, v)
	})
}

// checkList holds the user's list to the count and the digest that the cluster has of the discards from before cluster version 4.
func (d *discards) checkList(ctx context.Context, w Writer, p Progress) error {
	all := &client.SinkDiscards{By: p.Discarded, Digest: make([]byte, sha256.Size)}
	include := func(v Version) []byte {
		hash := sha256.Sum256([]byte(v.String()))
		subtle.XORBytes(all.Digest, all.Digest, hash[:])
		return hash[:]
	}
	if copy(all.Digest, p.GivenUpDigest) == 0 {
		for v := range d.kept.made {
			include(v)
		}
	}
	ahead := d.namedAhead(p)
	for _, order := range d.kept.ahead {
		if v := discardedVersion(order); !d.orders.named[v] {
			ahead = append(ahead, v)
		}
	}
	for _, v := range ahead {
		if !slices.Contains(p.Repeating, v.String()) {
			all.Orders = append(all.Orders, include(v))
		}
	}
	question := questionOf(d.cfg.Consumer(), p)
	question.GivenUp, question.Discards, question.Owned = new(uint64(len(d.kept.made)+len(ahead))), all, p.owned()
	if err := d.source.ReportSink(ctx, question); hasCode(err, client.SinkDiscardsLost) {
		d.keepHistory(ctx, w, p, question)
		return fmt.Errorf("%w, so a closed bill could change; nothing has been changed: give --discard KEY@TS for each line since the backup "+
			"in which this partition's log says \"discarding\"; without that log, restore a later backup, or start a sink with a new --name and database", err)
	}
	return ctx.Err()
}

// keepHistory repeats a refused question. The cluster refuses it again, but keeps the history for this place while the user looks up the discards.
func (d *discards) keepHistory(ctx context.Context, w Writer, p Progress, question client.SinkReport) {
	holds, failed := d.neededHolds(ctx, w, p)
	if failed != nil {
		delete(holds, d.cfg.Name+d.needs.FollowerSuffix)
	}
	own := d.reporter.current()
	question.Place, question.Intervals, question.SetBack = own.Place, own.Intervals, holds
	_ = d.source.ReportSink(ctx, question)
}
