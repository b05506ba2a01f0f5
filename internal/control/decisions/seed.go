package decisions

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file gives a control that is being rebuilt what the capture nodes have of its predecessor's log.
//
// Those batches were durable, so no part has rolled back against them. They need not be all that there were.
// Their transactions began in an earlier timeline, so every verdict on them is unsure, and the parts ask each other too.

const (
	// maxOfferers bounds the capture nodes whose offers are taken.
	maxOfferers = 1024
	// All offers are forgotten once no capture node has repeated its own for so long. They repeat them until control has been rebuilt.
	offersLife = 10 * time.Minute
)

// Offers are the batches that capture nodes have offered. The zero value has none. It is safe for concurrent use.
type Offers struct {
	mu sync.Mutex
	// from has the timeline of each capture node's last batch.
	from    map[string]uint64
	batches map[[2]uint64]*sequence.Batch // By timeline and fence.
	none    map[string]bool               // The capture nodes that have said that they have none.
	bytes   int
	expiry  *time.Timer
}

// Take takes an offer, and reports whether that node's batches are still wanted.
func (o *Offers) Take(offer *pb.DecisionOffer) (wanted bool, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.expiry == nil {
		o.expiry = time.AfterFunc(offersLife, o.forget)
	}
	o.expiry.Reset(offersLife)
	if _, has := o.from[offer.Address]; has || len(o.from)+len(o.none) >= maxOfferers {
		return false, nil
	}
	if o.from == nil {
		o.from, o.batches, o.none = map[string]uint64{}, map[[2]uint64]*sequence.Batch{}, map[string]bool{}
	}
	if offer.None {
		o.none[offer.Address] = true
		return false, nil
	}
	for _, p := range offer.Batches {
		b, err := sequence.BatchOf(p)
		if err != nil {
			return false, err
		}
		if key := [2]uint64{b.Timeline, uint64(b.Fence)}; o.batches[key] == nil && o.bytes < DefaultMaxBytes {
			o.batches[key], o.bytes = b, o.bytes+b.Bytes()
		}
		o.from[offer.Address] = b.Timeline
	}
	return len(offer.Batches) == 0, nil
}

// Of returns the batches of one history in order, and the capture nodes that have offered them.
func (o *Offers) Of(history timeline.Chain) (batches []*sequence.Batch, from []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	batches = slices.DeleteFunc(slices.Collect(maps.Values(o.batches)), func(b *sequence.Batch) bool { return !history.Has(b.Timeline) })
	slices.SortFunc(batches, func(a, b *sequence.Batch) int { return cmp.Compare(a.Fence, b.Fence) })
	return batches, slices.DeleteFunc(slices.Sorted(maps.Keys(o.from)), func(address string) bool { return !history.Has(o.from[address]) })
}

// Unheard returns those of some capture nodes that have made no offer.
func (o *Offers) Unheard(addresses []string) []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { _, has := o.from[address]; return has || o.none[address] })
}

func (o *Offers) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.from, o.batches, o.none, o.bytes = nil, nil, nil, 0
}

// Seed makes batches the log's first segment, unless it has one. Any node may call it, before a store has been admitted.
// The segment stays until now is settled, which must be a new timestamp.
func (k *Keeper) Seed(ctx context.Context, dial func(address string) (*grpc.ClientConn, error), batches []*sequence.Batch, now timestamp.TS, id uint64) error {
	r := k.cfg.Record.Local()
	if len(batches) == 0 || len(r.Segments) > 0 {
		return nil
	}
	entries := make([]Entry, len(batches))
	for i, b := range batches {
		entries[i] = Entry{Segment: id, Number: uint64(i + 1), Batch: new(*b)}
		entries[i].Fence, entries[i].Guards = max(now, b.Fence), nil // A rebuilt control counts all earlier time as settled.
	}
	w := k.NewWriter(Epoch{Number: r.Epoch, Dial: dial, Wake: func() {}})
	if err := k.take(r.Epoch, entries...); err != nil {
		return err
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	carrying, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() { w.carry(carrying) })
	// The oracle may be any node, and takes nothing from the others once it is in office.
	last := uint64(len(entries))
	if !w.awaitSynced(ctx, func(nodes []Heads) bool {
		return !slices.ContainsFunc(nodes, func(h Heads) bool { return h[id] < last })
	}) {
		return errors.New("not every control node has taken the stamps that the capture nodes have offered: start those that are down")
	}
	return k.cfg.Record.Update(ctx, func(r *pb.OracleRecord) error {
		if len(r.Segments) == 0 {
			r.Segments = []*pb.LogSegment{{Id: id, Limit: uint64(now), Ended: true, Last: last}}
		}
		return nil
	})
}
