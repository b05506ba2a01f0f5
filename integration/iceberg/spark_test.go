//go:build integration

package iceberg

import (
	"fmt"
	"testing"
)

// The stories run in turn. A sink that ends amid a request makes SeaweedFS fail other clients' requests too, and the first story has no retries.
func TestSpark(t *testing.T) {
	s := startSite(t, newSpark)
	run := func(name string, story func(*testing.T, site)) { t.Run(name, func(t *testing.T) { story(t, s) }) }
	run("ReadsFewFilesAfterManyCommits", afterManyCommits)
	run("ReadsEveryTypeThroughUpdatesAndDeletes", everyType)
	run("SeesAnEditOnceAllPartitionsHaveMadeIt", edits)
	run("SeesAColumnsFurtherSourceOnceAllPartitionsHaveIt", furtherSource)
	run("FindsDeadLettersAndNothingThatIsWithheld", lettersAndMasks)
	run("CannotMakeTheTableDifferFromTheStoreForLong", otherWriter)
	run("ReadsAnEarlierStateRightlyOrNotAtAll", taggedStates)
}

func everyType(t *testing.T, s site) {
	const file = `t: {pattern: "t/{id}", columns: {id: bigint, name: text, ratio: double, small: "decimal(4,1)", money: "decimal(12,2)", wide: "decimal(24,2)",
		paid: boolean, due: timestamp, day: date, extra: json}}, raw: {prefix: raw/, value: any}`
	s.commit(t, map[string]string{"t/1": `{"name":"old"}`, "t/2": `{}`, "t/3": `{}`, "raw/\xff": "a", "raw/\xfe": "b", "raw/x": "c"})
	s.sink(t, "types", file, "")
	s.commit(t, map[string]string{"t/2": "", "raw/\xff": "\xff\x00", "raw/\xfe": "",
		"t/1": `{"name":"é","ratio":0.5,"small":-12.9,"money":1.28,"wide":-1234567890123456789012.34,"paid":true,"due":"2027-01-02T03:04:05.000006Z","day":"1969-12-31","extra":[1]}`,
		"t/4": `{"name":"","ratio":-0.0,"small":12.8,"money":-0.01,"wide":1.28,"paid":false,"due":"1960-01-01T00:00:00Z","day":"2027-01-01"}`})
	checkpoint := s.sink(t, "types", file, "")
	same(t, s.spark(t, "SELECT key, id, name, ratio, small, money, wide, paid, due, day, extra FROM types.t ORDER BY id"),
		"t/1|1|é|0.5|-12.9|1.28|-1234567890123456789012.34|True|2027-01-02 03:04:05.000006|1969-12-31|[1]",
		"t/3|3|None|None|None|None|None|None|None|None|None",
		"t/4|4||-0.0|12.8|-0.01|1.28|False|1960-01-01 00:00:00|2027-01-01|None")
	// Each of these lies on a bound of the file, so a wrong bound would have Spark skip it.
	same(t, s.spark(t, "SELECT id FROM types.t WHERE key = 't/1' AND id = 1 AND name = 'é' AND ratio = 0.5 AND small = -12.9 AND money = 1.28 AND wide = -1234567890123456789012.34 "+
		"AND paid AND due = TIMESTAMP '2027-01-02 03:04:05.000006' AND day = DATE '1969-12-31' AND extra IS NOT NULL AND time > TIMESTAMP '2020-01-01'"), "1")
	same(t, s.spark(t, "SELECT id FROM types.t WHERE key = 't/4' AND id = 4 AND name = '' AND small = 12.8 AND money = -0.01 AND wide = 1.28 "+
		"AND NOT paid AND due = TIMESTAMP '1960-01-01' AND day = DATE '2027-01-01' AND extra IS NULL"), "4")
	same(t, s.spark(t, "SELECT key, hex(key_bytes), value_text, hex(value_bytes) FROM types.raw ORDER BY 2"), "raw/x|7261772F78|c|None", "None|7261772FFF|None|FF00")
	same(t, s.spark(t, "SELECT max(summary['rangefeed.checkpoint']) FROM types.t.snapshots"), checkpoint)
	same(t, s.spark(t, "SELECT checkpoint FROM types.types_progress"), checkpoint)
	same(t, s.ClickHouse(t, "types", "t", "SELECT id, small, wide, due, day FROM t WHERE paid"), "1\t-12.9\t-1234567890123456789012.34\t2027-01-02 03:04:05.000006\t1969-12-31")
}

func furtherSource(t *testing.T, s site) {
	const first, second = `g: {prefix: further/, columns: {miles: bigint}}`, `g: {prefix: further/, columns: {miles: bigint from value.distance or value.miles}}`
	rows := map[string]string{"further/old": `{"miles":1}`}
	for id := range 40 {
		rows[fmt.Sprint("further/", id)] = `{"distance":10}`
	}
	s.commit(t, rows)
	s.sink(t, "gained", first, "", "--partition", "0/2")
	s.sink(t, "gained", first, "", "--partition", "1/2")
	s.sink(t, "gained", second, "", "--partition", "0/2")
	same(t, s.spark(t, "SELECT count(miles), sum(miles) FROM gained.g"), "1|1")
	s.sink(t, "gained", second, "", "--partition", "1/2")
	same(t, s.spark(t, "SELECT count(miles), sum(miles) FROM gained.g"), "41|401")
}

func edits(t *testing.T, s site) {
	file := func(columns string) string { return `e: {pattern: "e/{id}", columns: {` + columns + `}}` }
	rows := map[string]string{"more/1": `{}`}
	for id := range 40 {
		rows[fmt.Sprint("e/", id)] = `{"amount":1.5,"miles":2,"note":"x"}`
	}
	s.commit(t, rows)
	first, second := file(`amount: "decimal(5,1)", note: text`), file(`miles: bigint, amount: "decimal(20,3)"`)+`, more: {prefix: more/}`
	s.sink(t, "edits", first, "", "--partition", "0/2")
	s.sparkFails(t, "SELECT count(*) FROM edits.e", "still-being-loaded")
	s.sink(t, "edits", first, "", "--partition", "1/2")
	s.commit(t, map[string]string{"e/1": "", "e/2": "", "e/3": "", "e/4": ""})

	s.sink(t, "edits", second, "", "--partition", "1/2", "--drop", "e.note")
	same(t, s.spark(t, "SELECT count(note), sum(amount) FROM edits.e"), "40|60.0")
	s.sink(t, "edits", first, "start the sink with the newest", "--partition", "0/2")
	s.sink(t, "edits", second, "", "--partition", "0/2", "--drop", "e.note")
	s.sink(t, "edits", second, "", "--partition", "0/2", "--resend", "e")
	same(t, s.spark(t, "SELECT count(*), sum(miles), sum(amount), (SELECT count(*) FROM edits.more) FROM edits.e"), "36|72|54.000|1")
	same(t, s.ClickHouse(t, "edits", "e", "SELECT count(*), sum(miles), sum(amount) FROM t"), "36\t72\t54")
	same(t, s.spark(t, "SELECT * EXCEPT (ts, time, key_bytes, _key_hex, value) FROM edits.e WHERE key = 'e/9'"), "e/9|2|1.500|None|None")
}

func lettersAndMasks(t *testing.T, s site) {
	file := func(columns string) string {
		return `m: {pattern: "m/{id}", omit: [value.phone], mask: {value.card: stars}, where: 'value.status != "draft"', optional: [value.status], columns: {` + columns + `}}`
	}
	const secret = "--mask-key=a secret of sixteen bytes or more"
	const letters = "SELECT get_json_object(dead_letters, '$[*].key') FROM masks.masks_progress"
	narrow, wide := file(`n: "decimal(4,0)"`), file(`n: "decimal(5,1)", status: bigint`)
	s.commit(t, map[string]string{"m/1": `{"n":1,"phone":"555","card":"4111"}`, "m/2": `{"n":2}`, "m/4": `{"status":"x"}`})
	s.sink(t, "masks", narrow, "", secret)
	s.commit(t, map[string]string{"m/2": `{"status":"draft"}`, "m/3": `{"n":0.5,"phone":"555"}`})
	s.sink(t, "masks", narrow, `refuses key "m/3"`, secret)
	s.commit(t, map[string]string{"m/3/child": `{}`})
	s.sink(t, "masks", narrow, "", "--dead-letter", secret)
	same(t, s.spark(t, "SELECT key, n, value, misfit IS NOT NULL FROM masks.m ORDER BY 1"),
		`m/1|1|{"n":1,"card":"****"}|False`, `m/3|None|{"n":0.5}|True`, `m/4|None|{"status":"x"}|False`)
	same(t, s.spark(t, letters), `["m/3","m/3/child"]`)
	same(t, s.ClickHouse(t, "masks", "masks_progress", "SELECT sink_partition FROM t WHERE dead_letters NOT IN ('', '[]')"), "0")

	s.sink(t, "masks", wide, `refuses key "m/4"`, secret)
	s.sink(t, "masks", narrow, "", secret) // The edit has changed nothing.
	s.sink(t, "masks", wide+`, children: {pattern: "m/{id}/child"}`, "", "--dead-letter", secret)
	same(t, s.spark(t, "SELECT key, n, misfit IS NOT NULL FROM masks.m UNION ALL SELECT key, NULL, false FROM masks.children ORDER BY 1"),
		"m/1|1.0|False", "m/3|0.5|False", "m/3/child|None|False", "m/4|None|True")
	same(t, s.spark(t, letters), `"m/4"`)
}

func otherWriter(t *testing.T, s site) {
	const file, query = `o: {prefix: o/}`, "SELECT key, value FROM other.o"
	s.commit(t, map[string]string{"o/1": "1", "o/2": "1"})
	s.sink(t, "other", file, "")
	s.spark(t, "ALTER TABLE other.o CREATE TAG closing")
	s.spark(t, "DELETE FROM other.o WHERE key = 'o/1'")
	for i := range 6 {
		s.commit(t, map[string]string{"o/2": fmt.Sprint(i)})
		s.sink(t, "other", `o: {prefix: o/, columns: {id: "bigint from key[1]"}}`, "", "--retain", "1ms")
	}
	same(t, s.spark(t, query+" ORDER BY 1"), "o/1|1", "o/2|5")
	same(t, s.spark(t, query+" VERSION AS OF 'closing' ORDER BY 1"), "o/1|1", "o/2|1")

	must(t, s.Call("", `{"namespace":["taken"]}`, new(any)),
		s.Call("/taken/tables", `{"name":"o","schema":{"type":"struct","fields":[{"id":1,"name":"n","type":"int","required":false}]}}`, new(any)))
	s.sink(t, "taken", file, "was not made by a sink")
}
