//go:build integration

package integration

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

// Debezium's JDBC sink makes a primary key of all the fields in a key's schema, so none may be null.
func TestDebeziumKeysHaveOneFieldUnlessTheSinkBeganWithTwo(t *testing.T) {
	t.Parallel()
	k := startKafka(t, true)
	keysOf := func(name string) (keys []string) {
		must(t, takeOver(t, k.destination(t, name), "second").apply(1, put(1, "a", "1"), put(1, "\xff", "1")))
		k.consume(t, name, func(r *kgo.Record) { keys = append(keys, string(r.Key)) })
		slices.Sort(keys)
		return keys
	}
	const text, binary = `{"type":"string","optional":true,"field":"key"}`, `{"type":"bytes","optional":true,"field":"key_base64"}`
	key := func(name, fields, payload string) string {
		return `{"schema":{"type":"struct","name":"rangefeed.` + name + `.Key","fields":[` + fields + `]},"payload":` + payload + `}`
	}
	takeOver(t, k.destination(t, "later"), "first")
	sameLines(t, keysOf("later"), key("later", binary, `{"key_base64":"/w=="}`), key("later", text, `{"key":"a"}`))

	takeOver(t, k.destination(t, "earlier"), "first")
	var asEarlierBuilds map[string]json.RawMessage
	progress := &kgo.Record{Topic: "earlier.progress.byhand.0", Key: []byte("progress")}
	k.consume(t, progress.Topic, func(r *kgo.Record) { must(t, json.Unmarshal(r.Value, &asEarlierBuilds)) })
	delete(asEarlierBuilds, "requires")
	progress.Value, _ = json.Marshal(asEarlierBuilds)
	must(t, k.plainProducer(t).ProduceSync(t.Context(), progress).FirstErr())
	sameLines(t, keysOf("earlier"), key("earlier", text+","+binary, `{"key":"a"}`), key("earlier", text+","+binary, `{"key_base64":"/w=="}`))
}
