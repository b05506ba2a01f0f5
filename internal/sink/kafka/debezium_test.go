package kafka

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestRecordsOfATransactionOverTwoTables(t *testing.T) {
	set, err := tables.Parse([]byte(`tables: {t: {prefix: t/, value: any}, u: {prefix: u/, key: bytes, columns: {n: "decimal(4,2)"}}}`))
	if err != nil {
		t.Fatal(err)
	}
	session := sink.Session{Name: "n", Partition: client.Partition{Index: 1, Of: 2}}
	for f, want := range map[format]string{
		newDebeziumFormat(set, "n", false, session): `
t {"key":"t/dead"} {"before":{"key":"t/dead"},"after":null,"op":"d","transaction":null} rangefeed=replayed
t {"key":"t/dead"}  tombstone
t {"key":"t/a"} {"before":null,"after":{"key":"t/a","value":"1"},"op":"r","transaction":null}
n.transaction {"id":"7:1"} {"status":"BEGIN","id":"7:1","event_count":null,"data_collections":null}
t {"key":"t/a"} {"before":{"key":"t/a","value":""},"after":{"key":"t/a","value_base64":"/w=="},"op":"u","transaction":{"id":"7:1","total_order":1,"data_collection_order":1}}
t {"key":"t/b"} {"before":null,"after":{"key":"t/b","value":""},"op":"c","transaction":{"id":"7:1","total_order":2,"data_collection_order":2}}
t {"key":"t/c"}  tombstone rangefeed.commit_ts=7
t {"key":"t/d"} {"before":{"key":"t/d","value":"2"},"after":null,"op":"d","transaction":{"id":"7:1","total_order":3,"data_collection_order":3}}
t {"key":"t/d"}  tombstone
u {"key_base64":"dS8="} {"before":{"key_base64":"dS8=","n":null,"value":"misfit"},"after":{"key_base64":"dS8=","n":1.50,"value":"{\"n\":1.5}"},"op":"u","transaction":{"id":"7:1","total_order":4,"data_collection_order":1}}
n.transaction {"id":"7:1"} {"status":"END","id":"7:1","event_count":4,"data_collections":[{"data_collection":"rangefeed.t","event_count":3},{"data_collection":"rangefeed.u","event_count":1}]}`,
		feedFormat{}: `
t t/dead {"type":"change","ts":"3","op":"delete","key":"t/dead"} rangefeed=replayed
t t/a {"type":"row","key":"t/a","value":"1"}
t t/a {"type":"change","ts":"7","op":"put","key":"t/a","value_base64":"/w=="}
t t/b {"type":"change","ts":"7","op":"put","key":"t/b","value":""}
t t/c {"type":"change","ts":"7","op":"delete","key":"t/c"}
t t/d {"type":"change","ts":"7","op":"delete","key":"t/d"}
u u/ {"type":"change","ts":"7","op":"put","key":"u/","value":"{\"n\":1.5}","columns":{"n":"1.50"}}`,
	} {
		var got strings.Builder
		produce := func(r *kgo.Record) {
			fmt.Fprintf(&got, "\n%s %s %s", r.Topic, r.Key, r.Value)
			if r.Value == nil {
				got.WriteString("tombstone")
			}
			for _, h := range r.Headers {
				fmt.Fprintf(&got, " %s=%s", h.Key, h.Value)
			}
		}
		w := &writer{Destination: &Destination{tables: set}, format: f, stored: sink.Progress{Checkpoint: 4}}
		w.byName = map[string]*topic{}
		for _, table := range set.Tables {
			w.topics = append(w.topics, &topic{name: table.Topic, table: table, maxBatchBytes: 1 << 20, sums: make([]client.Sum, 1), byKey: kgo.StickyKeyPartitioner(nil).ForTopic("")})
			w.byName[table.Topic] = w.topics[table.Position]
		}
		for _, c := range []client.Change{
			{TS: 3, Key: []byte("t/dead"), Delete: true},
			{TS: 5, Key: []byte("t/a"), Value: []byte("1"), Row: true},
			{TS: 7, Key: []byte("t/a"), Value: []byte("\xff"), Before: []byte{}},
			{TS: 7, Key: []byte("t/b")},
			{TS: 7, Key: []byte("t/c"), Delete: true},
			{TS: 7, Key: []byte("t/d"), Delete: true, Before: []byte("2")},
			{TS: 7, Key: []byte("u/"), Value: []byte(`{"n":1.5}`), Before: []byte("misfit")},
		} {
			if err := w.send(c, w.replays(c), produce); err != nil {
				t.Fatal(err)
			}
		}
		if got := w.topics[0].sums[0].Count; got != 4 {
			t.Errorf("the next checkpoint counts %d changes, want those at 7", got)
		}
		f.endTransaction(produce)
		if got := regexp.MustCompile(`,"source":\{.*?\}|,"ts_ms":\d+`).ReplaceAllString(got.String(), ""); got != want {
			t.Errorf("got%s", got)
		}
	}
}
