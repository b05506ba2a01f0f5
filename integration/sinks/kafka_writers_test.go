//go:build integration

package sinks

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

const keysOfATopic = 60

// commitToAll changes each of a topic's keys in one transaction.
func (l lab) commitToAll(t *testing.T, topic, value string) {
	var pairs []string
	for i := range keysOfATopic {
		pairs = append(pairs, fmt.Sprint(topic, "/", i), value)
	}
	l.commit(t, pairs...)
}

// A placement is what a topic in the feed's format shows of its writers.
type placement struct {
	partitions int
	inOrder    bool // Whether no partition has a timestamp after a later one.
	last       map[string]string
}

// placementOf requires that each key has one partition.
func placementOf(t *testing.T, k *outside.Kafka, topic string) placement {
	t.Helper()
	p, homes, latest := placement{inOrder: true, last: map[string]string{}}, map[string]int32{}, map[int32]client.Timestamp{}
	for _, r := range consume(t, k, topic) {
		var line struct {
			Key, Value string
			TS         client.Timestamp
		}
		must(t, json.Unmarshal(r.Value, &line))
		p.inOrder = p.inOrder && (line.TS == 0 || line.TS >= latest[r.Partition])
		if latest[r.Partition] = max(latest[r.Partition], line.TS); line.Key == "" {
			continue
		}
		if home, seen := homes[line.Key]; seen && home != r.Partition {
			t.Fatalf("key %s is in the partitions %d and %d", line.Key, home, r.Partition)
		}
		homes[line.Key], p.last[line.Key] = r.Partition, line.Value
	}
	p.partitions = len(latest)
	return p
}

func (p placement) expect(t *testing.T, partitions int, inOrder bool, value string) {
	t.Helper()
	if p.partitions != partitions || p.inOrder != inOrder || len(p.last) != keysOfATopic {
		t.Errorf("the topic has %d keys in %d partitions, which are in order: %t", len(p.last), p.partitions, p.inOrder)
	}
	for key, last := range p.last {
		if last != value {
			t.Fatalf("key %s ends with %s, want %s", key, last, value)
		}
	}
}

// Each partition of the sink copies two commits while the others are stopped, which is what made Flink's windows drop rows.
func TestEachPartitionOfATopicIsInCommitOrder(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
	must(t, err)
	t.Cleanup(c.Close)
	admin := kadm.NewClient(c)
	run := func(t *testing.T, topic string, i int, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--brokers", k.Addr, "--topic", topic, "--prefix", topic + "/", fmt.Sprintf("--partition=%d/3", i)}, flags...)...)
	}
	copyInTurn := func(t *testing.T, topic string, flags ...string) {
		for _, values := range [][]string{{"1"}, {"2", "3"}} {
			for _, value := range values {
				l.commitToAll(t, topic, value)
			}
			for i := range 3 {
				run(t, topic, i, flags...).exits(0, "")
			}
		}
	}
	grow := func(t *testing.T, topic string, to int) {
		grown, err := admin.UpdatePartitions(t.Context(), to, topic)
		must(t, err, grown.Error())
		eventually(t, func() error {
			found, err := admin.Metadata(t.Context(), topic)
			if err == nil && len(found.Topics[topic].Partitions) != to {
				return fmt.Errorf("the topic has %v", found.Topics[topic].Partitions)
			}
			return err
		})
	}
	for asked, want := range map[int]int{-1: 3, 1: 3, 4: 4} {
		t.Run(fmt.Sprint("the sink is asked for ", asked), func(t *testing.T) {
			t.Parallel()
			topic := fmt.Sprint("asked", asked)
			copyInTurn(t, topic, fmt.Sprint("--topic-partitions=", asked))
			placementOf(t, k, topic).expect(t, want, true, "3")
		})
	}
	t.Run("a user's topic has too few, and later gains more", func(t *testing.T) {
		t.Parallel()
		_, err := admin.CreateTopic(t.Context(), 2, -1, map[string]*string{"flush.messages": new("1")}, "own")
		must(t, err)
		run(t, "own", 0).exits(1, "--alter --topic own --partitions 3")
		grow(t, "own", 3)
		copyInTurn(t, "own")
		placementOf(t, k, "own").expect(t, 3, true, "3")
		grow(t, "own", 6)
		run(t, "own", 1).exits(1, "keys would move")
	})
}
