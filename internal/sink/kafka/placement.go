package kafka

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// Each partition of a sink goes at its own pace. A partition of a topic that two of them wrote would not be in commit order, and
// a reader that goes by event time would drop the slower one's changes as late. So partition P of a topic has one writer, P mod N.

// ownPartitionsFeature is in the Requires of a sink that places keys so. A build that does not know it would move them.
const ownPartitionsFeature = "own_partitions"

// ownPartition returns the partition of a topic that gets one of a writer's keys. If N divides the count, it is the key's hash mod the count.
func ownPartition(key []byte, writer client.Partition, count int) int32 {
	index, of := uint64(writer.Index), uint64(writer.Of)
	owned := (uint64(count) - index + of - 1) / of
	return int32(index + of*(xxhash.Sum64(key)/of%owned))
}

// partitionOf places the record of a key of the store.
func (t *topic) partitionOf(key []byte, r *kgo.Record, writer client.Partition) int32 {
	if t.form.Divided {
		return ownPartition(key, writer, len(t.sums))
	}
	return int32(t.byKey.Partition(r, len(t.sums)))
}

// isWrittenBy reports whether a partition of the sink writes to one of the topic's.
func (t *topic) isWrittenBy(writer client.Partition, partition int) bool {
	return !t.form.Divided || uint32(partition)%writer.Of == writer.Index
}

// checkDivisible refuses a topic that has no partition for some partition of the sink.
func (w *writer) checkDivisible(t *topic) error {
	if writers := int(w.session.Partition.Of); t.form.Divided && len(t.sums) < writers {
		return sink.Fatal(fmt.Errorf("topic %s has %d partitions, and each of the sink's %d needs one of its own to keep the order of commits; "+
			"give it more, as with `kafka-topics.sh --bootstrap-server %s --alter --topic %[1]s --partitions %[3]d`, and start the sink again",
			t.name, len(t.sums), writers, w.cfg.Brokers[0]))
	}
	return nil
}
