package kafka

import (
	"context"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A broker that restarts amid the end of a transaction can skip its markers. The coordinator
// then counts it as ended, while some partitions have it open. It hangs there, holds up
// their readers, and shares the fate of the producer's next transaction that includes them.

// A piece is what one partition has of a transaction that is open there.
type piece struct {
	topic     string
	partition int32
	offset    int64
	producer  int64
	epoch     int16
}

func (p piece) String() string {
	return fmt.Sprintf("%s-%d at offset %d", p.topic, p.partition, p.offset)
}

// openPieces returns those of any producer, in all the partitions that the sink writes to.
func (w *writer) openPieces(ctx context.Context, admin *kadm.Client) (open []piece, _ error) {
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
			if p.CurrentTxnStartOffset >= 0 {
				open = append(open, piece{p.Topic, p.Partition, p.CurrentTxnStartOffset, p.ProducerID, p.ProducerEpoch})
			}
		}
	}
	return open, nil
}

// noteCommitted comes before the fence. If the sink's latest transaction is a commit, then every piece that was
// open before is part of one: an abort ends its connection, and no later one begins while anything hangs.
func (w *writer) noteCommitted(ctx context.Context, admin *kadm.Client) error {
	open, err := w.openPieces(ctx, admin)
	if len(open) == 0 || err != nil {
		return err
	}
	described, err := admin.DescribeTransactions(ctx, w.transactionalID())
	if err != nil {
		return err
	}
	switch latest := described[w.transactionalID()]; {
	case kerr.IsRetriable(latest.Err):
		return latest.Err
	case latest.State == "PrepareCommit" || latest.State == "CompleteCommit":
		w.committed = slices.DeleteFunc(open, func(p piece) bool { return p.producer != latest.ProducerID })
	}
	return nil
}

// endHanging comes after the fence, when whatever is open from an earlier epoch hangs. It finishes a
// commit, by committing an empty transaction in those partitions. If the outcome is not known, it refuses to go on.
func (w *writer) endHanging(ctx context.Context, admin *kadm.Client) error {
	id, epoch, err := w.producer.ProducerID(ctx)
	if err != nil {
		return err
	}
	hanging, err := w.openPieces(ctx, admin)
	hanging = slices.DeleteFunc(hanging, func(p piece) bool { return p.producer != id || p.epoch >= epoch })
	if len(hanging) == 0 || err != nil {
		return err
	}
	if slices.ContainsFunc(hanging, func(p piece) bool { return !slices.Contains(w.committed, p) }) {
		return sink.Fatal(fmt.Errorf("the brokers have left a transaction of this sink hanging, in %v, and readers cannot pass it; "+
			"other partitions may have committed it, so aborting it could repeat or lose changes: load new topics under a new name", hanging))
	}
	add := kmsg.NewPtrAddPartitionsToTxnRequest()
	add.TransactionalID, add.ProducerID, add.ProducerEpoch = w.transactionalID(), id, epoch
	for _, p := range hanging {
		if len(add.Topics) == 0 || add.Topics[len(add.Topics)-1].Topic != p.topic {
			add.Topics = append(add.Topics, kmsg.AddPartitionsToTxnRequestTopic{Topic: p.topic})
		}
		last := &add.Topics[len(add.Topics)-1]
		last.Partitions = append(last.Partitions, p.partition)
	}
	// If that is refused then so is the commit, or else the next Open finds what still hangs.
	if _, err := add.RequestWith(ctx, w.producer); err != nil {
		return err
	}
	end := kmsg.NewPtrEndTxnRequest()
	end.TransactionalID, end.ProducerID, end.ProducerEpoch, end.Commit = w.transactionalID(), id, epoch, true
	ended, err := end.RequestWith(ctx, w.producer)
	if err == nil {
		err = kerr.ErrorForCode(ended.ErrorCode)
	}
	if err != nil {
		return fmt.Errorf("finish the commit that hangs in %v: %w", hanging, err)
	}
	return fmt.Errorf("the brokers had left a commit hanging in %v, which has been made again", hanging) // The producer's epoch has been used up.
}
