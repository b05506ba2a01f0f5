//go:build integration

package integration

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
)

func TestKafkaNoticesALossThoughWhatMadeUpForItWasCompacted(t *testing.T) {
	t.Parallel()
	k := startKafka(t, true)
	written := k.loseUnderOneEpoch(t, map[string]client.Change{"lost": put(1, "a", "1"), "tombstone": del(1, "a")}, "lost")
	for name, partition := range written {
		k.compactFirstRecord(t, name, partition)
		if _, refused := openUnlessLost(t, k.destination(t, name)); refused != (name == "lost") {
			t.Errorf("the topic %s is refused: %t", name, refused)
		}
	}
}

func (k kafkaSystem) plainProducer(t *testing.T) *kgo.Client {
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.DisableIdempotentWrite())
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

// loseUnderOneEpoch commits one change to each topic, and returns its partition. Some topics then lose it, and another writer adds to all.
func (k kafkaSystem) loseUnderOneEpoch(t *testing.T, changes map[string]client.Change, lost ...string) map[string]int32 {
	for name := range changes {
		takeOver(t, k.destination(t, name), "first")
	}
	k.Crash()
	restore := k.SaveMetadata()
	k.Start()
	written := map[string]int32{}
	for name, change := range changes {
		must(t, takeOver(t, k.destination(t, name), "second").apply(1, change))
		k.consume(t, name, func(r *kgo.Record) { written[name] = r.Partition })
	}
	k.Crash()
	restore()
	for _, name := range lost {
		k.LoseRecords(name, int(written[name]))
	}
	k.Start()
	c := k.plainProducer(t)
	for name, partition := range written {
		for range 5 {
			must(t, c.ProduceSync(t.Context(), filler(name, partition)).FirstErr())
		}
	}
	return written
}

func filler(topic string, partition int32) *kgo.Record {
	return &kgo.Record{Topic: topic, Partition: partition, Key: []byte("other"), Value: []byte("writer")}
}

// compactFirstRecord returns once a partition has no record at offset 0, which must be a filler or a tombstone.
func (k kafkaSystem) compactFirstRecord(t *testing.T, topic string, partition int32) {
	var configs []kadm.AlterConfig
	for name, value := range map[string]string{"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0", "delete.retention.ms": "0"} {
		configs = append(configs, kadm.AlterConfig{Name: name, Value: &value})
	}
	_, err := k.admin(t).AlterTopicConfigs(t.Context(), configs, topic)
	must(t, err)
	producer := k.plainProducer(t)
	eventually(t, "the cleaner has run", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {partition: kgo.NewOffset().AtStart()}}))
		must(t, err)
		defer c.Close()
		if err := producer.ProduceSync(ctx, filler(topic, partition)).FirstErr(); err != nil {
			return err
		}
		fetches := c.PollFetches(ctx)
		if records := fetches.Records(); len(records) == 0 || slices.ContainsFunc(records, func(r *kgo.Record) bool { return r.Offset == 0 }) {
			return errors.Join(errors.New("the first record may still be there"), fetches.Err())
		}
		return nil
	})
}
