//go:build integration

package sinks

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestTopicsThatAnEarlierReleaseBegan(t *testing.T) {
	t.Parallel()
	registry, k, l := outside.StartRegistry(t), outside.StartKafka(t), startLab(t)
	earlier := l
	earlier.binary = outside.Earlier(t, "c8955f36")
	story := func(title string, tell func(*testing.T)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			tell(t)
		})
	}
	run := func(t *testing.T, l lab, topic string, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--brokers", k.Addr, "--topic", topic, "--prefix", topic + "/", "--topic-partitions=4"}, flags...)...)
	}
	const first, second = "--partition=0/2", "--partition=1/2"

	story("a single sink goes on", func(t *testing.T) {
		l.commitToAll(t, "single", "1")
		run(t, earlier, "single").exits(0, "")
		l.commitToAll(t, "single", "2")
		run(t, l, "single").exits(0, "")
		placementOf(t, k, "single").expect(t, 4, true, "2")
	})
	story("partitions that several wrote are kept on request, and then loaded again", func(t *testing.T) {
		l.commitToAll(t, "shared", "1")
		run(t, earlier, "shared", first).exits(0, "")
		run(t, l, "shared", second).exits(1, "--keep-old-topics") // It has no progress of its own.
		run(t, earlier, "shared", second).exits(0, "")
		l.commitToAll(t, "shared", "2")
		run(t, l, "shared", first).exits(1, "delete topic shared, and start each partition of the sink with --resend shared")
		run(t, l, "shared", first, "--keep-old-topics").exits(0, "")
		run(t, earlier, "shared", second).exits(0, "")
		l.commitToAll(t, "shared", "3")
		run(t, l, "shared", first).exits(0, "")
		run(t, l, "shared", second, "--keep-old-topics").exits(0, "")
		placementOf(t, k, "shared").expect(t, 4, false, "3")
	})
	story("partitions that several wrote are loaded again", func(t *testing.T) {
		l.commitToAll(t, "anew", "1")
		for _, half := range []string{first, second} {
			run(t, earlier, "anew", half).exits(0, "")
		}
		deleteTopics(t, k, "anew")
		run(t, l, "anew", first, "--resend=anew").exits(0, "")
		run(t, earlier, "anew", second, "--resend=anew").exits(1, "own_partitions")
		l.commitToAll(t, "anew", "2")
		l.commitToAll(t, "anew", "3")
		run(t, l, "anew", second, "--resend=anew").exits(0, "")
		run(t, l, "anew", first).exits(0, "")
		placementOf(t, k, "anew").expect(t, 4, true, "3")
	})

	typed := func(t *testing.T, l lab, name, columns string, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--name", name, "--brokers", k.Addr,
			"--tables", tablesFile(t, `tables: {`+name+`: {prefix: `+name+`/, columns: {`+columns+`}}}`)}, flags...)...)
	}
	avro := func(t *testing.T, l lab, name, columns string, flags ...string) process {
		return typed(t, l, name, columns, append(flags, "--format=avro", "--schema-registry", registry)...)
	}
	expectLast := func(t *testing.T, topic, want string) {
		t.Helper()
		lines := readAvro(t, k, registry, topic)
		if _, after, _ := strings.Cut(lines[len(lines)-1], `"after"`); !strings.Contains(after, want) {
			t.Errorf("the last record lacks %s: %s", want, lines[len(lines)-1])
		}
	}
	const value = `{"n":1,"at":"2027-01-04T05:06:07.000008Z","due":"2027-01-04T05:06:07.008Z"}`
	const at, due = `"at": "2027-01-04 05:06:07.000008+00:00"`, `"due": "2027-01-04 05:06:07.008000+00:00"`

	story("Avro without times goes on", func(t *testing.T) {
		l.commit(t, "plain/1", value)
		avro(t, earlier, "plain", "n: bigint").exits(0, "")
		avro(t, l, "plain", "n: bigint, due: timestamp").exits(0, "")
		expectLast(t, "plain", due)
	})
	story("Avro's microseconds are kept on request, and then moved", func(t *testing.T) {
		l.commit(t, "times/1", value)
		avro(t, earlier, "times", "at: timestamp").exits(0, "")
		avro(t, l, "times", "at: timestamp").exits(1, "move the table to a new topic")
		avro(t, l, "times", "at: timestamp", "--keep-old-topics").exits(0, "")
		const both = "at: timestamp, due: timestamp"
		avro(t, l, "times", both).exits(0, "")
		expectLast(t, "times", at+", "+due)

		deleteTopics(t, k, "times")
		avro(t, l, "times", both, "--resend=times").exits(1, "has had the column at in microseconds")
		l.catchUp(t, "kafka", "--name=times", "--brokers", k.Addr, "--format=avro", "--schema-registry", registry, "--resend=times",
			"--tables", tablesFile(t, `tables: {times: {prefix: times/, topic: times2, columns: {at: text, due: timestamp}}}`)).exits(0, "")
		expectLast(t, "times2", `"at": "2027-01-04T05:06:07.000008Z", `+due)
	})
	story("its columns keep their types, and those that it dropped stay null", func(t *testing.T) {
		l.commit(t, "fees/1", `{"amount":1,"n":1,"m":"many"}`)
		typed(t, earlier, "fees", narrowAmount+", n: bigint", "--debezium").exits(0, "")
		typed(t, earlier, "fees", narrowAmount, "--debezium", "--drop=fees.n").exits(0, "")
		typed(t, l, "fees", wideAmount, "--debezium").exits(1, "has had the column amount")
		deleteTopics(t, k, "fees")
		typed(t, l, "fees", narrowAmount+", m: bigint", "--debezium", "--resend=fees").exits(1, "does not fit")
		typed(t, l, "fees", wideAmount, "--debezium").exits(1, "has had the column amount")
		typed(t, l, "fees", narrowAmount, "--debezium").exits(0, "")
		if records := consume(t, k, "fees"); len(records) != 1 || !strings.Contains(string(records[0].Value), `"field":"n"`) {
			t.Errorf("the topic has %v", records)
		}
	})
}
