package kafka

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// An entry is a change with what a format needs to know of it.
type entry struct {
	client.Change
	row []tables.Value // Its typed columns.
	// replayed says that it was a dead letter. Its checkpoint and the end of its
	// transaction have gone out without it, and no later ones may count it.
	replayed bool
	// outlived says that the topic may have a row of which the store knows nothing. See sink.Progress.Outlived.
	outlived bool
	// resent marks a row that the topic has had before, when its columns were sentRow.
	resent  bool
	sentRow []tables.Value
	// brief leaves out a previous value that is too large to send, and keyOnly the columns from it too.
	brief, keyOnly bool
}

// A format turns the feed into records.
type format interface {
	// describe makes a topic's schema, once its form and its former columns are known.
	describe(t *topic)
	appendKey(dst []byte, t *topic, key []byte) []byte
	// owns reports whether a record of any of the sink's topics, but for its progress, is from this partition of the sink.
	owns(r *kgo.Record) bool
	// appendChange changes nothing, because its result may yet be refused.
	appendChange(dst []byte, t *topic, c entry) []byte
	// send produces a change's record, and any that go with it.
	send(t *topic, r *kgo.Record, c entry, produce func(*kgo.Record))
	// endTransaction is told that the last change sent ended its transaction.
	endTransaction(produce func(*kgo.Record))
	// checkpoint covers all that the topic has been sent since the last one.
	checkpoint(t *topic, ts client.Timestamp, produce func(*kgo.Record))
}

// replayedHeaders mark a record that comes after a checkpoint above it.
var replayedHeaders = []kgo.RecordHeader{{Key: "rangefeed", Value: []byte("replayed")}}

// checkpointHeaders let a reader pass over checkpoints without parsing them.
var checkpointHeaders = []kgo.RecordHeader{{Key: "rangefeed", Value: []byte("checkpoint")}}

// A checkpoint is the feed's, but its count and digest cover only what one
// sink wrote to one topic, or to one partition of it.
type checkpoint struct {
	Type      string           `json:"type"`
	TS        client.Timestamp `json:"ts"`
	Time      time.Time        `json:"time"`
	Count     uint64           `json:"count"`
	Digest    string           `json:"digest"`
	Partition string           `json:"partition"` // The sink's, as I/N.
	lacks

	// Partitions is for a checkpoint that is not in the partitions that it covers.
	Partitions []partitionMark `json:"topic_partitions,omitempty"`
}

// lacks tells a topic's readers that it is not complete up to a checkpoint after all.
type lacks struct {
	// Refused counts the changes since the last checkpoint that were set aside.
	Refused int `json:"refused,omitempty"`
	// DeadLetters counts the keys whose latest version is missing.
	DeadLetters int `json:"dead_letters,omitempty"`
}

// A partitionMark says that a partition has all of a checkpoint's changes below Offset.
type partitionMark struct {
	Partition int    `json:"partition"`
	Offset    int64  `json:"offset"`
	Count     uint64 `json:"count"`
	Digest    string `json:"digest"`
}

func partitionText(p client.Partition) string { return fmt.Sprintf("%d/%d", p.Index, p.Of) }

func newCheckpoint(t *topic, ts client.Timestamp, sum client.Sum, p client.Partition) checkpoint {
	return checkpoint{
		Type: "checkpoint", TS: ts, Time: ts.Time(), Count: sum.Count, Digest: sink.Hex(sum.Digest), Partition: partitionText(p), lacks: t.lacks,
	}
}

// The first member of a change's line, and of a row's.
const changeType, rowType = `"type":"change",`, `"type":"row",`

// feedFormat is the lines of the HTTP feed, under the store's own keys.
type feedFormat struct{ partition client.Partition }

func (feedFormat) describe(*topic) {}

func (feedFormat) appendKey(dst []byte, _ *topic, key []byte) []byte { return append(dst, key...) }

func (f feedFormat) owns(r *kgo.Record) bool {
	if len(r.Key) > 0 && !bytes.Equal(r.Key, f.checkpointKey()) { // Any other producer's key is in some partition too.
		return f.partition.Contains(r.Key) && (bytes.HasPrefix(r.Value, []byte("{"+changeType)) || bytes.HasPrefix(r.Value, []byte("{"+rowType)))
	}
	var c checkpoint
	return json.Unmarshal(r.Value, &c) == nil && c.Partition == partitionText(f.partition)
}

func (feedFormat) appendChange(dst []byte, t *topic, c entry) []byte {
	dst = appendMembers(append(dst, '{'), c.Change)
	before := `,"columns":{"`
	for i, column := range t.table.Columns {
		dst = append(append(append(dst, before...), column.Name...), `":`...)
		dst, before = column.Type.AppendJSON(dst, c.row[i]), `,"`
	}
	if len(c.row) > 0 {
		dst = append(dst, '}')
	}
	return append(dst, '}')
}

func (feedFormat) send(_ *topic, r *kgo.Record, _ entry, produce func(*kgo.Record)) {
	produce(r)
}

func (feedFormat) endTransaction(func(*kgo.Record)) {}

// checkpointKeyPrefix begins the keys of checkpoints if the sink has several partitions.
const checkpointKeyPrefix = "rangefeed:checkpoint:"

// checkpointKey is another for each partition of the sink, so that compaction keeps the last checkpoint of each.
func (f feedFormat) checkpointKey() []byte {
	if f.partition.Of <= 1 {
		return []byte{} // No change has an empty key, and a compacted topic refuses a null one.
	}
	return []byte(checkpointKeyPrefix + partitionText(f.partition))
}

func (f feedFormat) checkpoint(t *topic, ts client.Timestamp, produce func(*kgo.Record)) {
	for i, sum := range t.sums {
		if !t.isWrittenBy(f.partition, i) {
			continue
		}
		value, _ := json.Marshal(newCheckpoint(t, ts, sum, f.partition))
		produce(&kgo.Record{Topic: t.name, Partition: int32(i), Key: f.checkpointKey(), Headers: checkpointHeaders, Value: value})
	}
}

// appendMembers appends the members, without braces, that the HTTP feed gives a change or a row.
func appendMembers(dst []byte, c client.Change) []byte {
	if c.Row {
		dst = ndjson.AppendField(append(dst, rowType...), "key", c.Key)
		return ndjson.AppendField(append(dst, ','), "value", c.Value)
	}
	dst = strconv.AppendUint(append(dst, changeType+`"ts":"`...), uint64(c.TS), 10)
	if c.Delete {
		return ndjson.AppendField(append(dst, `","op":"delete",`...), "key", c.Key)
	}
	dst = ndjson.AppendField(append(dst, `","op":"put",`...), "key", c.Key)
	return ndjson.AppendField(append(dst, ','), "value", c.Value)
}
