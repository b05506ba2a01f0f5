package kafka

import (
	"fmt"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// transactionSuffix makes the name of the topic for BEGIN and END events.
const transactionSuffix = ".transaction"

// debeziumFormat is Debezium's envelope, without schemas, for a table with the
// columns key and value. Names of topics and sinks need no escapes in JSON.
type debeziumFormat struct {
	topic, boundaries, name string
	// idSuffix tells apart the pieces of one transaction that several sinks write.
	idSuffix string

	open   client.Timestamp // The transaction that has had its BEGIN, if events > 0.
	events int64
}

func newDebeziumFormat(topic string, s sink.Session) *debeziumFormat {
	f := &debeziumFormat{topic: topic, boundaries: topic + transactionSuffix, name: s.Name}
	if s.Partition.Of > 1 {
		f.idSuffix = fmt.Sprintf(":%d", s.Partition.Index)
	}
	return f
}

func (*debeziumFormat) appendKey(dst, key []byte) []byte {
	return append(ndjson.AppendField(append(dst, '{'), "key", key), '}')
}

func (f *debeziumFormat) appendChange(dst []byte, c client.Change) []byte {
	op := "c"
	dst = append(dst, `{"before":`...)
	switch {
	case c.Row:
		op, dst = "r", append(dst, "null"...)
	case c.Before != nil:
		op, dst = "u", appendRow(dst, c.Key, c.Before)
	case c.Delete: // Of an absent key. Readers look for the key here.
		dst = append(ndjson.AppendField(append(dst, '{'), "key", c.Key), `,"value":null}`...)
	default:
		dst = append(dst, "null"...)
	}
	if dst = append(dst, `,"after":`...); c.Delete {
		op, dst = "d", append(dst, "null"...)
	} else {
		dst = appendRow(dst, c.Key, c.Value)
	}
	dst = f.appendSourceAndOp(append(dst, ','), c.TS, c.Row, op)
	if c.Row {
		return append(dst, `,"transaction":null}`...)
	}
	order := int64(1)
	if c.TS == f.open {
		order += f.events
	}
	dst = f.appendID(append(dst, `,"transaction":{`...), c.TS)
	dst = strconv.AppendInt(append(dst, `,"total_order":`...), order, 10)
	return append(strconv.AppendInt(append(dst, `,"data_collection_order":`...), order, 10), "}}"...)
}

func appendRow(dst, key, value []byte) []byte {
	dst = ndjson.AppendField(append(dst, '{'), "key", key)
	return append(ndjson.AppendField(append(dst, ','), "value", value), '}')
}

func (f *debeziumFormat) appendSourceAndOp(dst []byte, ts client.Timestamp, snapshot bool, op string) []byte {
	dst = append(append(dst, `"source":{"version":"1","connector":"rangefeed","name":"`...), f.name...)
	dst = append(append(dst, `","db":"rangefeed","table":"`...), f.topic...)
	dst = strconv.AppendBool(append(dst, `","snapshot":"`...), snapshot)
	dst = strconv.AppendUint(append(dst, `","commit_ts":"`...), uint64(ts), 10)
	dst = strconv.AppendInt(append(dst, `","ts_ms":`...), ts.Time().UnixMilli(), 10)
	dst = append(append(dst, `},"op":"`...), op...)
	return strconv.AppendInt(append(dst, `","ts_ms":`...), time.Now().UnixMilli(), 10)
}

func (f *debeziumFormat) appendID(dst []byte, ts client.Timestamp) []byte {
	dst = strconv.AppendUint(append(dst, `"id":"`...), uint64(ts), 10)
	return append(append(dst, f.idSuffix...), '"')
}

func (f *debeziumFormat) send(r *kgo.Record, c client.Change, produce func(*kgo.Record)) {
	if !c.Row {
		if c.TS != f.open {
			f.endTransaction(produce)
			f.open = c.TS
			produce(f.boundary("BEGIN", `"event_count":null,"data_collections":null`))
		}
		f.events++
	}
	key, partition := r.Key, r.Partition // The producer owns r from here on.
	produce(r)
	if c.Delete { // A tombstone lets compaction drop the key.
		produce(&kgo.Record{Topic: f.topic, Partition: partition, Key: key})
	}
}

func (f *debeziumFormat) endTransaction(produce func(*kgo.Record)) {
	if f.events > 0 {
		count := `"event_count":` + strconv.FormatInt(f.events, 10)
		produce(f.boundary("END", count+`,"data_collections":[{"data_collection":"rangefeed.`+f.topic+`",`+count+`}]`))
	}
	f.events = 0
}

func (f *debeziumFormat) boundary(status, counts string) *kgo.Record {
	b := append(f.appendID(append(make([]byte, 0, 192+len(counts)), '{'), f.open), '}')
	keyBytes := len(b)
	b = f.appendID(append(append(append(b, `{"status":"`...), status...), `",`...), f.open)
	b = strconv.AppendInt(append(b, `,"ts_ms":`...), f.open.Time().UnixMilli(), 10)
	b = append(append(append(b, ','), counts...), '}')
	return &kgo.Record{Topic: f.boundaries, Key: b[:keyBytes], Value: b[keyBytes:]}
}

// checkpoint uses op "m", which Debezium gives to messages that change no row.
func (f *debeziumFormat) checkpoint(c checkpoint) []byte {
	dst := f.appendSourceAndOp([]byte(`{"before":null,"after":null,`), c.TS, false, "m")
	return fmt.Appendf(dst, `,"transaction":null,"checkpoint":%s}`, feedFormat{}.checkpoint(c))
}
