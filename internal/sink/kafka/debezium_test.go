package kafka

import (
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

func TestDebeziumRecordsOfATransaction(t *testing.T) {
	f := newDebeziumFormat("t", sink.Session{Name: "n", Partition: client.Partition{Index: 1, Of: 2}})
	var got strings.Builder
	produce := func(r *kgo.Record) { got.WriteString(r.Topic + " " + string(r.Key) + " " + string(r.Value) + "\n") }
	for _, c := range []client.Change{
		{TS: 5, Key: []byte("a"), Value: []byte("1"), Row: true},
		{TS: 7, Key: []byte("a"), Value: []byte("\xff"), Before: []byte{}},
		{TS: 7, Key: []byte("b")},
		{TS: 7, Key: []byte("c"), Delete: true},
	} {
		f.send(&kgo.Record{Topic: "t", Key: f.appendKey(nil, c.Key), Value: f.appendChange(nil, c)}, c, produce)
	}
	f.endTransaction(produce)
	const want = `t {"key":"a"} {"before":null,"after":{"key":"a","value":"1"},"op":"r","transaction":null}
t.transaction {"id":"7:1"} {"status":"BEGIN","id":"7:1","event_count":null,"data_collections":null}
t {"key":"a"} {"before":{"key":"a","value":""},"after":{"key":"a","value_base64":"/w=="},"op":"u","transaction":{"id":"7:1","total_order":1,"data_collection_order":1}}
t {"key":"b"} {"before":null,"after":{"key":"b","value":""},"op":"c","transaction":{"id":"7:1","total_order":2,"data_collection_order":2}}
t {"key":"c"} {"before":{"key":"c","value":null},"after":null,"op":"d","transaction":{"id":"7:1","total_order":3,"data_collection_order":3}}
t {"key":"c"} ` + `
t.transaction {"id":"7:1"} {"status":"END","id":"7:1","event_count":3,"data_collections":[{"data_collection":"rangefeed.t","event_count":3}]}
`
	if got := regexp.MustCompile(`,"source":\{.*?\}|,"ts_ms":\d+`).ReplaceAllString(got.String(), ""); got != want {
		t.Errorf("got\n%s", got)
	}
}
