package kafka

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	// transactionSuffix makes the name of the topic for BEGIN and END events.
	transactionSuffix = ".transaction"
	// checkpointSuffix makes the name of the topic for another's checkpoints.
	// Debezium's readers fail on any record among the changes that is not one.
	checkpointSuffix = ".checkpoints"

	// commitHeader gives a delete's timestamp when a tombstone is all there is of it.
	commitHeader = "rangefeed.commit_ts"

	// oneKeyFieldFeature is in the Requires of a partition whose keys have no null field, which a connector would put into
	// its primary key. A partition that began without it stays so, since a key's bytes pick its place in the topic.
	oneKeyFieldFeature = "one_key_field"
)

// debeziumFormat is Debezium's envelope. Names of tables, columns and sinks need no escapes in JSON.
type debeziumFormat struct {
	session    sink.Session
	tables     []debeziumTable
	boundaries string // The topic.
	wrap       func(schema) wrapper
	// idSuffix tells apart the pieces of one transaction that several sinks write.
	idSuffix string
	// oneKeyField says that a key's schema has only the field that is set. See oneKeyFieldFeature.
	oneKeyField bool

	boundaryKey, boundaryValue, checkpointKey, checkpointValue wrapper

	open   client.Timestamp // The transaction that has had its BEGIN, if events > 0.
	events int64
	before []tables.Value // Only memory to reuse.
	arena  arena
}

type debeziumTable struct {
	*tables.Table
	textKey, bytesKey, eitherKey, envelope wrapper
	events                                 int64 // In the open transaction.
	former                                 []tables.Column
}

func newDebeziumFormat(set *tables.Set, base string, schemas bool, s sink.Session) *debeziumFormat {
	wrap := func(s schema) wrapper {
		if schemas {
			return s.wrapper()
		}
		return wrapper{}
	}
	f := &debeziumFormat{
		session: s, boundaries: base + transactionSuffix, wrap: wrap,
		boundaryKey: wrap(boundaryKeySchema), boundaryValue: wrap(boundarySchema), checkpointKey: wrap(checkpointKeySchema), checkpointValue: wrap(checkpointSchema),
	}
	for _, t := range set.Tables {
		f.tables = append(f.tables, debeziumTable{
			Table:   t,
			textKey: wrap(keySchema(t, textKeyField)), bytesKey: wrap(keySchema(t, bytesKeyField)), eitherKey: wrap(keySchema(t, textKeyField, bytesKeyField)),
		})
	}
	if s.Partition.Of > 1 {
		f.idSuffix = fmt.Sprintf(":%d", s.Partition.Index)
	}
	return f
}

func (f *debeziumFormat) describe(t *topic) {
	table := &f.tables[t.table.Position]
	table.envelope, table.former = f.wrap(envelopeSchema(t.table, t.former)), t.former
}

func (f *debeziumFormat) appendKey(dst []byte, t *topic, key []byte) []byte {
	table := &f.tables[t.table.Position]
	schema := table.textKey
	if !f.oneKeyField {
		schema = table.eitherKey
	} else if table.Key == tables.Bytes || !utf8.Valid(key) {
		schema = table.bytesKey
	}
	dst = appendBytes(append(append(dst, schema.before...), '{'), "key", key, table.Key)
	return append(append(dst, '}'), schema.after...)
}

// A recordKey is that of a row, of a transaction or of a checkpoint.
type recordKey struct {
	Text      string `json:"key"`
	Bytes     []byte `json:"key_base64"`
	ID        string // Of a transaction.
	Partition string // Of a checkpoint.
}

func parseKey(r *kgo.Record) recordKey {
	var key struct {
		recordKey
		Payload *recordKey
	}
	if json.Unmarshal(r.Key, &key) == nil && key.Payload != nil {
		return *key.Payload
	}
	return key.recordKey
}

// stored returns a row's key as the store has it.
func (k recordKey) stored() []byte { return append(k.Bytes, k.Text...) }

func (f *debeziumFormat) owns(r *kgo.Record) bool {
	key := parseKey(r)
	if stored := key.stored(); len(stored) > 0 {
		return f.session.Partition.Contains(stored)
	}
	return key.ID != "" && strings.HasSuffix(key.ID, f.idSuffix) || key.Partition == partitionText(f.session.Partition)
}

// appendBytes appends NAME if that can be text, and NAME_base64 otherwise.
func appendBytes(dst []byte, name string, b []byte, format tables.Format) []byte {
	if format != tables.Bytes {
		return ndjson.AppendField(dst, name, b)
	}
	dst = append(append(append(dst, '"'), name...), `_base64":"`...)
	return append(base64.StdEncoding.AppendEncode(dst, b), '"')
}

// deletesNothing reports a delete of an absent key. It gets a tombstone but no
// envelope, since Flink would take a row that was never there off its sums and counts.
// A dead letter has no previous value, so its key may well be in the topic. So may any key after a loss of ranges.
func deletesNothing(c entry) bool { return c.Delete && c.Before == nil && !c.replayed && !c.outlived }

func (c entry) inTransaction() bool { return !c.Row && !c.replayed }

// An image is a row before or after a change.
type image struct {
	exists bool
	row    []tables.Value
	value  []byte
	brief  bool // Whether the value is left out.
}

// images returns what an envelope says of a change. The rows are valid until the next call.
func (f *debeziumFormat) images(table *debeziumTable, c entry) (op string, before, after image) {
	switch op = "c"; {
	case c.resent: // As an update, since readers would add a second "r" to their sums again.
		op, before = "u", image{true, c.sentRow, c.Value, c.brief}
	case c.Row && c.Before == nil: // A reload's row has what the topic had.
		op = "r"
	case c.Before != nil:
		f.before, _ = table.Row(f.before, c.Key, c.Before, c.keyOnly) // A misfit must not stop the change that corrects it.
		op, before = "u", image{true, f.before, c.Before, c.brief}
	case c.Delete: // Readers look for its key here.
		before = image{exists: true, row: c.row, brief: true}
	}
	if c.Delete {
		return "d", before, image{}
	}
	return op, before, image{exists: true, row: c.row, value: c.Value}
}

func (f *debeziumFormat) appendChange(dst []byte, t *topic, c entry) []byte {
	if deletesNothing(c) {
		return dst
	}
	table := &f.tables[t.table.Position]
	op, before, after := f.images(table, c)
	dst = table.appendImage(append(append(dst, table.envelope.before...), `{"before":`...), c.Key, before)
	dst = table.appendImage(append(dst, `,"after":`...), c.Key, after)
	dst = append(append(dst, `,"source":{"version":"1","connector":"rangefeed","name":"`...), f.session.Name...)
	dst = append(append(dst, `","db":"rangefeed","table":"`...), table.Name...)
	dst = strconv.AppendBool(append(dst, `","snapshot":"`...), c.Row)
	dst = strconv.AppendUint(append(dst, `","commit_ts":"`...), uint64(c.TS), 10)
	dst = strconv.AppendInt(append(dst, `","ts_ms":`...), c.TS.Time().UnixMilli(), 10)
	dst = append(append(dst, `},"op":"`...), op...)
	dst = strconv.AppendInt(append(dst, `","ts_ms":`...), time.Now().UnixMilli(), 10)
	dst = f.appendPlace(append(dst, `,"transaction":`...), table, c)
	return append(append(dst, '}'), table.envelope.after...)
}

func (t *debeziumTable) appendImage(dst, key []byte, im image) []byte {
	if !im.exists {
		return append(dst, "null"...)
	}
	dst = appendBytes(append(dst, '{'), "key", key, t.Key)
	for i := range t.Columns {
		dst = append(append(append(dst, `,"`...), t.Columns[i].Name...), `":`...)
		dst = appendColumn(dst, t.Columns[i].Type, im.row[i])
	}
	for i := range t.former { // A reader that has no schema sets only the fields that it finds.
		dst = append(append(append(dst, `,"`...), t.former[i].Name...), `":null`...)
	}
	if !im.brief {
		dst = appendBytes(append(dst, ','), "value", im.value, t.Value)
	}
	return append(dst, '}')
}

// place says which event of its transaction a change will be, in all and in its table.
func (f *debeziumFormat) place(table *debeziumTable, c entry) (inAll, inTable int64) {
	if c.TS != f.open {
		return 1, 1
	}
	return f.events + 1, table.events + 1
}

func (f *debeziumFormat) appendPlace(dst []byte, table *debeziumTable, c entry) []byte {
	if !c.inTransaction() {
		return append(dst, "null"...)
	}
	inAll, inTable := f.place(table, c)
	dst = f.appendID(append(dst, '{'), c.TS)
	dst = strconv.AppendInt(append(dst, `,"total_order":`...), inAll, 10)
	return append(strconv.AppendInt(append(dst, `,"data_collection_order":`...), inTable, 10), '}')
}

func (f *debeziumFormat) appendID(dst []byte, ts client.Timestamp) []byte {
	dst = strconv.AppendUint(append(dst, `"id":"`...), uint64(ts), 10)
	return append(append(dst, f.idSuffix...), '"')
}

func (f *debeziumFormat) send(t *topic, r *kgo.Record, c entry, produce func(*kgo.Record)) {
	if deletesNothing(c) {
		r.Key, r.Value, r.Headers = tombstoneKey(r.Key), nil, []kgo.RecordHeader{{Key: commitHeader, Value: []byte(c.TS.String())}}
		produce(r)
		return
	}
	f.count(t, c, produce)
	key, partition := r.Key, r.Partition // The producer owns r from here on.
	produce(r)
	if c.Delete {
		produce(&kgo.Record{Topic: t.name, Partition: partition, Key: tombstoneKey(key)})
	}
}

// count adds a change to its transaction, which it begins if need be.
func (f *debeziumFormat) count(t *topic, c entry, produce func(*kgo.Record)) {
	if c.inTransaction() {
		if c.TS != f.open {
			f.endTransaction(produce)
			f.open = c.TS
			produce(f.boundary("BEGIN", []byte(`"event_count":null,"data_collections":null`)))
		}
		f.events++
		f.tables[t.table.Position].events++
	}
}

// tombstoneKey is the same JSON in other bytes. Under the envelope's own key, compaction would keep
// the tombstone and remove the delete's envelope, which is all that Flink and Kafka Connect act on.
func tombstoneKey(key []byte) []byte { return append(slices.Clip(key), ' ') }

func (f *debeziumFormat) endTransaction(produce func(*kgo.Record)) {
	if f.events == 0 {
		return
	}
	counts := strconv.AppendInt(append(make([]byte, 0, 256), `"event_count":`...), f.events, 10)
	counts = append(counts, `,"data_collections":[`...)
	for i := range f.tables {
		if t := &f.tables[i]; t.events > 0 {
			counts = append(append(append(counts, `{"data_collection":"rangefeed.`...), t.Name...), `","event_count":`...)
			counts, t.events = append(strconv.AppendInt(counts, t.events, 10), "},"...), 0
		}
	}
	counts[len(counts)-1], f.events = ']', 0
	produce(f.boundary("END", counts))
}

// boundary does without fmt, since small transactions have more boundaries than changes.
func (f *debeziumFormat) boundary(status string, counts []byte) *kgo.Record {
	b := f.appendID(append(append(f.arena.room(), f.boundaryKey.before...), '{'), f.open)
	b = append(append(b, '}'), f.boundaryKey.after...)
	keyBytes := len(b)
	b = append(append(append(b, f.boundaryValue.before...), `{"status":"`...), status...)
	b = strconv.AppendInt(append(f.appendID(append(b, `",`...), f.open), `,"ts_ms":`...), f.open.Time().UnixMilli(), 10)
	b = append(append(append(append(b, ','), counts...), '}'), f.boundaryValue.after...)
	return f.arena.keep(f.boundaries, b, keyBytes)
}

// checkpoint needs the topic's offsets, so all that was sent must have been acknowledged.
func (f *debeziumFormat) checkpoint(t *topic, ts client.Timestamp, produce func(*kgo.Record)) {
	var total client.Sum
	marks := make([]partitionMark, len(t.sums))
	for i, sum := range t.sums {
		total, marks[i] = total.Plus(sum), partitionMark{i, t.ends[i].Load(), sum.Count, sink.Hex(sum.Digest)}
	}
	c := newCheckpoint(t, ts, total, f.session.Partition)
	c.Partitions = marks
	value, _ := json.Marshal(c)
	produce(&kgo.Record{
		Topic: t.name + checkpointSuffix, Headers: checkpointHeaders,
		Key: f.checkpointKey.wrap(nil, fmt.Appendf(nil, `{"partition":%q}`, c.Partition)), Value: f.checkpointValue.wrap(nil, value),
	})
}
