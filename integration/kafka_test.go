//go:build integration

package integration

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/big"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/kafka"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const topicPartitions = 4

type kafkaSystem struct {
	*outside.Kafka
	debezium bool
	options  []kgo.Opt
}

func startKafka(t testing.TB, debezium bool) kafkaSystem {
	return kafkaSystem{Kafka: outside.StartKafka(t), debezium: debezium}
}

func (k kafkaSystem) flags(name string) []string {
	return append(k.tableFlags(name), "--topic", name)
}

func (k kafkaSystem) tableFlags(string) []string {
	return []string{"kafka", "--brokers", k.Addr, fmt.Sprint("--topic-partitions=", topicPartitions), fmt.Sprint("--debezium=", k.debezium)}
}

func (k kafkaSystem) destination(t testing.TB, name string) sink.Destination {
	d, err := kafka.New(kafka.Config{
		Brokers: []string{k.Addr}, Name: name, Tables: tables.Default(name), Partitions: topicPartitions, Debezium: k.debezium, Schemas: true, TransactionTimeout: patience, Options: k.options,
	})
	must(t, err)
	return d
}

func (kafkaSystem) unfit() []byte { return bytes.Repeat([]byte("x"), 2<<20) }

// consume visits what a read_committed reader sees of a topic now.
func (k kafkaSystem) consume(t testing.TB, topic string, visit func(*kgo.Record)) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
	must(t, err)
	defer c.Close()
	ends, err := kadm.NewClient(c).ListEndOffsets(ctx, topic)
	must(t, err, ends.Error())
	unread := map[int32]int64{}
	ends.Each(func(end kadm.ListedOffset) {
		if end.Offset > 0 {
			unread[end.Partition] = end.Offset
		}
	})
	for len(unread) > 0 {
		fetches := c.PollFetches(ctx)
		must(t, fetches.Err())
		for r := range fetches.RecordsAll() {
			if !r.Attrs.IsControl() {
				visit(r)
			} else if r.Offset+1 >= unread[r.Partition] {
				delete(unread, r.Partition)
			}
		}
	}
}

// An event is a line of the feed, or a row in an envelope.
type event struct {
	Type, Op, Digest, Partition string
	TS                          client.Timestamp
	Count                       uint64
	Key, Value                  *string
	KeyBase64                   []byte      `json:"key_base64"`
	ValueBase64                 []byte      `json:"value_base64"`
	Marks                       []mark      `json:"topic_partitions"`
	record                      *kgo.Record // Of a checkpoint.
}

// A mark is what a checkpoint says of one partition of a topic.
type mark struct {
	Partition int32
	Offset    int64
	Count     uint64
	Digest    string
}

func (e event) change() client.Change {
	return client.Change{TS: e.TS, Key: either(e.Key, e.KeyBase64), Value: either(e.Value, e.ValueBase64), Delete: e.Op == "delete", Row: e.Type == "row"}
}

func (k kafkaSystem) read(t testing.TB, name string) contents { return k.readTopics(t, 0, name, name) }

func (k kafkaSystem) readTables(t testing.TB, name string, resends int) contents {
	return k.readTopics(t, resends, name, name+"-invoices", name+"-loads")
}

func (k kafkaSystem) readTopics(t testing.TB, resends int, base string, topics ...string) contents {
	r := newReplay()
	r.resends = resends
	envelopes := &envelopeReader{t: t, events: map[string]int64{}, orders: map[string]int64{}, begun: map[string]bool{}, deleted: map[string]bool{}}
	for _, topic := range topics {
		k.readTopic(t, topic, r, envelopes)
	}
	if k.debezium {
		k.consume(t, base+".transaction", envelopes.boundary)
		if len(envelopes.events) > 0 {
			t.Fatalf("%d transactions have no END", len(envelopes.events))
		}
	}
	return r.contents
}

// A placed change is one with its record.
type placed struct {
	client.Change
	record *kgo.Record
}

// follows reports whether one producer sent the checkpoint's record no sooner than the change's, to the
// millisecond. It has one transaction open at a time, so it commits records in the order that it sends them.
func follows(checkpoint, change *kgo.Record) bool {
	return !checkpoint.Timestamp.Before(change.Timestamp) && checkpoint.ProducerID == change.ProducerID
}

func (k kafkaSystem) readTopic(t testing.TB, topic string, r *replay, envelopes *envelopeReader) {
	var checkpoints []event
	var all []placed
	changes := map[int32][]placed{}
	k.consume(t, topic, func(record *kgo.Record) {
		var e event
		if record.Value == nil {
			var spaced bool
			if record.Key, spaced = bytes.CutSuffix(record.Key, []byte(" ")); !spaced {
				t.Fatalf("compaction would keep the tombstone of %s in the place of its envelope", record.Key)
			}
		}
		if !k.debezium {
			must(t, json.Unmarshal(record.Value, &e))
		} else if e = envelopes.open(record, r.rows); e.Type == "" {
			return
		}
		if e.Type == "checkpoint" {
			e.Marks, e.record = []mark{{record.Partition, record.Offset, e.Count, e.Digest}}, record
			checkpoints = append(checkpoints, e)
			return
		}
		c := e.change()
		all = append(all, placed{c, record})
		if r.add(t, c); !c.Row {
			changes[record.Partition] = append(changes[record.Partition], placed{c, record})
		}
	})
	if k.debezium {
		k.consume(t, topic+".checkpoints", func(record *kgo.Record) {
			e := payload[event](t, record.Value)
			e.record = record
			checkpoints = append(checkpoints, e)
		})
	}
	k.checkCheckpoints(t, checkpoints, changes)
	writer, err := client.ParsePartition(checkpoints[0].Partition)
	must(t, err)
	byKey, homes := kgo.StickyKeyPartitioner(nil).ForTopic(topic), map[string]int32{}
	for _, c := range all {
		home, seen := homes[string(c.Key)]
		if writer.Of == 1 {
			home = int32(byKey.Partition(c.record, topicPartitions))
		} else if !seen {
			home = c.record.Partition
		}
		if homes[string(c.Key)], writer.Index = home, uint32(home)%writer.Of; c.record.Partition != home || !writer.Contains(c.Key) {
			t.Fatalf("key %q is on partition %d", c.Key, c.record.Partition)
		}
	}
}

// checkCheckpoints holds each partition's checkpoints to the feed's promises.
func (k kafkaSystem) checkCheckpoints(t testing.TB, checkpoints []event, changes map[int32][]placed) {
	type lane struct { // What one sink writes to one partition of the topic.
		partition int32
		sink      client.Partition
	}
	latest, next := map[lane]client.Timestamp{}, map[lane]int{}
	for _, e := range checkpoints {
		writer, err := client.ParsePartition(e.Partition)
		must(t, err)
		var total client.Sum
		for _, m := range e.Marks {
			l, all := lane{m.Partition, writer}, changes[m.Partition]
			var sum client.Sum
			for ; next[l] < len(all) && all[next[l]].record.Offset < m.Offset; next[l]++ {
				if c := all[next[l]]; !writer.Contains(c.Key) {
					continue
				} else if sum = sum.Plus(c.Sum()); c.TS <= latest[l] || c.TS > e.TS {
					t.Fatalf("a change at %s lies between checkpoints %s and %s", c.TS, latest[l], e.TS)
				} else if !follows(e.record, c.record) {
					t.Fatalf("checkpoint %s was sent before the change at %s, or by another producer", e.TS, c.TS)
				}
			}
			if e.TS <= latest[l] || m.Count != sum.Count || m.Digest != sink.Hex(sum.Digest) {
				t.Fatalf("checkpoint %+v follows %s and changes of %+v", e, latest[l], sum)
			}
			latest[l], total = e.TS, total.Plus(sum)
		}
		if e.Count != total.Count || e.Digest != sink.Hex(total.Digest) {
			t.Fatalf("the partitions of checkpoint %+v add up to %+v", e, total)
		}
	}
	for l := range latest {
		uncovered := slices.ContainsFunc(changes[l.partition][next[l]:], func(c placed) bool { return l.sink.Contains(c.Key) })
		lanes := max(topicPartitions, int(l.sink.Of))
		if k.debezium { // Its checkpoints list the other writers' partitions too, with no changes.
			lanes *= int(l.sink.Of)
		} else if uint32(l.partition)%l.sink.Of != l.sink.Index {
			t.Fatalf("partition %d has checkpoints of %v", l.partition, l.sink)
		}
		if uncovered || len(latest) != lanes {
			t.Fatalf("not every partition ends with checkpoints: %v", latest)
		}
	}
	if len(latest) == 0 {
		t.Fatal("there is no checkpoint")
	}
}

func (k kafkaSystem) column(t testing.TB, name, table, column string) map[string]string {
	values := map[string]string{}
	k.consume(t, name+"-"+table, func(record *kgo.Record) {
		var key string
		var row map[string]json.RawMessage
		if !k.debezium {
			var line struct {
				Key     string
				Columns map[string]json.RawMessage
			}
			must(t, json.Unmarshal(record.Value, &line))
			key, row = line.Key, line.Columns
		} else if key = *payload[event](t, record.Key).Key; record.Value != nil {
			row = payload[struct{ After map[string]json.RawMessage }](t, record.Value).After
		}
		if values[key] = strings.Trim(string(row[column]), `"`); values[key] == "" || values[key] == "null" {
			delete(values, key)
		}
	})
	return values
}

// total takes each envelope's previous row off the sum, as Flink does for a table without a key.
func (k kafkaSystem) total(t testing.TB, name, table, column string) *big.Rat {
	total := new(big.Rat)
	if !k.debezium {
		for _, text := range k.column(t, name, table, column) {
			total.Add(total, number(text))
		}
		return total
	}
	k.consume(t, name+"-"+table, func(record *kgo.Record) {
		if record.Value != nil {
			envelope := payload[struct{ Before, After map[string]json.RawMessage }](t, record.Value)
			total.Sub(total.Add(total, number(string(envelope.After[column]))), number(string(envelope.Before[column])))
		}
	})
	return total
}

func (k kafkaSystem) deadLetters(t testing.TB, name, _ string) []string {
	var last []byte
	k.consume(t, name+".progress."+name+".0", func(record *kgo.Record) { last = record.Value })
	return letterKeys(t, last)
}

// payload reads a record's key or value that has a schema.
func payload[T any](t testing.TB, data []byte) T {
	var wrapped struct{ Payload T }
	must(t, json.Unmarshal(data, &wrapped))
	return wrapped.Payload
}

// An envelopeReader checks what is Debezium's own, and turns envelopes into events.
type envelopeReader struct {
	t       testing.TB
	events  map[string]int64 // By transaction.
	orders  map[string]int64 // The sum of their total_order.
	begun   map[string]bool
	deleted map[string]bool // Keys whose tombstone is due.
}

// byHand reports a change with a timestamp in 1970, which comes without its previous value.
func byHand(ts client.Timestamp) bool { return ts.Time().Year() == 1970 }

// loneTombstone reads the delete of a key that was absent.
func (r *envelopeReader) loneTombstone(record *kgo.Record, rows map[string]string) event {
	e := payload[event](r.t, record.Key)
	e.Type, e.Op = "change", "delete"
	must(r.t, e.TS.UnmarshalText(record.Headers[0].Value))
	if _, existed := rows[string(e.change().Key)]; existed && !byHand(e.TS) || r.deleted[string(record.Key)] {
		r.t.Fatalf("key %s was there, and its delete has no envelope", record.Key)
	}
	return e
}

func (r *envelopeReader) open(record *kgo.Record, rows map[string]string) event {
	if record.Value == nil && len(record.Headers) > 0 {
		return r.loneTombstone(record, rows)
	}
	if r.deleted[string(record.Key)] != (record.Value == nil) {
		r.t.Fatalf("key %s: a tombstone must follow each delete, and nothing else", record.Key)
	}
	if record.Value == nil {
		delete(r.deleted, string(record.Key))
		return event{}
	}
	envelope := payload[struct {
		Op            string
		Before, After *event
		Source        struct {
			TS       client.Timestamp `json:"commit_ts"`
			Snapshot string
		}
		Transaction *struct {
			ID    string
			Order int64 `json:"total_order"`
		}
	}](r.t, record.Value)
	var e event
	switch {
	case envelope.Source.Snapshot == "true":
		e = *envelope.After
		e.Type, e.TS = "row", envelope.Source.TS
		if _, existed := rows[string(e.change().Key)]; existed != (envelope.Op == "u") {
			r.t.Fatalf("%+v is a row, whose key was there before: %t", envelope, existed)
		}
		return e
	case envelope.Op == "d":
		e = event{Op: "delete", Key: envelope.Before.Key, KeyBase64: envelope.Before.KeyBase64}
		r.deleted[string(record.Key)] = true
	default:
		e = *envelope.After
	}
	e.Type, e.TS = "change", envelope.Source.TS
	var before []byte
	if envelope.Before != nil {
		before = envelope.Before.change().Value
	}
	previous, existed := rows[string(e.change().Key)]
	if !byHand(e.TS) && (string(before) != previous || existed != (envelope.Op != "c")) {
		r.t.Fatalf("%+v follows the value %.100q", envelope, previous)
	}
	r.events[envelope.Transaction.ID]++
	r.orders[envelope.Transaction.ID] += envelope.Transaction.Order
	return e
}

func (r *envelopeReader) boundary(record *kgo.Record) {
	b := payload[struct {
		Status, ID string
		Events     int64 `json:"event_count"`
	}](r.t, record.Value)
	if b.Status == "BEGIN" && !r.begun[b.ID] {
		r.begun[b.ID] = true
		return
	}
	if b.Status != "END" || !r.begun[b.ID] || b.Events != r.events[b.ID] || r.orders[b.ID] != b.Events*(b.Events+1)/2 {
		r.t.Fatalf("%+v, for a transaction with %d events", b, r.events[b.ID])
	}
	delete(r.events, b.ID)
}

// lossyConn swallows one produce request when told to, and passes on those behind it.
type lossyConn struct {
	net.Conn
	lose, overtook *atomic.Bool
	lost           bool
}

func (c *lossyConn) Write(request []byte) (int, error) {
	const produceKey = 0
	if binary.BigEndian.Uint16(request[4:]) == produceKey {
		if c.lose.CompareAndSwap(true, false) {
			c.lost = true
			return len(request), nil
		}
		c.overtook.CompareAndSwap(false, c.lost)
	}
	return c.Conn.Write(request)
}

func TestKafkaRetryOfOnlyTheFirstBatchDoesNotReorderAKey(t *testing.T) {
	t.Parallel()
	k := startKafka(t, false)
	var lose, overtook atomic.Bool
	k.options = []kgo.Opt{kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return &lossyConn{Conn: conn, lose: &lose, overtook: &overtook}, err
	})}
	h := takeOver(t, k.destination(t, "retry"), "only")
	must(t, h.apply(1, put(1, "hot", "")))

	lose.Store(true)
	ts, value := client.Timestamp(1), strings.Repeat("x", 1000)
	for deadline := time.Now().Add(patience); !overtook.Load(); time.Sleep(time.Millisecond) {
		ts++
		must(t, h.Write(t.Context(), []client.Change{put(ts, "hot", value)}))
		if time.Now().After(deadline) {
			t.Fatal("two batches were never in flight")
		}
	}
	must(t, h.apply(ts))
	if got := k.read(t, "retry").log.Count; got != uint64(ts) {
		t.Errorf("the topic has %d versions, want %d", got, ts)
	}
}
