package kafka

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// avroFormat is Debezium's envelope in Avro, as avroSchema describes it, with the framing of Confluent's serializers. Its side topics have JSON.
type avroFormat struct {
	*debeziumFormat
	schemas []usedSchema        // Each table's.
	sent    map[*topic]bool     // Whether a topic has been given a record of that schema.
	checked map[usedSchema]bool // Those that have passed checkSchemas on this connection.

	unconfirmed []bool      // Whether each table has had a record since seen.
	seen        []time.Time // When stillHasSchemas last looked for each table's schema.
	witnessed   int         // How many schemas were registered when witnesses last gave them all.
	witnessedAt time.Time
	held        []*kgo.Record // Those that wait for their schema's id.
	heldBytes   int
}

// appendKey gives the store's own key. One in Avro would contain its schema's id, and so move to another partition if the registry were replaced.
func (*avroFormat) appendKey(dst []byte, _ *topic, key []byte) []byte { return append(dst, key...) }

func (f *avroFormat) owns(r *kgo.Record) bool {
	if !slices.ContainsFunc(f.tables, func(t debeziumTable) bool { return t.Topic == r.Topic }) {
		return f.debeziumFormat.owns(r)
	}
	return len(r.Value) > 0 && r.Value[0] == avroMagic && f.session.Partition.Contains(r.Key)
}

// send adds no tombstone to a delete. Compaction would keep that in place of the envelope.
func (f *avroFormat) send(t *topic, r *kgo.Record, c entry, produce func(*kgo.Record)) {
	f.sent[t], f.unconfirmed[t.table.Position] = true, true
	f.count(t, c, produce)
	if f.schemas[t.table.Position].registered() {
		produce(r)
	} else {
		f.held, f.heldBytes = append(f.held, r), f.heldBytes+len(r.Key)+len(r.Value)
	}
}

const (
	avroMagic = 0
	// These begin the two branches of a union of null and another type.
	avroNull, avroSet = 0, 2
)

func appendAvroBytes[T string | []byte](dst []byte, b T) []byte {
	return append(binary.AppendVarint(dst, int64(len(b))), b...)
}

func (f *avroFormat) appendChange(dst []byte, t *topic, c entry) []byte {
	table := &f.tables[t.table.Position]
	op, before, after := f.images(table, c)
	dst = binary.BigEndian.AppendUint32(append(dst, avroMagic), uint32(f.schemas[table.Position].ID))
	dst = appendAvroImage(appendAvroImage(dst, t, c.Key, before), t, c.Key, after)
	for _, text := range []string{"1", "rangefeed", f.session.Name, "rangefeed", table.Name, strconv.FormatBool(c.Row)} {
		dst = appendAvroBytes(dst, text)
	}
	ts := strconv.AppendUint(make([]byte, 0, 32), uint64(c.TS), 10)
	dst = binary.AppendVarint(appendAvroBytes(dst, ts), c.TS.Time().UnixMilli())
	dst = binary.AppendVarint(appendAvroBytes(dst, op), time.Now().UnixMilli())
	if !c.inTransaction() {
		return append(dst, avroNull)
	}
	inAll, inTable := f.place(table, c)
	dst = appendAvroBytes(append(dst, avroSet), append(ts, f.idSuffix...))
	return binary.AppendVarint(binary.AppendVarint(dst, inAll), inTable)
}

func appendAvroImage(dst []byte, t *topic, key []byte, im image) []byte {
	if !im.exists {
		return append(dst, avroNull)
	}
	dst = appendTextOrBytes(append(dst, avroSet), key, t.table.Key)
	for i := range t.table.Columns {
		c := &t.table.Columns[i]
		v, _ := t.toMillis(c, im.row[i])
		dst = appendAvroColumn(dst, c.Type.Kind, v)
	}
	for range t.former {
		dst = append(dst, avroNull)
	}
	if im.brief {
		return append(dst, avroNull, avroNull)
	}
	return appendTextOrBytes(dst, im.value, t.table.Value)
}

// appendTextOrBytes appends the fields NAME and NAME_bytes, of which one is null.
func appendTextOrBytes(dst, b []byte, format tables.Format) []byte {
	if format == tables.Bytes || !utf8.Valid(b) {
		return appendAvroBytes(append(dst, avroNull, avroSet), b)
	}
	return append(appendAvroBytes(append(dst, avroSet), b), avroNull)
}

func appendAvroColumn(dst []byte, kind tables.Kind, v tables.Value) []byte {
	if v.Null {
		return append(dst, avroNull)
	}
	switch dst = append(dst, avroSet); kind {
	case tables.TextKind, tables.JSONKind:
		return appendAvroBytes(dst, v.Bytes)
	case tables.DoubleKind:
		return binary.LittleEndian.AppendUint64(dst, math.Float64bits(v.Float))
	case tables.BooleanKind:
		return append(dst, byte(v.Int))
	case tables.DecimalKind:
		whole := v.Decimal.BigEndian()
		b := whole[:]
		for len(b) > 1 && int8(b[0]) == int8(b[1])>>7 { // This byte only repeats the sign.
			b = b[1:]
		}
		return appendAvroBytes(dst, b)
	default:
		return binary.AppendVarint(dst, v.Int)
	}
}
