package kafka

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// Flink cannot tell how far it has read. So each envelope's row comes with a hash, and the progress
// with the sum of those of the table's rows. A reader whose rows have that sum has exactly that commit's.

// rowHashHeader holds the hash as a signed decimal number. Sums wrap around, as those of Flink's BIGINT do.
const rowHashHeader = "rangefeed.row_hash"

// A rowsDigest sums the hashes of a table's rows in the store, whether or not they were refused.
// So the topic's rows have that sum once no letter is outstanding, and the sink need not know which keys had one.
type rowsDigest struct {
	known bool // False until a snapshot begins, and while another is still to come.
	sum   int64
	salt  uint64 // Of the columns' names, so that a row which lacks a new column does not count.
}

// resumeDigests takes them up from the stored progress.
func (w *writer) resumeDigests(stored progressRecord) {
	for _, t := range w.topics {
		var names []string
		for _, column := range t.table.Columns {
			names = append(names, column.Name)
		}
		slices.Sort(names)
		t.rows = rowsDigest{salt: xxhash.Sum64String(strings.Join(names, " "))}
		t.rows.sum, t.rows.known = stored.RowHashes[t.table.Name]
	}
	w.followLoads(stored.Progress)
}

// followLoads starts a table's digest afresh with its last load.
func (w *writer) followLoads(p sink.Progress) {
	for i, load := range p.Loads {
		for _, t := range w.topics {
			if slices.Contains(load.Tables, t.table.Name) && (i > 0 || !p.LoadBegun()) {
				t.rows.sum, t.rows.known = 0, i == 0 && w.cfg.Debezium
			}
		}
	}
}

func (d *rowsDigest) hash(key, value []byte) int64 {
	return int64(client.Change{TS: client.Timestamp(d.salt), Key: key, Value: value}.Sum().Digest)
}

// CountRow implements sink.Appender. Write calls it too. A key that fits no table can never be a row of this one.
func (w *writer) CountRow(c client.Change) {
	t := w.topicOf(c.Key)
	if !t.rows.known || !t.table.Owns(c.Key) {
		return
	}
	if c.Before != nil {
		t.rows.sum -= t.rows.hash(c.Key, c.Before)
	}
	if !c.Delete {
		t.rows.sum += t.rows.hash(c.Key, c.Value)
	}
}

// label gives a change's record its hash.
func (d *rowsDigest) label(c client.Change, record *kgo.Record) {
	if d.known && !c.Delete {
		record.Headers = append(slices.Clip(record.Headers), kgo.RecordHeader{Key: rowHashHeader, Value: strconv.AppendInt(nil, d.hash(c.Key, c.Value), 10)})
	}
}
