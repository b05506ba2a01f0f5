package kafka

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A broker that restarts amid the end of a transaction can skip its markers. The coordinator
// then counts it as ended, while some partitions have it open. It hangs there, holds up
// their readers, and shares the fate of the producer's next transaction that includes them.
// So the sink begins no transaction until it has seen the last one end everywhere.
//
// The coordinator's own log may be hidden from the sink, and may lose records. So only the sink's topics say how a transaction has ended.

// markerPause spaces the looks at a transaction whose markers are being written.
const markerPause = 2 * time.Millisecond

// A piece is what one partition has of a transaction that is open there.
type piece struct {
	topic     string
	partition int32
	offset    int64
	producer  int64
	epoch     int16

	coordinatorEpoch int32
}

func (p piece) String() string {
	return fmt.Sprintf("%s-%d at offset %d", p.topic, p.partition, p.offset)
}

// openPieces returns those of this partition of the sink, in all the partitions that it writes to.
func (w *writer) openPieces(ctx context.Context, admin *kadm.Client) (open []piece, _ error) {
	written := kadm.TopicsSet{}
	written.Add(w.progressTopic(w.session.Partition.Index), 0)
	for _, t := range w.written() {
		for i := range t.ends {
			written.Add(t.name, int32(i))
		}
	}
	described, err := admin.DescribeProducers(ctx, written)
	if err != nil {
		return nil, err
	}
	for _, partition := range described.SortedPartitions() {
		if partition.Err != nil {
			return nil, fmt.Errorf("describe the producers of topic %s: %w", partition.Topic, partition.Err)
		}
		for _, p := range partition.ActiveProducers.Sorted() {
			if p.CurrentTxnStartOffset < 0 {
				continue
			}
			found := piece{p.Topic, p.Partition, p.CurrentTxnStartOffset, p.ProducerID, p.ProducerEpoch, p.CoordinatorEpoch}
			own, err := w.isOwn(ctx, admin, found)
			if err != nil {
				return nil, err
			}
			if own {
				open = append(open, found)
			}
		}
	}
	return open, nil
}

// isOwn reports whether a piece is from this partition of the sink. A transactional id gets another producer when
// its epochs run out, or after a week without use. The coordinator then forgets the earlier one, and only its records tell.
// A live producer whose transactional id this sink may not describe is not listed either.
func (w *writer) isOwn(ctx context.Context, admin *kadm.Client, p piece) (own bool, err error) {
	if own, known := w.ownProducers[p.producer]; known || p.topic == w.progressTopic(w.session.Partition.Index) {
		return own || !known, nil
	}
	current, err := admin.ListTransactions(ctx, []int64{p.producer}, nil)
	if _, own = current[w.transactionalID()]; err == nil && len(current) == 0 {
		first := func(end kadm.ListedOffset) int64 {
			if end.Partition != p.partition {
				return math.MaxInt64
			}
			return p.offset
		}
		err = w.scanWithMarkers(ctx, admin, kgo.ReadUncommitted(), []string{p.topic}, first, func(r *kgo.Record) bool {
			own = r.ProducerID == p.producer && w.format.owns(r)
			return r.ProducerID != p.producer
		})
	}
	if err == nil {
		w.ownProducers[p.producer] = own
	}
	return own, err
}

// awaitMarkers returns nil once nothing of the sink's last transaction is open, or if
// another copy is in a transaction, which it has begun only after the same wait.
// After a commit, it fails if the coordinator no longer has that commit. The next Open then reads the markers.
func (w *writer) awaitMarkers(ctx context.Context, admin *kadm.Client, afterCommit bool) error {
	var before []piece
	for pause := markerPause; ; pause = min(2*pause, newTopicPause) {
		described, err := admin.DescribeTransactions(ctx, w.transactionalID())
		switch latest := described[w.transactionalID()]; {
		case err != nil:
			return err
		case afterCommit && latest.State != "PrepareCommit" && latest.State != "CompleteCommit":
			return errors.Join(fmt.Errorf("the coordinator has the state %q in place of the commit that it has just acknowledged", latest.State), latest.Err)
		case latest.State == "Ongoing":
			return nil
		case latest.Err != nil && !errors.Is(latest.Err, kerr.TransactionalIDNotFound):
			return latest.Err
		case !strings.HasPrefix(latest.State, "Prepare"):
			if latest.Err == nil {
				w.ownProducers[latest.ProducerID] = true
			}
			open, err := w.openPieces(ctx, admin)
			if len(open) == 0 || err != nil {
				return err
			}
			// Only what was open before the coordinator's answer too is known to hang.
			if slices.Equal(open, before) {
				earlier := slices.ContainsFunc(open, func(p piece) bool { return p.producer != latest.ProducerID })
				return w.endHanging(ctx, admin, open, latest.State == "CompleteCommit" && !earlier)
			}
			before = open
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// endHanging writes the missing markers itself, or refuses to go on if the outcome is not known. An empty transaction
// would write them too, but the wrong ones if it were interrupted. It never returns nil, so that
// the next transaction has a new epoch, which a marker that arrives late cannot end.
func (w *writer) endHanging(ctx context.Context, admin *kadm.Client, hanging []piece, lastWasCommit bool) error {
	committed, err := w.findOutcome(ctx, admin, hanging)
	switch unknown := errors.Is(err, errNoOutcome); {
	case unknown && lastWasCommit && !w.logHidden:
		committed = true
	case unknown:
		return sink.Fatal(fmt.Errorf("the brokers have left a transaction of this sink hanging, in %v, and readers cannot pass it; %w, "+
			"so ending it could repeat or lose changes: load new topics under a new name", hanging, err))
	case err != nil:
		return err
	}
	outcome := "an abort"
	if committed {
		outcome = "a commit"
	}
	for _, p := range hanging {
		marker := kadm.TxnMarkers{ProducerID: p.producer, ProducerEpoch: p.epoch, CoordinatorEpoch: p.coordinatorEpoch, Commit: committed}
		marker.Topics.Add(p.topic, p.partition)
		answers, err := admin.WriteTxnMarkers(ctx, marker)
		answers.EachPartition(func(a kadm.TxnMarkersPartitionResponse) { err = errors.Join(err, a.Err) })
		if err != nil {
			return fmt.Errorf("finish %s that hangs in %v, for which the sink needs the right to alter the cluster: %w", outcome, p, err)
		}
	}
	return fmt.Errorf("the brokers had left %s hanging in %v, which the sink has finished", outcome, hanging)
}

// errNoOutcome takes more than a skipped marker: records that were lost or compacted away, or progress from an earlier release.
var errNoOutcome = errors.New("the topics no longer show how it ended")

// findOutcome reports whether to commit a transaction whose coordinator has forgotten it. No later one has begun. So unless it
// hangs in the progress too, it is either the one that committed the last progress, or one that was aborted since.
func (w *writer) findOutcome(ctx context.Context, admin *kadm.Client, hanging []piece) (commit bool, _ error) {
	own := w.session.Partition.Index
	if i := slices.IndexFunc(hanging, func(p piece) bool { return p.topic == w.progressTopic(own) }); i >= 0 {
		last, err := w.readProgress(ctx, admin, kgo.ReadUncommitted(), own)
		if err != nil {
			return false, err
		}
		if last.SideIDs == nil || last.offset != hanging[i].offset || slices.ContainsFunc(hanging, func(p piece) bool { return !last.sentWith(p) }) {
			return false, errNoOutcome
		}
		return w.findMarker(ctx, admin, hanging, last)
	}
	last, err := w.readProgress(ctx, admin, kgo.ReadCommitted(), own)
	var within, later int
	for _, p := range hanging {
		switch counted := p.offset < last.lengthOf(w.byName[p.topic], p.partition); {
		case last.Version == 0:
		case counted && last.sentWith(p):
			within++
		case p.producer == last.producer && p.epoch > last.epoch, !counted && last.SideIDs != nil:
			later++
		}
	}
	if err == nil && max(within, later) < len(hanging) {
		err = errNoOutcome
	}
	return within > 0, err
}

func (r progressRecord) sentWith(p piece) bool { return r.producer == p.producer && r.epoch == p.epoch }

// findMarker is for a transaction that hangs with its progress, and so is whole. It must end as it has in any other
// partition that it wrote to. If it has ended in none, no reader has passed any of it, and it may as well commit.
func (w *writer) findMarker(ctx context.Context, admin *kadm.Client, hanging []piece, progress progressRecord) (commit bool, _ error) {
	type place struct {
		*topic
		partition int32
	}
	lasts := map[place]int64{} // Where its last record is, in each partition that may have its marker.
	for _, t := range w.written() {
		for i := range int32(len(t.ends)) {
			if length := progress.lengthOf(t, i); length > 0 {
				lasts[place{t, i}] = length - 1
			}
		}
	}
	for _, p := range hanging {
		delete(lasts, place{w.byName[p.topic], p.partition})
	}
	first := func(end kadm.ListedOffset) int64 {
		if last, ok := lasts[place{w.byName[end.Topic], end.Partition}]; ok {
			return last
		}
		return math.MaxInt64
	}
	var found bool
	err := w.scanWithMarkers(ctx, admin, kgo.ReadUncommitted(), slices.Collect(maps.Keys(w.byName)), first, func(r *kgo.Record) bool {
		at, own := place{w.byName[r.Topic], r.Partition}, r.ProducerID == progress.producer
		switch last, ok := lasts[at]; {
		case !ok:
		case r.Offset == last && (!own || r.Attrs.IsControl()): // It wrote nothing here.
			delete(lasts, at)
		case own && r.Attrs.IsControl():
			found, commit = true, string(r.Key) == commitMarkerKey
		}
		return !found && len(lasts) > 0
	})
	if found || err != nil {
		return commit, err
	}
	for at := range lasts {
		if at.table != nil { // A side topic's records expire.
			return false, errNoOutcome
		}
	}
	return true, nil
}
