package kafka

import (
	"context"
	"errors"
	"fmt"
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

// openPieces returns those of one producer, in all the partitions that the sink writes to.
func (w *writer) openPieces(ctx context.Context, admin *kadm.Client, producer int64) (open []piece, _ error) {
	written := kadm.TopicsSet{}
	for _, name := range append(w.sideTopics(), w.progressTopic(w.session.Partition.Index)) {
		written.Add(name, 0)
	}
	for _, t := range w.topics {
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
			if p.ProducerID == producer && p.CurrentTxnStartOffset >= 0 {
				open = append(open, piece{p.Topic, p.Partition, p.CurrentTxnStartOffset, p.ProducerID, p.ProducerEpoch, p.CoordinatorEpoch})
			}
		}
	}
	return open, nil
}

// awaitMarkers returns nil once nothing of the sink's last transaction is open, or if
// another copy is in a transaction, which it has begun only after the same wait.
func (w *writer) awaitMarkers(ctx context.Context, admin *kadm.Client) error {
	var before []piece
	for pause := markerPause; ; pause = min(2*pause, newTopicPause) {
		described, err := admin.DescribeTransactions(ctx, w.transactionalID())
		switch latest := described[w.transactionalID()]; {
		case err != nil:
			return err
		case errors.Is(latest.Err, kerr.TransactionalIDNotFound) || latest.State == "Ongoing":
			return nil
		case latest.Err != nil:
			return latest.Err
		case !strings.HasPrefix(latest.State, "Prepare"):
			open, err := w.openPieces(ctx, admin, latest.ProducerID)
			if len(open) == 0 || err != nil {
				return err
			}
			// Only what was open before the coordinator's answer too is known to hang.
			if slices.Equal(open, before) {
				return w.endHanging(ctx, admin, open, latest.State == "CompleteCommit")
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
func (w *writer) endHanging(ctx context.Context, admin *kadm.Client, hanging []piece, committed bool) error {
	outcome := "a commit"
	if !committed {
		aborted, err := w.wasAborted(ctx, admin, hanging)
		if err != nil {
			return err
		}
		if !aborted {
			return sink.Fatal(fmt.Errorf("the brokers have left a transaction of this sink hanging, in %v, and readers cannot pass it; "+
				"other partitions may have committed it, so aborting it could repeat or lose changes: load new topics under a new name", hanging))
		}
		outcome = "an abort"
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

// wasAborted reports whether the pieces are sure to be later than the last commit. Each commit has a record of progress.
func (w *writer) wasAborted(ctx context.Context, admin *kadm.Client, hanging []piece) (bool, error) {
	own := w.session.Partition.Index
	if slices.ContainsFunc(hanging, func(p piece) bool { return p.topic == w.progressTopic(own) }) {
		return false, nil
	}
	last, err := w.readProgress(ctx, admin, kgo.ReadCommitted(), own)
	return last.Version != 0 && !slices.ContainsFunc(hanging, func(p piece) bool { return p.producer != last.producer || p.epoch <= last.epoch }), err
}
