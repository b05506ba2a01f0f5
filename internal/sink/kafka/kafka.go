// Package kafka copies the feed into a Kafka topic, exactly once for readers
// that use read_committed.
//
// One Kafka transaction holds whole transactions of the store, spread over the
// topic's partitions by key; a checkpoint at the end of every partition; and
// the sink's progress, in a small compacted topic of its own. The
// transactional id fences a stale copy.
package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	openTimeout = time.Minute
	// Write blocks while this much waits to be sent.
	maxBufferedBytes   = 64 << 20
	maxBufferedRecords = 32_000
	// maxBatchBytes caps a topic's own limit. It has room for the largest
	// value, and the one before it, with every byte escaped.
	maxBatchBytes = 56 << 20
)

// Config says where and how to write.
type Config struct {
	Brokers    []string
	Topic      string
	Partitions int32 // For a topic that is not there yet. -1 is the broker's default.
	Debezium   bool  // Debezium's envelope, rather than the feed's own JSON.
	// TransactionTimeout is how long the largest transaction may take to send,
	// and so how long a dead sink with no successor holds up readers.
	TransactionTimeout time.Duration
	Options            []kgo.Opt // TLS, SASL and compression.
}

// A Destination is a topic.
type Destination struct{ cfg Config }

// New checks cfg. It does not connect.
func New(cfg Config) (*Destination, error) {
	if len(cfg.Brokers) == 0 || cfg.Topic == "" {
		return nil, errors.New("brokers and a topic are needed")
	}
	if cfg.Partitions < 1 && cfg.Partitions != -1 || cfg.TransactionTimeout < time.Second {
		return nil, errors.New("a topic needs at least one partition, and a transaction at least a second")
	}
	return &Destination{cfg}, nil
}

// Needs implements sink.Destination. Debezium tells a create from an update.
func (d *Destination) Needs() sink.Needs {
	return sink.Needs{Before: d.cfg.Debezium, Settings: fmt.Sprintf("debezium=%t", d.cfg.Debezium)}
}

func (d *Destination) connect(options ...kgo.Opt) (*kgo.Client, error) {
	c, err := kgo.NewClient(slices.Concat([]kgo.Opt{
		kgo.SeedBrokers(d.cfg.Brokers...), kgo.ClientID("rangefeed"),
		kgo.MetadataMinAge(250 * time.Millisecond),        // The default would make each change of leader cost five seconds.
		kgo.ProducerBatchCompression(kgo.NoCompression()), // It runs on one goroutine for each broker, and halves the rate to one.
	}, d.cfg.Options, options)...)
	if err != nil {
		return nil, sink.Fatal(err)
	}
	return c, nil
}

// Open implements sink.Destination.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	w := &writer{session: s, topic: d.cfg.Topic, progressTopic: d.cfg.Topic + ".progress." + s.Slot(), timeout: d.cfg.TransactionTimeout}
	stored, err := d.open(ctx, w)
	if err != nil {
		w.Close()
		return nil, sink.Progress{}, classify(err)
	}
	if !stored.Loading {
		w.checkpoint = stored.Checkpoint
	}
	return w, stored, nil
}

func (d *Destination) open(ctx context.Context, w *writer) (sink.Progress, error) {
	w.format = feedFormat{}
	if d.cfg.Debezium {
		w.format = newDebeziumFormat(d.cfg.Topic, w.session)
	}
	if err := d.prepareTopics(ctx, w); err != nil {
		return sink.Progress{}, err
	}
	// Taking the transactional id fences whoever has it, so a stale copy must
	// find out first that it is stale. It reads uncommitted records, since its
	// own open transaction could hide its successor's.
	if _, err := d.admit(ctx, w, kgo.ReadUncommitted()); err != nil {
		return sink.Progress{}, err
	}
	var err error
	w.producer, err = d.connect(
		kgo.TransactionalID("rangefeed."+d.cfg.Topic+"."+w.session.Slot()), kgo.TransactionTimeout(d.cfg.TransactionTimeout),
		kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerBatchMaxBytesFn(func(topic string) int32 {
			if topic == d.cfg.Topic {
				return int32(w.maxBatchBytes)
			}
			return smallBatchBytes
		}),
		kgo.MaxBufferedBytes(maxBufferedBytes), kgo.MaxBufferedRecords(maxBufferedRecords))
	if err != nil {
		return sink.Progress{}, err
	}
	// This returns only once the last transaction under the id has ended, one way or the other.
	if _, _, err := w.producer.ProducerID(ctx); err != nil {
		return sink.Progress{}, err
	}
	return d.admit(ctx, w, kgo.ReadCommitted())
}

// smallBatchBytes is for the topics of progress and of Debezium's transactions.
const smallBatchBytes = 512 << 10

// prepareTopics creates what is missing, and learns the main topic's shape.
func (d *Destination) prepareTopics(ctx context.Context, w *writer) error {
	c, err := d.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	admin := kadm.NewClient(c)
	// Small segments, because only closed ones are compacted and every start reads the whole topic.
	compacted := map[string]*string{"cleanup.policy": new("compact"), "segment.bytes": new("1048576")}
	if _, err = ensureTopic(ctx, admin, w.progressTopic, 1, compacted); err != nil {
		return err
	}
	if d.cfg.Debezium {
		if _, err = ensureTopic(ctx, admin, d.cfg.Topic+transactionSuffix, 1, nil); err != nil {
			return err
		}
	}
	partitions, err := ensureTopic(ctx, admin, d.cfg.Topic, d.cfg.Partitions, nil)
	if err != nil {
		return err
	}
	w.setPartitions(partitions)
	described, err := admin.DescribeTopicConfigs(ctx, d.cfg.Topic)
	if err != nil {
		return err
	}
	for _, topic := range described {
		if topic.Err != nil {
			return topic.Err
		}
		for _, config := range topic.Configs {
			if config.Key == "max.message.bytes" {
				limit, err := strconv.Atoi(config.MaybeValue())
				w.maxBatchBytes = min(limit, maxBatchBytes)
				return err
			}
		}
	}
	return fmt.Errorf("the broker did not give max.message.bytes for topic %s", d.cfg.Topic)
}

// ensureTopic looks first, so that a user who made the topics needs no right to create any.
func ensureTopic(ctx context.Context, admin *kadm.Client, topic string, partitions int32, configs map[string]*string) (int, error) {
	topics, err := admin.ListTopics(ctx, topic)
	if err != nil {
		return 0, err
	}
	if found := topics[topic]; !errors.Is(found.Err, kerr.UnknownTopicOrPartition) {
		return len(found.Partitions), found.Err
	}
	created, err := admin.CreateTopic(ctx, partitions, -1, configs, topic)
	if err != nil {
		return 0, fmt.Errorf("create topic %s: %w", topic, err)
	}
	return int(created.NumPartitions), nil
}

// admit reads the last progress, and asks whether this copy may follow it.
func (d *Destination) admit(ctx context.Context, w *writer, isolation kgo.IsolationLevel) (stored sink.Progress, err error) {
	// Transaction markers are kept because the last offset is always one.
	c, err := d.connect(kgo.FetchIsolationLevel(isolation), kgo.KeepControlRecords(),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{w.progressTopic: {0: kgo.NewOffset().AtStart()}}))
	if err != nil {
		return stored, err
	}
	defer c.Close()
	ends, err := kadm.NewClient(c).ListEndOffsets(ctx, w.progressTopic)
	if err = errors.Join(err, ends.Error()); err != nil {
		return stored, err
	}
	end, ok := ends.Lookup(w.progressTopic, 0)
	if !ok {
		return stored, fmt.Errorf("topic %s is not ready", w.progressTopic)
	}
	var last []byte
	for next := int64(0); next < end.Offset; {
		fetches := c.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return stored, err
		}
		for record := range fetches.RecordsAll() {
			if next = record.Offset + 1; !record.Attrs.IsControl() {
				last = record.Value
			}
		}
	}
	if last != nil {
		if err := json.Unmarshal(last, &stored); err != nil {
			return stored, sink.Fatal(fmt.Errorf("read the sink's progress in topic %s: %w", w.progressTopic, err))
		}
	}
	return stored, w.session.Admit(stored)
}

// classify makes fatal the errors that need a person. Being fenced is not one:
// a transaction that timed out looks the same, and the stored progress tells them apart.
func classify(err error) error {
	for _, fatal := range []error{
		kerr.SaslAuthenticationFailed, kerr.TopicAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed,
		kerr.ClusterAuthorizationFailed, kerr.InvalidTopicException, kerr.InvalidTransactionTimeout, kerr.PolicyViolation,
	} {
		if errors.Is(err, fatal) {
			return sink.Fatal(err)
		}
	}
	return err
}
