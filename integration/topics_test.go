//go:build integration

package integration

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestKafkaKeepsItsSnapshotAndRefusesATopicThatHasVanished(test *testing.T) {
	test.Parallel()
	k := startKafka(test, true)
	t := &typedTrial{T: test, lab: startLab(test), system: k, name: "gone", file: filepath.Join(test.TempDir(), "tables.yaml")}
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.MetadataMinAge(10*time.Millisecond))
	must(t, err)
	defer c.Close()
	const topic, advice = "gone-invoices", "--resend invoices"
	admin := kadm.NewClient(c)
	vanish := func() {
		_, err := admin.DeleteTopic(t.Context(), topic)
		must(t, err)
	}
	sync := func(code int, saying string, flags ...string) {
		t.Helper()
		t.start(append(flags, "--until", t.lab.now(t).String())...).expectExit(t, code, saying)
	}
	// A new topic must begin with a snapshot, as if the table had just been added.
	reloaded := func() {
		t.Helper()
		rows := 0
		k.consume(t, topic, func(r *kgo.Record) {
			if rows++; !strings.Contains(string(r.Value), `"op":"r"`) {
				t.Fatalf("the topic has %s", r.Value)
			}
		})
		if want := len(t.lab.scan(t, "gone/invoice/", t.lab.now(t))); rows != want {
			t.Fatalf("the topic has %d rows, and the store %d", rows, want)
		}
	}
	t.declare(`amount: "decimal(19,2)"`)
	must(t, t.bill(1, 2, 3, 4, 5, 6, 7, 8))
	t.from = t.lab.now(t)
	sync(0, "")
	described, err := admin.DescribeTopicConfigs(t.Context(), topic)
	must(t, err)
	for _, config := range described[0].Configs {
		if strings.HasPrefix(config.Key, "retention.") && config.MaybeValue() != "-1" {
			t.Errorf("%s is %s", config.Key, config.MaybeValue())
		}
	}

	vanish()
	for range 2 {
		sync(1, advice)
	}
	if found, err := admin.ListTopics(t.Context(), topic); err != nil || !errors.Is(found[topic].Err, kerr.UnknownTopicOrPartition) {
		t.Fatalf("the refused sink left the topic as %+v, %v", found[topic], err)
	}
	sync(0, "", "--resend", "invoices")
	reloaded()

	// Under a running sink, and back at once, as when a reader asks for it.
	running := t.start()
	t.lab.waitForAck(t, t.name, t.lab.now(t), running)
	vanish()
	_, err = admin.CreateTopic(t.Context(), topicPartitions, -1, nil, topic)
	must(t, err)
	running.expectExit(t, 1, advice)
	sync(1, advice)
	sync(0, "the topic deletes old records", "--resend", "invoices")
	reloaded()

	// The order is stored at the start, so a sink that is killed goes on without it.
	for first := 0; first < 20_000; first += 5000 {
		writes := map[string]string{}
		for id := range 5000 {
			writes[fmt.Sprint("gone/invoice/", first+id)] = `{"amount":1}`
		}
		must(t, t.lab.commit(t.Context(), writes))
	}
	sync(0, "")
	vanish()
	killed := t.start("--resend", "invoices")
	eventually(t, "the load has begun", func() error { return atLeast(strings.Count(killed.output(), "loading a snapshot"), 1) })
	killed.kill()
	sync(0, "")
	reloaded()
}

func TestKafkasCheckpointsSayWhatTheTopicLacks(test *testing.T) {
	test.Parallel()
	k := startKafka(test, true)
	t := &typedTrial{T: test, lab: startLab(test), system: k, name: "lacks", file: filepath.Join(test.TempDir(), "tables.yaml")}
	t.declare(`amount: "decimal(9,2)"`)
	t.from = t.lab.now(t)
	var seen int
	for _, step := range []struct {
		amounts              []string
		refused, outstanding int
	}{{[]string{"1"}, 0, 0}, {[]string{"1.005"}, 1, 1}, {nil, 0, 1}, {[]string{"2.005", "2"}, 1, 0}} {
		for _, amount := range step.amounts {
			must(t, t.lab.commit(t.Context(), map[string]string{"lacks/invoice/1": `{"amount":` + amount + `}`}))
		}
		t.start("--dead-letter", "--until", t.lab.now(t).String()).expectExit(t, 0, "")
		var refused []int
		var outstanding int
		k.consume(t, "lacks-invoices.checkpoints", func(r *kgo.Record) {
			c := payload[struct {
				Refused     int
				DeadLetters int `json:"dead_letters"`
			}](t, r.Value)
			refused, outstanding = append(refused, c.Refused), c.DeadLetters
		})
		var total int
		for _, n := range refused[seen:] {
			total += n
		}
		if total != step.refused || outstanding != step.outstanding {
			t.Errorf("after %v, the checkpoints say that %d were refused and %d are outstanding", step.amounts, total, outstanding)
		}
		seen = len(refused)
	}
}
