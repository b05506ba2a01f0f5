//go:build integration

package integration

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/kafka"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func (k kafkaSystem) admin(t testing.TB) *kadm.Client {
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.MetadataMinAge(10*time.Millisecond))
	must(t, err)
	t.Cleanup(c.Close)
	return kadm.NewClient(c)
}

// deleteTopics returns once the broker no longer lists them.
func (k kafkaSystem) deleteTopics(t testing.TB, topics ...string) {
	admin := k.admin(t)
	deleted, err := admin.DeleteTopics(t.Context(), topics...)
	must(t, err, deleted.Error())
	eventually(t, "the topics are gone", func() error {
		found, err := admin.ListTopics(t.Context(), topics...)
		for _, topic := range topics {
			if !errors.Is(found[topic].Err, kerr.UnknownTopicOrPartition) {
				err = errors.Join(err, errors.New(topic+" is there"))
			}
		}
		return err
	})
}

// A topicTrial is a Kafka sink of the tables NAME-invoices and NAME-loads.
type topicTrial struct {
	*typedTrial
	kafkaSystem
	topic string // Of the invoices.
}

func (t topicTrial) start(flags ...string) *process {
	return t.lab.rangefeed(t, append([]string{"sink", "kafka", "--brokers", t.Addr, "--topic-partitions=1", fmt.Sprint("--debezium=", t.debezium),
		"--name", t.name, "--tables", t.file, "--capture", t.lab.CaptureAddrs()[0], "--snapshot", "--from", t.from.String()}, flags...)...)
}

func (t topicTrial) sync(code int, saying string, flags ...string) {
	t.Helper()
	t.start(append(flags, "--until", t.lab.now(t).String())...).expectExit(t, code, saying)
}

// write gives some invoices a value, or deletes them.
func (t topicTrial) write(value string, ids ...int) {
	writes := map[string]string{}
	for _, id := range ids {
		writes[fmt.Sprint(t.name, "/invoice/", id)] = value
	}
	must(t, t.lab.commit(t.Context(), writes))
}

// compact has the cleaner run as soon as it can. It needs later records, which more sends, until gone says that it has.
func (t topicTrial) compact(more func(), gone func(*kgo.Record) bool) {
	var configs []kadm.AlterConfig
	for name, value := range map[string]string{"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"} {
		configs = append(configs, kadm.AlterConfig{Name: name, Value: &value})
	}
	_, err := t.admin(t).AlterTopicConfigs(t.Context(), configs, t.topic)
	must(t, err)
	eventually(t, "the cleaner has run", func() (err error) {
		more()
		t.consume(t, t.topic, func(r *kgo.Record) {
			if gone(r) {
				err = fmt.Errorf("the topic still has %s", r.Value)
			}
		})
		return err
	})
}

func TestKafkaVouchesOnlyForWhatItsReadersGet(t *testing.T) {
	t.Parallel()
	k, l := startKafka(t, true), startLab(t)
	run := func(title, name string, debezium bool, story func(topicTrial)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			k := kafkaSystem{Kafka: k.Kafka, debezium: debezium}
			trial := &typedTrial{T: t, lab: l, system: k, name: name, file: filepath.Join(t.TempDir(), "tables.yaml"), from: l.now(t)}
			trial.declare("amount: bigint")
			story(topicTrial{trial, k, name + "-invoices"})
		})
	}
	run("CompactionKeepsDeletesForConnect", "deletes", true, compactedDeletes)
	run("CompactionKeepsEachPartitionsCheckpoint", "marks", false, compactedCheckpoints)
	run("FirstCheckpointWaitsForAColumnThatWasAddedMeanwhile", "first", true, firstCheckpointHasEveryColumn)
	run("ColumnThatEnvelopesHaveIsCorrectedOnlyInANewTopic", "corrected", true, correctionTakesANewTopic)
	run("TopicIsLoadedAnewOnlyIfItAndItsCheckpointsAreEmpty", "anew", true, reloadNeedsEmptyTopics)
	run("TopicThatWasEmptiedStopsTheSink", "emptied", false, emptiedTopic)
	run("LargeValueSpoilsNeitherItsResendNorItsCorrection", "large", true, largePreviousValue)
	run("WhatCanNeverWorkIsRefusedAtTheStart", "never", true, func(t topicTrial) {
		start := func(flags ...string) *process {
			return l.rangefeed(t, append([]string{"sink", "kafka", "--brokers", k.Addr, "--debezium", "--name", "never", "--capture", l.CaptureAddrs()[0], "--until", "0"}, flags...)...)
		}
		start("--topic", "never", "--interval", "10m").expectExit(t, 2, "below --transaction-timeout")
		start("--topic", "never.transaction").expectExit(t, 2, "uses the topic")
		_, err := k.admin(t).CreateTopic(t.Context(), 1, -1, map[string]*string{"max.message.bytes": new("100")}, "never.progress.never.0")
		must(t, err)
		t.sync(1, "raise that topic's max.message.bytes")
	})
}

// The second delete is of an absent key, and so is a tombstone alone.
func compactedDeletes(t topicTrial) {
	t.write(`{"amount":1}`, 1, 2)
	t.write("", 2)
	t.write("", 2)
	t.write(`{"amount":"last"}`, 1)
	t.declare("n: bigint")
	t.sync(0, "")
	t.compact(func() {
		t.write(`{}`, 1)
		t.sync(0, "")
	}, func(r *kgo.Record) bool {
		return strings.Contains(string(r.Value), `"value":"{\"amount\":\"last\"}"},"source"`)
	})
	if got := linesBy(t.T, reader("Connect", t.Addr, t.topic))[t.topic]; !slices.Contains(got, "key=deletes/invoice/2\tnull") {
		t.Errorf("a connector that was away is told only %q", got)
	}
}

func compactedCheckpoints(t topicTrial) {
	t.sync(0, "", "--partition", "1/2")
	t.sync(0, "", "--partition", "0/2")
	var last int64
	t.consume(t, t.topic, func(r *kgo.Record) {
		if r.Partition == 0 {
			last = r.Offset
		}
	})
	t.compact(func() { t.sync(0, "", "--partition", "0/2") }, func(r *kgo.Record) bool { return r.Partition == 0 && r.Offset == last })
	partitions := map[string]bool{}
	t.consume(t, t.topic, func(r *kgo.Record) {
		var e event
		must(t, json.Unmarshal(r.Value, &e))
		if partitions[e.Partition] = true; string(r.Key) != "rangefeed:checkpoint:"+e.Partition { // An earlier release's topic has both in one partition.
			t.Errorf("a checkpoint of %s has the key %q", e.Partition, r.Key)
		}
	})
	sameLines(t.T, slices.Sorted(maps.Keys(partitions)), "0/2", "1/2")
}

// stopAmidTheFirstLoad leaves the first of three invoices committed, and the last one as a misfit. Where a load commits depends on its pace, so that is done by hand.
func (t topicTrial) stopAmidTheFirstLoad() {
	t.write(`{"n":1}`, 1, 2)
	t.write(`{"n":1,"amount":1.5}`, 9)
	t.from = t.lab.now(t)
	t.sync(1, "does not fit")
	file, err := os.ReadFile(t.file)
	must(t, err)
	set, err := tables.Parse(file)
	must(t, err)
	d, err := kafka.New(kafka.Config{Brokers: []string{t.Addr}, Name: t.name, Tables: set, Partitions: 1, Debezium: true, Schemas: true, TransactionTimeout: patience})
	must(t, err)
	var w sink.Writer
	var p sink.Progress
	eventually(t, "the destination opens", func() (err error) {
		w, p, err = d.Open(t.Context(), sink.Session{Name: t.name, Partition: client.Partition{Of: 1}, Schema: d.Needs().Schema, Admit: func(sink.Progress) error { return nil }})
		return err
	})
	defer w.Close()
	p.LoadedThrough = []byte(t.name + "/invoice/1")
	must(t, w.Write(t.Context(), []client.Change{{TS: p.Checkpoint, Key: p.LoadedThrough, Value: []byte(`{"n":1}`), Row: true}}), w.Commit(t.Context(), p))
}

func firstCheckpointHasEveryColumn(t topicTrial) {
	t.stopAmidTheFirstLoad()
	t.declare("n: bigint")
	t.sync(0, "again=true", "--drop", "invoices.amount")
	var marks []mark
	t.consume(t, t.topic+".checkpoints", func(r *kgo.Record) { marks = append(marks, payload[event](t, r.Value).Marks...) })
	filled := map[string]bool{}
	t.consume(t, t.topic, func(r *kgo.Record) {
		if row := payload[struct{ After struct{ N *int } }](t, r.Value); r.Offset < marks[0].Offset && row.After.N != nil {
			filled[string(r.Key)] = true
		}
	})
	if len(filled) != 3 {
		t.Errorf("at the first checkpoint, %d of 3 rows have the column", len(filled))
	}
}

func correctionTakesANewTopic(t topicTrial) {
	t.stopAmidTheFirstLoad()
	for _, columns := range []string{`amount: "bigint from value.n"`, "amount: double", `amount: "decimal(20,1)"`, "n: bigint"} {
		t.declare(columns)
		t.sync(1, "move the table to a new topic")
	}
	t.declare("amount: double")
	t.move(t.kafkaSystem)
	t.sync(1, "has had the column amount as bigint", "--resend", "invoices")
	t.declare("amount: double")
	t.sync(0, "", "--resend", "invoices")
	sameRows(t, t.column(t, t.name, "invoices2", "amount"), map[string]string{"corrected/invoice/9": "1.5"})
}

func reloadNeedsEmptyTopics(t topicTrial) {
	t.write(`{"amount":1}`, 1, 2)
	t.sync(0, "")
	t.deleteTopics(t, t.topic)
	t.sync(1, "delete topic anew-invoices.checkpoints too")
	t.sync(1, "checkpoints of an earlier", "--resend", "invoices")
	t.deleteTopics(t, t.topic+".checkpoints")

	// The refused start has made the topic again. Somebody fills it from a backup.
	c, err := kgo.NewClient(kgo.SeedBrokers(t.Addr))
	must(t, err)
	defer c.Close()
	must(t, c.ProduceSync(t.Context(), &kgo.Record{Topic: t.topic, Key: []byte("deleted since"), Value: []byte("{}")}).FirstErr())
	t.sync(1, "replaced by one with records", "--resend", "invoices")
	t.deleteTopics(t, t.topic)
	t.sync(0, "", "--resend", "invoices")
	sameRows(t, t.column(t, t.name, "invoices", "amount"), map[string]string{"anew/invoice/1": "1", "anew/invoice/2": "1"})
}

func emptiedTopic(t topicTrial) {
	t.write(`{"amount":1}`, 1)
	t.sync(0, "")
	running := t.start()
	t.lab.waitForAck(t, t.name, t.lab.now(t), running)
	var first kadm.Offsets
	first.AddOffset(t.topic, 0, 1, -1)
	deleted, err := t.admin(t).DeleteRecords(t.Context(), first)
	must(t, err, deleted.Error())
	running.expectExit(t, 1, "has lost records")
	t.sync(1, "has lost records")
	t.deleteTopics(t, t.topic)
	t.sync(0, "", "--resend", "invoices")
}

// The first value fits a record once but not twice, and the second not at all.
func largePreviousValue(t topicTrial) {
	t.write(`{"amount":100,"note":"`+strings.Repeat("x", 600<<10)+`"}`, 1)
	t.sync(0, "")
	t.sync(0, "", "--resend", "invoices")
	if got := t.total(t, t.name, "invoices", "amount").RatString(); got != "100" {
		t.Errorf("the envelopes add up to %s", got)
	}
	t.write(`{"amount":5,"note":"`+strings.Repeat("x", 2<<20)+`"}`, 1)
	t.sync(0, "a dead letter", "--dead-letter")
	t.write(`{"amount":3}`, 1)
	t.sync(0, "")
	sameRows(t, t.column(t, t.name, "invoices", "amount"), map[string]string{"large/invoice/1": "3"})
}
