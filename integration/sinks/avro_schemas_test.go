//go:build integration

package sinks

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestAnAvroTopicsRecordsAllStayReadable(t *testing.T) {
	t.Parallel()
	registry, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	run := func(t *testing.T, name, amount string, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--name", name, "--brokers", k.Addr, "--format=avro", "--schema-registry", registry,
			"--tables", tablesFile(t, fmt.Sprintf(`tables: {%s: {prefix: %[1]s/, columns: {amount: %q}}}`, name, amount))}, flags...)...)
	}
	remove := func(t *testing.T, path string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, registry+path, nil)
		must(t, err)
		answer, err := http.DefaultClient.Do(request)
		must(t, err)
		must(t, answer.Body.Close())
	}
	const narrow, wide = "decimal(12,2)", "decimal(13,3)"

	t.Run("another partition has records of the old scale", func(t *testing.T) {
		for i, value := range []string{`{"amount":100}`, `{"amount":12.505}`} {
			key := "halves/1"
			for !(client.Partition{Index: uint32(i), Of: 2}).Contains([]byte(key)) {
				key += "1"
			}
			l.commit(t, key, value)
		}
		run(t, "halves", narrow, "--partition=0/2").exits(0, "")
		run(t, "halves", narrow, "--partition=1/2").exits(1, "amount")
		run(t, "halves", wide, "--partition=1/2").exits(1, "has had the column amount")
		run(t, "halves", narrow, "--partition=0/2").exits(0, "")
		deleteTopics(t, k, "halves")
		run(t, "halves", wide, "--partition=1/2", "--resend=halves").exits(1, "move the table to a new topic")
		for _, half := range []string{"--partition=1/2", "--partition=0/2"} {
			l.catchUp(t, "kafka", "--name=halves", "--brokers", k.Addr, "--format=avro", "--schema-registry", registry, half, "--resend=halves",
				"--tables", tablesFile(t, fmt.Sprintf(`tables: {halves: {prefix: halves/, topic: wholes, columns: {amount: %q}}}`, wide))).exits(0, "")
		}
		if records := consume(t, k, "wholes"); len(records) != 2 {
			t.Errorf("the new topic has %v", records)
		}
	})
	t.Run("a column is corrected again and again before its first record", func(t *testing.T) {
		l.commit(t, "fines/0", `{"amount":12}`, "fines/1", `{"amount":12.5055}`)
		for _, amount := range []string{"bigint", narrow, narrow, wide} {
			run(t, "fines", amount).exits(1, "fines/1")
		}
		run(t, "fines", narrow, "--dead-letter").exits(0, "")
		records, versions := consume(t, k, "fines"), get(t, registry+"/subjects/fines-value/versions")
		if len(records) != 1 || versions != "[1]" || !strings.Contains(get(t, fmt.Sprint(registry, "/schemas/ids/", records[0].Value[4])), `scale\":2`) {
			t.Errorf("the topic has %v, and the subject the versions %s", records, versions)
		}
	})
	t.Run("a schema that conflicts with an old version is refused before a takeover", func(t *testing.T) {
		load := func(name, columns string) process {
			return l.catchUp(t, "kafka", "--name", name, "--brokers", k.Addr, "--format=avro", "--schema-registry", registry,
				"--tables", tablesFile(t, `tables: {dues: {prefix: dues/, columns: {`+columns+`}}}`))
		}
		for i, columns := range []string{"amount: bigint", "n: bigint"} {
			load(fmt.Sprint("dues", i), columns).exits(0, "")
			deleteTopics(t, k, "dues")
		}
		if said := load("dues", "amount: boolean").exits(1, "DELETE /subjects/dues-value ").output(); strings.Contains(said, "copying") {
			t.Errorf("the sink had taken over:\n%s", said)
		}
	})
	t.Run("a topic is loaded again with another type", func(t *testing.T) {
		// Each sink has a name of its own, and is done with the topic before the next. Only the registry remembers it.
		load := func(name, amount string) process {
			return l.catchUp(t, "kafka", "--name", name, "--brokers", k.Addr, "--format=avro", "--schema-registry", registry,
				"--tables", tablesFile(t, fmt.Sprintf(`tables: {fees: {prefix: fees/, columns: {amount: %q}}}`, amount)))
		}
		l.commit(t, "fees/1", `{"amount":12}`)
		load("first", "bigint").exits(0, "")
		deleteTopics(t, k, "fees", "fees.owner")
		load("second", narrow).exits(1, "DELETE /subjects/fees-value ")
		remove(t, "/subjects/fees-value")
		load("second", narrow).exits(0, "")
		deleteTopics(t, k, "fees", "fees.owner")
		load("third", wide).exits(0, "")
		deleteTopics(t, k, "fees", "fees.owner")
		load("fourth", narrow).exits(1, "DELETE /subjects/fees-value/versions/2 ")
		remove(t, "/subjects/fees-value/versions/2")
		load("fourth", narrow).exits(0, "")
	})
	t.Run("an empty table has a schema for its readers", func(t *testing.T) {
		run(t, "tolls", narrow).exits(0, "")
		if subjects := get(t, registry+"/subjects"); !strings.Contains(subjects, "tolls-value") {
			t.Errorf("the registry has %s", subjects)
		}
	})
	t.Run("an earlier schema is lost", func(t *testing.T) {
		load := func(columns string, flags ...string) process {
			return l.catchUp(t, append([]string{"kafka", "--name=rents", "--brokers", k.Addr, "--format=avro", "--schema-registry", registry,
				"--tables", tablesFile(t, outside.Sparse(`tables: {rents: {prefix: rents/, columns: {`+columns+`}}}`))}, flags...)...)
		}
		const first, second = "amount: bigint", "amount: bigint, n: bigint"
		for _, columns := range []string{first, second} {
			l.commit(t, "rents/1", `{"amount":100}`)
			load(columns).exits(0, "")
		}
		remove(t, "/subjects/rents-value/versions/1")
		load(second).exits(1, "lost or replaced")
		deleteTopics(t, k, "rents")
		load(second, "--resend=rents").exits(0, "")
	})
	t.Run("the registry is lost", func(t *testing.T) {
		l.commit(t, "bills/1", `{"amount":100}`)
		run(t, "bills", narrow).exits(0, "")
		id := consume(t, k, "bills")[0].Value[4]
		registry = outside.StartRegistry(t)
		run(t, "bills", narrow).exits(1, "lost or replaced")
		for i := range id {
			answer, err := http.Post(fmt.Sprint(registry, "/subjects/other", i, "/versions"), "application/json",
				strings.NewReader(fmt.Sprintf(`{"schema":%q}`, fmt.Sprintf(`{"type":"record","name":"other%d","fields":[]}`, i))))
			must(t, err)
			must(t, answer.Body.Close())
		}
		if other := get(t, fmt.Sprint(registry, "/schemas/ids/", id)); !strings.Contains(other, "other") {
			t.Fatalf("the id was not given out again: %s", other)
		}
		run(t, "bills", narrow).exits(1, "lost or replaced")
		deleteTopics(t, k, "bills")
		run(t, "bills", narrow, "--resend=bills").exits(0, "")
		run(t, "bills", narrow).exits(0, "")
	})
}

func TestAnAvroTypeCanBeCorrectedBeforeItsFirstRecord(t *testing.T) {
	t.Parallel()
	registry, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	run := func(amount string) process {
		return l.catchUp(t, "kafka", "--name=fees", "--brokers", k.Addr, "--format=avro", "--schema-registry", registry,
			"--tables", tablesFile(t, fmt.Sprintf(`tables: {fees: {prefix: fee/, columns: {amount: %q}}}`, amount)))
	}
	l.commit(t, "fee/0", `{"amount":12}`, "fee/1", `{"amount":12.5}`)
	run("bigint").exits(1, "fee/1")
	run("decimal(21,2)").exits(0, "")
	records := consume(t, k, "fees")
	if len(records) != 2 || !strings.Contains(get(t, fmt.Sprint(registry, "/schemas/ids/", records[0].Value[4])), "decimal") {
		t.Errorf("the topic has %v", records)
	}
}

// deleteTopics deletes a table's topic, its checkpoints and some others.
func deleteTopics(t *testing.T, k *outside.Kafka, topic string, others ...string) {
	all := append(others, topic, topic+".checkpoints")
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
	must(t, err)
	defer c.Close()
	deleted, err := kadm.NewClient(c).DeleteTopics(t.Context(), all...)
	must(t, err, deleted[topic].Err) // The feed's format has no topic of checkpoints.
	eventually(t, func() error {
		left, err := kadm.NewClient(c).ListTopics(t.Context())
		if slices.ContainsFunc(all, left.Has) {
			return fmt.Errorf("the broker still has %v", left.Names())
		}
		return err
	})
}

func TestARunningAvroSinkNoticesThatItsRegistryIsLost(t *testing.T) {
	t.Parallel()
	var registry atomic.Value
	registry.Store(outside.StartRegistry(t))
	address := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		target, _ := url.Parse(registry.Load().(string)) // It is a running server's.
		r.SetURL(target)
	}})
	t.Cleanup(address.Close)
	empty, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	const refusal = "lost or replaced"
	l.commit(t, "bill/1", `{"amount":1}`)
	args := []string{
		"kafka", "--name=bills", "--brokers", k.Addr, "--format=avro", "--schema-registry", address.URL,
		"--tables", tablesFile(t, `tables: {bills: {prefix: bill/, columns: {amount: bigint}}}`),
	}
	l.catchUp(t, args...).exits(0, "")
	running := l.start(t, args...)
	running.says("copying")
	l.commit(t, "bill/2", `{"amount":2}`)
	if !l.goesOn(running, "bills", refusal) {
		t.Fatal("the sink refuses a sound registry")
	}
	registry.Store(empty)
	l.commit(t, "bill/3", `{"amount":3}`)
	if l.goesOn(running, "bills", refusal) {
		t.Error("the sink has committed a record under an id that the registry has lost")
	}
}

func TestKafkasColumnsAreWidenedBeforeTheirFirstRecordAndDroppedOnce(t *testing.T) {
	t.Parallel()
	registry, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	l.commit(t, "load/1", `{"n":1,"miles":1.5}`)
	run := func(name, columns string, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--name", name, "--brokers", k.Addr,
			"--tables", tablesFile(t, `tables: {`+name+`: {prefix: load/, columns: {`+columns+`}}}`)}, flags...)...)
	}
	avro := []string{"--format=avro", "--schema-registry", registry}
	run("widened", "n: bigint", avro...).exits(0, "")
	run("widened", "n: bigint, miles: bigint", avro...).exits(1, "widen")
	run("widened", `n: bigint, miles: "decimal(21,2)"`, avro...).exits(0, "")
	run("widened", "n: bigint", append(avro, "--drop=widened.miles")...).exits(0, "")
	resent := consume(t, k, "widened")
	if schema := get(t, fmt.Sprint(registry, "/schemas/ids/", resent[len(resent)-1].Value[4])); !strings.Contains(schema, "key_bytes") {
		t.Errorf("the last record has the schema %s", schema)
	} else if !strings.Contains(schema, "miles") {
		t.Error("the schema lacks the dropped column, so an upsert would not make it null")
	}
	if lines := readAvro(t, k, registry, "widened"); !strings.Contains(lines[len(lines)-1], `"after": {"key": "load/1", "key_bytes": null, "n": 1, "miles": null, "value": "{`) {
		t.Errorf("the last record is %s", lines[len(lines)-1])
	}

	halves := []string{"--partition=0/2", "--partition=1/2"}
	for _, half := range halves {
		run("dropped", "n: bigint", "--debezium", half).exits(0, "")
	}
	for _, half := range halves {
		run("dropped", "", "--debezium", half, "--drop=dropped.n").exits(0, "")
		l.commit(t, "load/1", `{}`)
		run("dropped", "", "--debezium", half).exits(0, "")
	}
	records := consume(t, k, "dropped") // All are of one key.
	if last := string(records[len(records)-1].Value); !strings.Contains(last, `{"type":"int64","optional":true,"field":"n"}`) || strings.Count(last, `"n":`) != 2 || strings.Count(last, `"n":null`) != 2 {
		t.Errorf("a connector would not make the dropped column null: %s", last)
	}
}
