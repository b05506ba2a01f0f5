//go:build integration

package sinks

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

const narrowAmount, wideAmount = `amount: "decimal(12,2)"`, `amount: "decimal(13,3)"`

// An envelopes is a Debezium sink of one table, whose keys begin with the sink's first name.
type envelopes struct {
	*testing.T
	lab
	k                          *outside.Kafka
	prefix, name, table, topic string
}

func (e *envelopes) run(columns string, flags ...string) process {
	file := tablesFile(e, fmt.Sprintf(`tables: {%s: {topic: %s, prefix: %s, columns: {%s}}}`, e.table, e.topic, e.prefix, columns))
	return e.catchUp(e, append([]string{"kafka", "--name", e.name, "--debezium", "--brokers", e.k.Addr, "--tables", file}, flags...)...)
}

func (e *envelopes) write(value string) { e.commit(e, e.prefix+"1", value) }

// expectAmounts requires that the topic's rows have had exactly these.
func (e *envelopes) expectAmounts(want string) {
	e.Helper()
	var got []string
	for _, r := range consume(e, e.k, e.topic) {
		got = append(got, regexp.MustCompile(`"after":\{[^}]*?"amount":([^,]*),`).FindStringSubmatch(string(r.Value))[1])
	}
	if strings.Join(got, " ") != want {
		e.Errorf("topic %s has the amounts %v, want %s", e.topic, got, want)
	}
}

// The stories run no connector. They show what is kept from one, whose table is named after the topic and outlasts it.
func TestATopicsColumnsKeepTheirTypes(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	const refusal = "has had the column amount as decimal(12,2)"
	story := func(title, name string, tell func(*envelopes)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			tell(&envelopes{t, l, k, name + "/", name, name, name})
		})
	}
	story("a wider column takes a new topic", "wider", func(e *envelopes) {
		e.run(`amount: "decimal(11,1)"`).exits(0, "")
		e.write(`{"amount":1}`)
		e.run(narrowAmount).exits(0, "") // No record has had the first type.
		e.write(`{"amount":12.505}`)
		e.run(wideAmount).exits(1, refusal)
		e.run(`amount: "decimal(14,2)"`).exits(1, refusal) // Flink makes null of what has too many digits.
		e.expectAmounts("1.00")

		e.topic = "wider2"
		e.run(wideAmount, "--resend=wider").exits(1, "delete the topics wider and wider.checkpoints")
		deleteTopics(e.T, k, "wider")
		e.run(wideAmount).exits(1, "--resend wider")
		e.run(wideAmount, "--resend=wider").exits(0, "")
		e.run(wideAmount+`, exact: "decimal(14,4) from value.amount"`).exits(0, "")
		e.expectAmounts("1.000 12.505 12.505")

		e.topic = "wider"
		e.run(narrowAmount, "--resend=wider").exits(1, "if this tables file is an old one")
	})
	story("a topic is loaded again", "again", func(e *envelopes) {
		e.write(`{"amount":1,"n":"many"}`)
		e.run(narrowAmount).exits(0, "")
		e.write(`{"amount":12.505}`)
		deleteTopics(e.T, k, "again")
		e.run(wideAmount, "--resend=again").exits(1, refusal)

		// While the new topic's load is stuck at its first row, the columns may otherwise change in any way.
		e.run(narrowAmount+", n: bigint", "--resend=again").exits(1, "does not fit")
		e.run(wideAmount).exits(1, refusal)
		e.run("amount: double").exits(1, refusal)
		e.run("n: bigint").exits(1, "does not fit")
		e.run(wideAmount).exits(1, refusal)
		e.expectAmounts("")
	})
	story("another table or another sink takes the topic", "renamed", func(e *envelopes) {
		e.write(`{"amount":1,"n":"many"}`)
		e.run(narrowAmount).exits(0, "")
		deleteTopics(e.T, k, "renamed")
		e.run(narrowAmount+", n: bigint", "--resend=renamed").exits(1, "does not fit")
		e.table = "dues"
		e.run(wideAmount, "--drop=renamed").exits(1, refusal)
		e.name = "another"
		e.run(wideAmount).exits(1, refusal)
		e.expectAmounts("")
	})
	story("the record of the columns is deleted", "forgotten", func(e *envelopes) {
		e.write(`{"amount":1}`)
		e.run(narrowAmount).exits(0, "")
		deleteTopics(e.T, k, "forgotten", "forgotten.owner")
		e.run(wideAmount, "--resend=forgotten").exits(1, refusal)
		e.run(narrowAmount+", m: bigint not null", "--resend=forgotten").exits(1, "forgotten.m")
		e.run(wideAmount).exits(1, refusal)
	})
	// A connector's upsert sets only the fields of a record's schema.
	story("a column that leaves stays in the schema as a null", "left", func(e *envelopes) {
		e.write(`{"n":1,"m":"many"}`)
		e.run("n: bigint").exits(0, "")
		deleteTopics(e.T, k, "left")
		e.run("n: bigint, m: bigint", "--resend=left").exits(1, "does not fit")
		e.table = "right"
		e.run("m: text", "--drop=left").exits(0, "")
		e.write(`{"n":2,"m":"more"}`)
		e.run("m: text").exits(0, "")
		records := consume(e, k, "left")
		if len(records) != 2 {
			e.Fatalf("the new topic has %d records", len(records))
		}
		for _, r := range records {
			if value := string(r.Value); !strings.Contains(value, `"field":"n"`) || regexp.MustCompile(`"n":\d`).MatchString(value) {
				e.Errorf("a connector would not clear the column for %s", value)
			}
		}
	})
}
