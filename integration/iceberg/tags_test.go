//go:build integration

package iceberg

import "testing"

func taggedStates(t *testing.T, s site) {
	file := func(amount string) string {
		return `g: {pattern: "g/{id}", columns: {id: bigint, amount: "` + amount + `"}}`
	}
	s.commit(t, map[string]string{"g/1": `{"amount":1}`})
	s.sink(t, "tags", file("decimal(8,2)"), "")
	s.spark(t, "ALTER TABLE tags.g CREATE TAG january")
	s.spark(t, "ALTER TABLE tags.g CREATE BRANCH audit") // Spark reads it through the present schema.
	s.commit(t, map[string]string{"g/1": `{"amount":2}`})
	s.sink(t, "tags", `g: {pattern: "g/{id}", columns: {amount: "decimal(8,2)", id: bigint}}`, "")
	same(t, s.ClickHouse(t, "tags", "g", "SELECT id, amount FROM t"), "1\t2")
	asOf := "SELECT amount FROM tags.g TIMESTAMP AS OF '" + s.spark(t, "SELECT now()")[0] + "'"
	same(t, s.spark(t, asOf), "2.00")

	s.sink(t, "tags", file("decimal(21,3)"), "audit, january")
	s.sink(t, "tags", file("decimal(20,2)"), "", "--retain", "1ms")
	for _, name := range []string{"january", "audit"} {
		same(t, s.spark(t, "SELECT amount FROM tags.g VERSION AS OF '"+name+"'"), "1.00")
	}
	same(t, s.ClickHouse(t, "tags", "g", "SELECT id, amount FROM t"), "1\t2")
	s.sparkFails(t, asOf, "Cannot find a snapshot")

	s.spark(t, "ALTER TABLE tags.g DROP TAG january")
	s.spark(t, "ALTER TABLE tags.g DROP BRANCH audit")
	earlier := s.spark(t, "SELECT snapshot_id FROM tags.g.refs")[0]
	s.sink(t, "tags", file("decimal(21,3)"), "")
	same(t, s.spark(t, "SELECT amount FROM tags.g"), "2.000")
	s.sparkFails(t, "SELECT amount FROM tags.g VERSION AS OF "+earlier, earlier)
}
