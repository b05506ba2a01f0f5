package kafka

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// A format turns the feed into records.
type format interface {
	appendKey(dst, key []byte) []byte
	// appendChange changes nothing, because its result may yet be refused.
	appendChange(dst []byte, c client.Change) []byte
	// send produces a change's record, and any that go with it.
	send(r *kgo.Record, c client.Change, produce func(*kgo.Record))
	// endTransaction is told that the last change sent ended its transaction.
	endTransaction(produce func(*kgo.Record))
	checkpoint(c checkpoint) []byte
}

// checkpointHeaders let a reader pass over checkpoints without parsing them.
var checkpointHeaders = []kgo.RecordHeader{{Key: "rangefeed", Value: []byte("checkpoint")}}

// A checkpoint is the feed's, but its count and digest cover only what one
// sink wrote to one partition of the topic.
type checkpoint struct {
	Type      string           `json:"type"`
	TS        client.Timestamp `json:"ts"`
	Time      time.Time        `json:"time"`
	Count     uint64           `json:"count"`
	Digest    string           `json:"digest"`
	Partition string           `json:"partition"` // The sink's, as I/N.
}

func newCheckpoint(ts client.Timestamp, sum client.Sum, p client.Partition) checkpoint {
	return checkpoint{"checkpoint", ts, ts.Time(), sum.Count, sink.Hex(sum.Digest), fmt.Sprintf("%d/%d", p.Index, p.Of)}
}

// feedFormat is the lines of the HTTP feed, under the store's own keys.
type feedFormat struct{}

func (feedFormat) appendKey(dst, key []byte) []byte { return append(dst, key...) }

func (feedFormat) appendChange(dst []byte, c client.Change) []byte {
	return append(sink.AppendChange(append(dst, '{'), c), '}')
}

func (feedFormat) send(r *kgo.Record, _ client.Change, produce func(*kgo.Record)) { produce(r) }

func (feedFormat) endTransaction(func(*kgo.Record)) {}

func (feedFormat) checkpoint(c checkpoint) []byte {
	value, _ := json.Marshal(c)
	return value
}
