//go:build integration

package sinks

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// The test runs no connector. It shows what is kept from one.
func TestNoConnectorIsSentMoreDigitsUntilItsTableHasThem(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	run := func(columns string, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--name=connect", "--debezium", "--brokers", k.Addr, loadsWith(t, columns)}, flags...)...)
	}
	amount := func(scale int) string { return fmt.Sprintf(`amount: "decimal(%d,%d)"`, 10+scale, scale) }
	expectWide := func(want int) {
		t.Helper()
		var got int
		for _, r := range consume(t, k, "loads") {
			if strings.Contains(string(r.Value), `"scale":"3"`) {
				got++
			}
		}
		if got != want {
			t.Errorf("%d records have a second scale, want %d", got, want)
		}
	}
	run(amount(1)).exits(0, "")
	l.commit(t, "load/1", `{"amount":1}`)
	run(amount(2)).exits(0, "") // No record has had the first scale.

	l.commit(t, "load/1", `{"amount":12.505}`)
	run(amount(3)).exits(1, "--reader-scale loads.amount=3")
	expectWide(0)
	run(amount(3), "--reader-scale", "loads.amount=3").exits(0, "")
	expectWide(1)

	run(amount(4), "--reader-scale", "loads.amount=3").exits(1, "under a new name")
	run(amount(3)+`, exact: "decimal(14,4) from value.amount"`).exits(0, "")
}

func TestAConnectorsTableOutlastsADeletedTopic(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	run := func(columns string, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--name=connect", "--debezium", "--brokers", k.Addr, loadsWith(t, columns)}, flags...)...)
	}
	const narrow, wide, refusal = `amount: "decimal(12,2)"`, `amount: "decimal(13,3)"`, "--reader-scale loads.amount=3"
	l.commit(t, "load/1", `{"amount":1,"n":"many"}`)
	run(narrow).exits(0, "")
	l.commit(t, "load/1", `{"amount":12.505}`)
	deleteTopics(t, k, "loads")
	run(wide, "--resend=loads").exits(1, refusal)

	// While the new topic's load is stuck at its first row, the columns may otherwise change in any way.
	run(narrow+", n: bigint", "--resend=loads").exits(1, "does not fit")
	run(wide).exits(1, refusal)
	run("amount: double", "--reader-type=loads.amount=text").exits(1, "--reader-type loads.amount=double")
	run("n: bigint").exits(1, "does not fit")
	run(wide).exits(1, refusal)
	if records := consume(t, k, "loads"); len(records) > 0 {
		t.Fatalf("the new topic has %s", records[0].Value)
	}

	run(wide, "--reader-scale", "loads.amount=3").exits(0, "")
	run(wide).exits(0, "")
	if records := consume(t, k, "loads"); len(records) != 2 || !strings.Contains(string(records[1].Value), `"amount":12.505,`) {
		t.Errorf("the new topic has %v", records)
	}

	fees := func(table, columns string, flags ...string) process {
		file := tablesFile(t, fmt.Sprintf(`tables: {%s: {topic: fees, prefix: fee/, columns: {%s}}}`, table, columns))
		return l.catchUp(t, append([]string{"kafka", "--name=renamed", "--debezium", "--brokers", k.Addr, "--tables", file}, flags...)...)
	}
	l.commit(t, "fee/1", `{"amount":1,"n":"many"}`)
	fees("fees", narrow).exits(0, "")
	deleteTopics(t, k, "fees")
	fees("fees", narrow+", n: bigint", "--resend=fees").exits(1, "does not fit")
	renamed := fees("dues", wide, "--drop=fees")
	if renamed.Wait() == nil {
		knownbug.Excuse(t, "A Kafka table that is dropped and described anew under another name can give its topic a wider decimal unasked", "the sink has sent more digits with no flag")
	} else if !strings.Contains(renamed.output(), "--reader-scale dues.amount=3") {
		t.Errorf("the sink says:\n%s", renamed.output())
	}
}

// A connector's upsert sets only the fields of a record's schema.
func TestAColumnThatLeavesAtAReloadStaysInTheSchemaAsANull(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	run := func(columns string, flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--name=connect", "--debezium", "--brokers", k.Addr, loadsWith(t, columns)}, flags...)...)
	}
	l.commit(t, "load/1", `{"n":1,"m":"many"}`)
	run("n: bigint").exits(0, "")
	deleteTopics(t, k, "loads")
	run("n: bigint, m: bigint", "--resend=loads").exits(1, "does not fit")
	run("m: text", "--reader-type=loads.m=text").exits(0, "")
	l.commit(t, "load/1", `{"n":2,"m":"more"}`)
	run("m: text").exits(0, "")
	records := consume(t, k, "loads")
	if len(records) != 2 {
		t.Fatalf("the new topic has %d records", len(records))
	}
	for _, r := range records {
		if value := string(r.Value); !strings.Contains(value, `"field":"n"`) || regexp.MustCompile(`"n":\d`).MatchString(value) {
			t.Errorf("a connector would not clear the column for %s", value)
		}
	}
}
