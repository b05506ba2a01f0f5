package kafka

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	// batchOverheadBytes covers the framing of a batch with one record.
	batchOverheadBytes = 512
	// Records are cut from blocks of memory, which saves two allocations on each.
	arenaBytes   = 256 << 10
	arenaRecords = 512

	abortTimeout = 2 * time.Second
)

type writer struct {
	session       sink.Session
	topic         string
	progressTopic string
	format        format
	maxBatchBytes int
	timeout       time.Duration
	producer      *kgo.Client
	byKey         kgo.TopicPartitioner

	checkpoint    client.Timestamp // The last one on the topic, so that a restart does not repeat it.
	inTransaction bool
	sums          []client.Sum // For each partition of the topic, since its last checkpoint.
	failed        atomic.Pointer[error]
	onProduced    func(*kgo.Record, error)

	scratch []byte
	bytes   []byte
	records []kgo.Record
}

func (w *writer) setPartitions(n int) {
	w.sums = make([]client.Sum, n)
	w.byKey = kgo.StickyKeyPartitioner(nil).ForTopic(w.topic) // Murmur2, as Kafka's own producer does.
	w.onProduced = func(_ *kgo.Record, err error) {
		if err != nil {
			w.failed.CompareAndSwap(nil, new(err))
		}
	}
}

func (w *writer) begin() error {
	if err := w.failed.Load(); err != nil {
		return classify(*err)
	}
	if w.inTransaction {
		return nil
	}
	w.inTransaction = true
	return w.producer.BeginTransaction()
}

func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	if err := w.begin(); err != nil {
		return err
	}
	produce := func(r *kgo.Record) { w.producer.Produce(ctx, r, w.onProduced) }
	for _, c := range changes {
		w.scratch = w.format.appendKey(w.scratch[:0], c.Key)
		keyBytes := len(w.scratch)
		w.scratch = w.format.appendChange(w.scratch, c)
		if len(w.scratch) > w.maxBatchBytes-batchOverheadBytes {
			reason := fmt.Errorf("its record has %d bytes, too many for the topic's max.message.bytes of %d", len(w.scratch), w.maxBatchBytes)
			if err := w.session.Refuse(c, reason); err != nil {
				return err
			}
			continue
		}
		record := w.newRecord(w.scratch, keyBytes)
		record.Partition = int32(w.byKey.Partition(record, len(w.sums)))
		if !c.Row {
			w.sums[record.Partition] = w.sums[record.Partition].Plus(c.Sum())
		}
		w.format.send(record, c, produce)
	}
	return nil
}

func (w *writer) newRecord(keyAndValue []byte, keyBytes int) *kgo.Record {
	if len(w.bytes) < len(keyAndValue) {
		w.bytes = make([]byte, max(arenaBytes, len(keyAndValue)))
	}
	if len(w.records) == 0 {
		w.records = make([]kgo.Record, arenaRecords)
	}
	n, record := copy(w.bytes, keyAndValue), &w.records[0]
	record.Topic, record.Key, record.Value = w.topic, w.bytes[:keyBytes], w.bytes[keyBytes:n]
	w.bytes, w.records = w.bytes[n:], w.records[1:]
	return record
}

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	if err := w.begin(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, w.timeout)
	defer cancel()
	produce := func(r *kgo.Record) { w.producer.Produce(ctx, r, w.onProduced) }
	w.format.endTransaction(produce)
	if !p.Loading && p.Checkpoint > w.checkpoint {
		for i, sum := range w.sums {
			// No change has an empty key, and a compacted topic refuses a null one.
			produce(&kgo.Record{Topic: w.topic, Partition: int32(i), Key: []byte{}, Headers: checkpointHeaders,
				Value: w.format.checkpoint(newCheckpoint(p.Checkpoint, sum, w.session.Partition))})
		}
		clear(w.sums)
	}
	progress, _ := json.Marshal(p)
	produce(&kgo.Record{Topic: w.progressTopic, Key: []byte("progress"), Value: progress})
	if err := w.producer.Flush(ctx); err != nil {
		return err
	}
	if err := w.failed.Load(); err != nil {
		return classify(*err)
	}
	w.inTransaction = false
	if !p.Loading {
		w.checkpoint = p.Checkpoint
	}
	return classify(w.producer.EndTransaction(ctx, kgo.TryCommit))
}

// Close aborts if it can do so quickly, since an open transaction holds up
// readers until the next Open or its timeout.
func (w *writer) Close() {
	if w.producer == nil {
		return
	}
	if w.inTransaction {
		ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
		defer cancel()
		if w.producer.AbortBufferedRecords(ctx) == nil {
			_ = w.producer.EndTransaction(ctx, kgo.TryAbort)
		}
	}
	w.producer.Close()
}
