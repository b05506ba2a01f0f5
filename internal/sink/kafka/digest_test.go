package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// The table's only row was refused, and is among the letters that were too many to list.
func TestTheSumOfHashesIsRightAfterARestartWithUnlistedLetters(t *testing.T) {
	if knownbug.Expected(t, "The guide's Flink job can be left without totals after too many dead letters") {
		return
	}
	table := tables.Default("t").Tables[0]
	w := &writer{topics: []*topic{{table: table}}}
	w.resumeDigests(progressRecord{
		Progress:  sink.Progress{Checkpoint: 5, Letters: []sink.Letter{{Table: table.Name, TS: 4, ReplacedBy: 9}}},
		RowHashes: map[string]int64{table.Name: 0},
	})
	rows, correction := &w.topics[0].rows, client.Change{TS: 7, Key: []byte("k"), Before: []byte("bad"), Value: []byte("good")}
	rows.replace(correction, &kgo.Record{})
	if want := rows.hash(correction.Key, correction.Value); rows.sum != want {
		t.Errorf("the sum is %d, and the topic's rows have %d", rows.sum, want)
	}
}
