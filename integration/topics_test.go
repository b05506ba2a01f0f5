//go:build integration

package integration

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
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
		deleted, err := admin.DeleteTopics(t.Context(), topic, topic+".checkpoints")
		must(t, err, deleted.Error())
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

func TestKafkaSendsADeadLetterOnceToATopicThatIsLoadedAnew(test *testing.T) {
	test.Parallel()
	k := startKafka(test, true)
	t := &typedTrial{T: test, lab: startLab(test), system: k, name: "anew", file: filepath.Join(test.TempDir(), "tables.yaml")}
	t.declare(`amount: "decimal(12,2)"`)
	t.from = t.lab.now(t)
	must(t, t.lab.commit(t.Context(), map[string]string{"anew/invoice/1": `{"amount":0.001}`, "anew/invoice/2": `{"amount":0.0002}`}))
	until := t.lab.now(t).String()
	t.start("--dead-letter", "--until", until).expectExit(t, 0, "a dead letter")

	k.deleteTopics(t, "anew-invoices", "anew-invoices.checkpoints")
	t.declare(`amount: "decimal(13,3)"`) // No record has had the first type.
	t.start("--dead-letter", "--until", until, "--resend", "invoices").expectExit(t, 0, "")
	var records []string
	k.consume(t, "anew-invoices", func(r *kgo.Record) { records = append(records, string(r.Value)) })
	if len(records) != 1 {
		t.Errorf("for the one invoice that now fits, the topic has %q", records)
	}
	sameLines(test, k.deadLetters(t, t.name, ""), "anew/invoice/2")
}

func TestKafkaRefusesATopicThatHasLostRecords(test *testing.T) {
	test.Parallel()
	k := startKafka(test, false)
	t := &typedTrial{T: test, lab: startLab(test), system: k, name: "lost", file: filepath.Join(test.TempDir(), "tables.yaml")}
	t.declare("n: bigint")
	t.from = t.lab.now(t)
	must(t, t.lab.commit(t.Context(), numbered("lost/invoice/1", 0, 100, 30)))
	until := t.lab.now(t).String()
	t.start("--until", until).expectExit(t, 0, "")
	for _, topic := range []string{"lost-invoices", "lost-loads", "lost.progress.lost.0"} {
		k.consume(t, topic, func(*kgo.Record) {}) // This waits for the commit's markers, which the crash might leave unwritten.
	}
	k.Crash()
	k.LoseRecords("lost-invoices", 1)
	k.Start()
	t.start("--until", until).expectExit(t, 1, "has lost records")
	t.start("--until", until, "--resend", "invoices").expectExit(t, 1, "has lost records")

	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
	must(t, err)
	defer c.Close()
	_, err = kadm.NewClient(c).DeleteTopic(t.Context(), "lost-invoices")
	must(t, err)
	eventually(t, "the topic is loaded again", func() error {
		s := t.start("--until", until, "--resend", "invoices")
		if <-s.exited; !s.cmd.ProcessState.Success() { // The broker may not have heard of the deletion yet.
			return errors.New(s.output())
		}
		return nil
	})
	must(t, atLeast(len(k.column(t, t.name, "invoices", "n")), 100))
}

// Later records make the topic as long as it was: a sibling's, or those of the sink itself, which has run on.
func TestKafkaRefusesATopicWhoseLostRecordsHaveBeenMadeUpFor(t *testing.T) {
	t.Parallel()
	k := startKafka(t, false)
	hands := map[string]*hand{}
	for _, name := range []string{"stopped", "running", "sound"} {
		hands[name] = takeOver(t, k.destination(t, name), "first")
		must(t, hands[name].apply(1, put(1, "a", "1"), put(1, "b", "1")))
		k.consume(t, name, func(*kgo.Record) {}) // These wait for the markers.
		k.consume(t, name+".progress.byhand.0", func(*kgo.Record) {})
	}
	k.Crash()
	for partition := range topicPartitions {
		k.LoseRecords("stopped", partition)
		k.LoseRecords("running", partition)
	}
	k.Start()
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	must(t, err)
	defer c.Close()
	for i := range int32(10 * topicPartitions) {
		must(t, c.ProduceSync(t.Context(), &kgo.Record{Topic: "stopped", Partition: i % topicPartitions}).FirstErr())
	}
	if hands["running"].apply(2, put(2, "a", "2"), put(2, "b", "2")) == nil {
		t.Error("the running sink has committed a checkpoint on top of the loss")
	}
	for name := range hands {
		if _, refused := openUnlessLost(t, k.destination(t, name)); refused == (name == "sound") {
			t.Errorf("the topic %s is refused: %t", name, refused)
		}
	}
}

// openUnlessLost returns the progress that takeOver has stored, or that the destination refuses to go on for records that were lost.
func openUnlessLost(t *testing.T, d sink.Destination) (p sink.Progress, refused bool) {
	session := sink.Session{Name: "byhand", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }}
	eventually(t, "the destination opens or refuses", func() (err error) {
		var w sink.Writer
		if w, p, err = d.Open(t.Context(), session); err == nil {
			w.Close()
		} else if refused = strings.Contains(err.Error(), "has lost records"); !refused {
			return err
		}
		return nil
	})
	return p, refused
}

func TestKafkaNoticesThatItsProgressAloneWasSetBack(t *testing.T) {
	t.Parallel()
	const progress = "back.progress.byhand.0"
	k := startKafka(t, false)
	h := takeOver(t, k.destination(t, "back"), "first")
	must(t, h.apply(1, put(1, "a", "1")))
	size := k.Size(progress, 0)
	must(t, h.apply(2, put(2, "a", "2")))
	k.Crash()
	k.SetBack(progress, 0, size)
	k.Start()
	if p, refused := openUnlessLost(t, k.destination(t, "back")); !refused && p.Checkpoint != 2 {
		t.Errorf("the sink goes on from %d, though the topic has the changes up to 2", p.Checkpoint)
	}
}

// The later checkpoints name offsets that the table's topic would now give to other records.
func TestKafkaNoticesThatAllButItsSideTopicsWereSetBack(t *testing.T) {
	t.Parallel()
	k := startKafka(t, true)
	type partition struct {
		topic string
		index int
	}
	ahead, sizes := map[string]string{"checkpoints": ".checkpoints", "boundaries": ".transaction", "whole": "nothing"}, map[partition]int64{}
	alone := takeOver(t, k.destination(t, "alone"), "first") // Here it is the other way round.
	must(t, alone.apply(1, put(1, "a", "1")))
	sizes[partition{"alone.transaction", 0}] = k.Size("alone.transaction", 0)
	must(t, alone.apply(2, put(2, "a", "2")))
	for name := range ahead {
		h := takeOver(t, k.destination(t, name), "first")
		must(t, h.apply(1, put(1, "a", "1")))
		for suffix, partitions := range map[string]int{"": topicPartitions, ".progress.byhand.0": 1, ".checkpoints": 1, ".transaction": 1} {
			for i := 0; i < partitions && suffix != ahead[name]; i++ {
				sizes[partition{name + suffix, i}] = k.Size(name+suffix, i)
			}
		}
		must(t, h.apply(2, put(2, "a", "2")))
	}
	k.Crash()
	for p, size := range sizes {
		k.SetBack(p.topic, p.index, size)
	}
	k.Start()
	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
	must(t, err)
	defer c.Close()
	for name, suffix := range ahead {
		if _, refused := openUnlessLost(t, k.destination(t, name)); refused == (name == "whole") {
			t.Errorf("with %s ahead of the progress, the sink is refused: %t", suffix, refused)
		} else if refused {
			_, err := kadm.NewClient(c).DeleteTopic(t.Context(), name+suffix)
			must(t, err, takeOver(t, k.destination(t, name), "second").apply(2, put(2, "a", "2")))
		}
	}
	if _, refused := openUnlessLost(t, k.destination(t, "alone")); !refused {
		t.Error("the sink goes on though its topic of transactions alone has been set back")
	}
	_, err = kadm.NewClient(c).DeleteTopic(t.Context(), "alone.transaction")
	must(t, err, takeOver(t, k.destination(t, "alone"), "second").apply(3, put(3, "a", "3")))
}

// Each sink has two partitions, and only what the first one has committed may count against it.
func TestKafkaTellsLostProgressFromAbortsAndSiblings(t *testing.T) {
	t.Parallel()
	k, l := startKafka(t, true), startLab(t)
	trials := map[string]*typedTrial{}
	sync := func(name, partition string, code int, saying string, flags ...string) {
		t.Helper()
		trials[name].start(append(flags, "--partition", partition, "--until", l.now(t).String())...).expectExit(t, code, saying)
	}
	var size int64
	for _, name := range []string{"sound", "back", "emptied"} {
		trial := &typedTrial{T: t, lab: l, system: k, name: name, file: filepath.Join(t.TempDir(), "tables.yaml"), from: l.now(t)}
		trials[name] = trial
		trial.declare(`amount: "decimal(19,2)"`)
		sync(name, "0/2", 0, "")
		must(t, trial.bill(1, 2, 3, 4, 5, 6, 7, 8))
		if name == "back" {
			size = k.Size("back.progress.back.0", 0)
		}
		if name != "sound" {
			sync(name, "0/2", 0, "")
		}
		sync(name, "1/2", 0, "")
	}
	// The first partition is killed amid a transaction, and the second stays in one.
	for _, id := range []string{"rangefeed.sound.sound.0", "rangefeed.sound.sound.1"} {
		c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr), kgo.TransactionalID(id), kgo.TransactionTimeout(10*time.Minute))
		must(t, err)
		defer c.Close()
		must(t, c.BeginTransaction())
		for i := range 8 {
			key := fmt.Appendf(nil, `{"payload":{"key":"sound/invoice/%d"}}`, i)
			must(t, c.ProduceSync(t.Context(), &kgo.Record{Topic: "sound-invoices", Key: key}).FirstErr())
		}
	}
	k.Crash()
	k.SetBack("back.progress.back.0", 0, size)
	k.LoseRecords("emptied.progress.emptied.0", 0)
	k.Start()
	sync("sound", "0/2", 0, "")
	sync("emptied", "0/2", 1, "would repeat changes")
	sync("back", "1/2", 0, "")
	sync("back", "0/2", 1, "would repeat changes")

	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
	must(t, err)
	defer c.Close()
	for _, topic := range []string{"back-invoices", "back-loads", "back-invoices.checkpoints", "back-loads.checkpoints", "back.transaction"} {
		_, err = kadm.NewClient(c).DeleteTopic(t.Context(), topic)
		must(t, err)
	}
	for _, partition := range []string{"0/2", "1/2"} {
		eventually(t, "the topics are loaded again", func() error {
			s := trials["back"].start("--partition", partition, "--until", l.now(t).String(), "--resend", "invoices", "--resend", "loads")
			if <-s.exited; !s.cmd.ProcessState.Success() { // The broker may not have heard of the deletion yet.
				return errors.New(s.output())
			}
			return nil
		})
	}
	must(t, atLeast(len(k.column(t, "back", "invoices", "amount")), len(l.scan(t, "back/invoice/", l.now(t)))))
}

// The sink had seen the commit's marker before it was lost. Its next transaction is aborted for the change of leader.
func TestKafkaNoticesThatALostMarkerHasUndoneACommit(t *testing.T) {
	t.Parallel()
	k := startKafka(t, true)
	hands := map[string]*hand{}
	for _, name := range []string{"last", "earlier"} {
		hands[name] = takeOver(t, k.destination(t, name), "first")
		must(t, hands[name].apply(1, put(1, "a", "1")))
	}
	must(t, hands["earlier"].apply(2))
	written := map[string]int{}
	for name := range hands {
		k.consume(t, name, func(r *kgo.Record) { written[name] = int(r.Partition) })
	}
	k.Crash()
	for name := range hands {
		k.LoseMarker(name, written[name])
	}
	k.Start()
	for name, h := range hands {
		size := k.Size(name, written[name])
		must(t, h.Write(t.Context(), []client.Change{put(3, "a", "3")}))
		eventually(t, "the broker has the record", func() error { return atLeast(int(k.Size(name, written[name])-size), 1) })
		p, refused := openUnlessLost(t, k.destination(t, name))
		var got int
		k.consume(t, name, func(*kgo.Record) { got++ })
		if !refused && got != 1 {
			t.Errorf("the sink %s goes on from %d, though readers find %d changes", name, p.Checkpoint, got)
		}
	}
}

func TestOfTwoKafkaSinksThatFindATopicEmptyOnlyOneTakesIt(t *testing.T) {
	t.Parallel()
	k := startKafka(t, false)
	open := func(name string) (err error) {
		d, err := kafka.New(kafka.Config{Brokers: []string{k.Addr}, Name: name, Tables: tables.Default("shared"), Partitions: 1, TransactionTimeout: patience})
		must(t, err)
		session := sink.Session{Name: name, Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }}
		eventually(t, name+" is admitted or refused", func() error {
			var w sink.Writer
			if w, _, err = d.Open(t.Context(), session); err == nil {
				t.Cleanup(w.Close)
			} else if !strings.Contains(err.Error(), "another sink") {
				return err
			}
			return nil
		})
		return err
	}
	must(t, open("first")) // It has written nothing yet.
	if open("second") == nil {
		t.Error("both sinks may write to the topic")
	}
	must(t, open("first"))

	c, err := kgo.NewClient(kgo.SeedBrokers(k.Addr))
	must(t, err)
	defer c.Close()
	_, err = kadm.NewClient(c).DeleteTopic(t.Context(), "shared")
	must(t, err)
	eventually(t, "the claim has gone with the topic", func() error { return open("second") })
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

	// A key that is reserved for checkpoints is a letter only until it is deleted.
	const reserved = "rangefeed:checkpoint:0/2"
	partition := client.Partition{Of: 2}
	if !partition.Contains([]byte(reserved)) {
		partition.Index = 1
	}
	for i, value := range []string{"mine", ""} {
		must(t, t.lab.commit(t.Context(), map[string]string{reserved: value}))
		t.lab.rangefeed(t, "sink", "kafka", "--brokers", k.Addr, "--topic", "reserved", "--prefix", "rangefeed:", "--dead-letter", "--capture", t.lab.CaptureAddrs()[0],
			"--partition", fmt.Sprintf("%d/2", partition.Index), "--until", t.lab.now(t).String()).expectExit(t, 0, "")
		var last sink.Progress
		k.consume(t, fmt.Sprint("reserved.progress.reserved.", partition.Index), func(r *kgo.Record) {
			last = sink.Progress{}
			must(t, json.Unmarshal(r.Value, &last))
		})
		if len(last.Letters) != 1-i {
			t.Errorf("after the value %q, the letters are %v", value, last.Letters)
		}
	}
}
