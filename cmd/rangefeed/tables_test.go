package main

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestEachDestinationRefusesOnlyTheNamesThatItCannotTake(t *testing.T) {
	for file, want := range map[string]string{
		`box: {prefix: a, columns: {xmin: bigint}}`: "postgres",
		`b: {prefix: a}`:                                         "postgres",
		`box: {prefix: a, table: pg_temp.box}`:                   "postgres",
		`box: {prefix: a}, box_as_of: {prefix: b}`:               "postgres",
		`box: {prefix: a}, box_owner: {prefix: b}`:               "kafka",
		`box: {prefix: a}, box_checkpoints: {prefix: b}`:         "kafka",
		`a_b: {prefix: a}, box: {prefix: b, topic: a.b}`:         "kafka",
		`box: {prefix: a, topic: ..}`:                            "kafka",
		`box: {prefix: a, topic: __consumer_offsets}`:            "kafka",
		`box: {prefix: a, index: Box}`:                           "opensearch",
		`box: {prefix: a, index: _box}`:                          "opensearch",
		`box: {prefix: a}, bin: {prefix: b, index: box-storage}`: "opensearch",
		`box_owner: {prefix: a}, box_changes: {prefix: b}`:       "",
	} {
		set, err := tables.Parse([]byte("tables: {" + file + "}"))
		if err != nil {
			t.Fatal(err)
		}
		var refusers []string
		for _, d := range destinations {
			if d.Check(set) != nil {
				refusers = append(refusers, d.Name)
			}
		}
		if got := strings.Join(refusers, " "); got != want {
			t.Errorf("%s is refused by %q, want %q", file, got, want)
		}
	}
}
