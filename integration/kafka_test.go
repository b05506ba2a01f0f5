//go:build integration

package integration

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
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
	return []string{"kafka", "--brokers", k.Addr, "--topic", name, fmt.Sprint("--topic-partitions=", topicPartitions), fmt.Sprint("--debezium=", k.debezium)}
}

func (k kafkaSystem) destination(t testing.TB, name string) sink.Destination {
	d, err := kafka.New(kafka.Config{
		Brokers: []string{k.Addr}, Topic: name, Partitions: topicPartitions, Debezium: k.debezium, TransactionTimeout: patience, Options: k.options,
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
	KeyBase64                   []byte `json:"key_base64"`
	ValueBase64                 []byte `json:"value_base64"`
}

func (e event) change() client.Change {
	return client.Change{TS: e.TS, Key: either(e.Key, e.KeyBase64), Value: either(e.Value, e.ValueBase64), Delete: e.Op == "delete", Row: e.Type == "row"}
}

// read also holds each partition's checkpoints to the feed's promises.
func (k kafkaSystem) read(t testing.TB, name string) contents {
	type lane struct { // What one sink writes to one partition of the topic.
		partition int32
		sink      client.Partition
	}
	r, envelopes := newReplay(), envelopeReader{t: t, events: map[string]int64{}}
	checkpoints, uncovered := map[lane]client.Timestamp{}, map[int32][]client.Change{}
	byKey := kgo.StickyKeyPartitioner(nil).ForTopic(name)
	k.consume(t, name, func(record *kgo.Record) {
		var e event
		if !k.debezium {
			must(t, json.Unmarshal(record.Value, &e))
		} else if e = envelopes.open(record, r.rows); e.Type == "" {
			return
		}
		if e.Type != "checkpoint" {
			if int32(byKey.Partition(record, topicPartitions)) != record.Partition {
				t.Fatalf("key %q is on partition %d", record.Key, record.Partition)
			}
			c := e.change()
			if r.add(t, c); !c.Row {
				uncovered[record.Partition] = append(uncovered[record.Partition], c)
			}
			return
		}
		writer, err := client.ParsePartition(e.Partition)
		must(t, err)
		l := lane{record.Partition, writer}
		var sum client.Sum
		var others []client.Change
		for _, c := range uncovered[l.partition] {
			if !writer.Contains(c.Key) {
				others = append(others, c)
			} else if sum = sum.Plus(c.Sum()); c.TS <= checkpoints[l] || c.TS > e.TS {
				t.Fatalf("a change at %s lies between checkpoints %s and %s", c.TS, checkpoints[l], e.TS)
			}
		}
		if e.TS <= checkpoints[l] || e.Count != sum.Count || e.Digest != sink.Hex(sum.Digest) {
			t.Fatalf("checkpoint %+v follows %s and changes of %+v", e, checkpoints[l], sum)
		}
		checkpoints[l], uncovered[l.partition] = e.TS, others
	})
	for l := range checkpoints {
		if len(uncovered[l.partition]) > 0 || len(checkpoints) != topicPartitions*int(l.sink.Of) {
			t.Fatalf("not every partition ends with checkpoints: %v", checkpoints)
		}
	}
	if k.debezium {
		k.consume(t, name+".transaction", envelopes.boundary)
		if len(envelopes.events) > 0 {
			t.Fatalf("%d transactions have no END", len(envelopes.events))
		}
	}
	return r.contents
}

// An envelopeReader checks what is Debezium's own, and turns envelopes into events.
type envelopeReader struct {
	t       testing.TB
	events  map[string]int64 // By transaction.
	orders  map[string]int64 // The sum of their total_order.
	begun   map[string]bool
	deleted map[string]bool // Keys whose tombstone is due.
}

func (r *envelopeReader) open(record *kgo.Record, rows map[string]string) event {
	if r.orders == nil {
		r.orders, r.begun, r.deleted = map[string]int64{}, map[string]bool{}, map[string]bool{}
	}
	if r.deleted[string(record.Key)] != (record.Value == nil) {
		r.t.Fatalf("key %s: a tombstone must follow each delete, and nothing else", record.Key)
	}
	if record.Value == nil {
		delete(r.deleted, string(record.Key))
		return event{}
	}
	var envelope struct {
		Op                        string
		Before, After, Checkpoint *event
		Source                    struct {
			TS client.Timestamp `json:"commit_ts"`
		}
		Transaction *struct {
			ID    string
			Order int64 `json:"total_order"`
		}
	}
	must(r.t, json.Unmarshal(record.Value, &envelope))
	var e event
	switch envelope.Op {
	case "m":
		return *envelope.Checkpoint
	case "r":
		e = *envelope.After
		e.Type, e.TS = "row", envelope.Source.TS
		return e
	case "d":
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
	// Changes made by hand, at timestamps in 1970, come without previous values.
	previous, existed := rows[string(e.change().Key)]
	if e.TS.Time().Year() > 1970 && (string(before) != previous || envelope.Op != "d" && existed != (envelope.Op == "u")) {
		r.t.Fatalf("%.300s follows the value %.100q", record.Value, previous)
	}
	r.events[envelope.Transaction.ID]++
	r.orders[envelope.Transaction.ID] += envelope.Transaction.Order
	return e
}

func (r *envelopeReader) boundary(record *kgo.Record) {
	var b struct {
		Status, ID string
		Events     int64 `json:"event_count"`
	}
	must(r.t, json.Unmarshal(record.Value, &b))
	if b.Status == "BEGIN" && !r.begun[b.ID] {
		r.begun[b.ID] = true
		return
	}
	if b.Status != "END" || !r.begun[b.ID] || b.Events != r.events[b.ID] || r.orders[b.ID] != b.Events*(b.Events+1)/2 {
		r.t.Fatalf("%s, for a transaction with %d events", record.Value, r.events[b.ID])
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
