//go:build integration

package integration

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func block(t testing.TB, guide, language string) string {
	text, err := os.ReadFile(outside.Root("docs", "sinks", guide))
	must(t, err)
	return string(regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(text)[1])
}

func reader(args ...string) *exec.Cmd {
	return outside.Java("readers", append([]string{"-Dfile.encoding=UTF-8", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"}, args...)...)
}

// linesBy runs a reader, and groups what it prints by the first field of each line.
func linesBy(t *testing.T, cmd *exec.Cmd) map[string][]string {
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, stderr.String()[max(0, stderr.Len()-8000):])
	}
	groups := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		group, rest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		groups[group] = append(groups[group], rest)
	}
	return groups
}

func sameLines(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

// flinkGuide returns the guide's setting, and then its other statements, from the table of invoices to the query. They end with the topics.
func flinkGuide(t testing.TB, broker string) (setting string, statements []string) {
	all := strings.Split(strings.ReplaceAll(block(t, "kafka.md", "sql"), "'localhost:9092'", "'"+broker+"', 'scan.bounded.mode' = 'latest-offset'"), ";\n")
	return strings.NewReplacer("'", "", " = ", "=").Replace(all[0]), all[1 : len(all)-1]
}

// plainSums has a changelog that shows what each record does, whatever the pace of the checkpoints.
const plainSums = "SELECT carrier, sum(amount) FROM invoices GROUP BY carrier"

// flinkTotals runs the guide's whole job on the topics of the sink "connect", and returns the rows that it ends with.
func flinkTotals(t *testing.T, broker string) []string {
	setting, guide := flinkGuide(t, broker)
	return flinkRows(t, setting, guide)
}

func flinkRows(t *testing.T, setting string, guide []string) []string {
	return afterChanges(linesBy(t, reader(append([]string{"Flink", setting}, guide...)...))[fmt.Sprint(len(guide))])
}

// afterChanges returns the rows that a changelog of Flink's ends with.
func afterChanges(changelog []string) (rows []string) {
	for _, line := range changelog {
		if row := line[len("+I"):]; line[0] == '+' {
			rows = append(rows, row)
		} else {
			i := slices.Index(rows, row)
			rows = slices.Delete(rows, i, i+1)
		}
	}
	return rows
}

func TestTheGuidesFlinkJobHasNoTotalWhileTheTopicLacksAnInvoice(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	file := filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(block(t, "tables.md", "yaml")), 0o600))
	step := func(partitions string, writes map[string]string, flags ...string) {
		for key, amount := range writes {
			writes[key] = `{"carrier":"east","total":{"amount":` + amount + `}}`
		}
		must(t, l.commit(t.Context(), writes))
		for partition := range strings.FieldsSeq(partitions) {
			l.rangefeed(t, append([]string{"sink", "kafka", "--brokers", k.Addr, "--debezium", "--name", "connect", "--tables", file, "--dead-letter",
				"--partition", partition, "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()}, flags...)...).expectExit(t, 0, "")
		}
	}
	step("0/2", map[string]string{"invoice/1": "100", "invoice/2": "20", "invoice/3": "3", "invoice/4": "0.4"})
	sameLines(t, flinkTotals(t, k.Addr), "[east, null]")
	step("0/2 1/2", map[string]string{"invoice/5": "5000.005"})
	sameLines(t, flinkTotals(t, k.Addr), "[east, null]")
	step("0/2 1/2", map[string]string{"invoice/5": "5000"})
	sameLines(t, flinkTotals(t, k.Addr), "[east, 5123.40]")

	// Flink would round this to the type that the job declares.
	wide := strings.NewReplacer("decimal(12,2)", "decimal(13,3)", "  invoices:\n", "  invoices:\n    topic: wide\n")
	must(t, os.WriteFile(file, []byte(wide.Replace(block(t, "tables.md", "yaml"))), 0o600))
	kafkaSystem{Kafka: k}.deleteTopics(t, "invoices", "invoices.checkpoints")
	step("0/2 1/2", map[string]string{"invoice/5": "5000.005"}, "--resend=invoices")
	setting, guide := flinkGuide(t, k.Addr)
	guide[0] = strings.Replace(guide[0], "'invoices'", "'wide'", 1)
	sameLines(t, flinkRows(t, setting, guide), "[east, null]")
	for i := range guide {
		guide[i] = strings.ReplaceAll(guide[i], "(12,2)", "(13,3)")
	}
	sameLines(t, flinkRows(t, setting, guide), "[east, 5123.405]")
}

// guideSink returns a function that commits some amounts, and then runs the guide's sink up to them.
func guideSink(t *testing.T, broker string) func(amounts map[string]string, flags ...string) {
	l, file := startLab(t), filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(block(t, "tables.md", "yaml")), 0o600))
	return func(amounts map[string]string, flags ...string) {
		for key, amount := range amounts {
			amounts[key] = `{"carrier":"east","total":{"amount":` + amount + `}}`
		}
		must(t, l.commit(t.Context(), amounts))
		l.rangefeed(t, append([]string{"sink", "kafka", "--brokers", broker, "--debezium", "--name", "connect", "--tables", file, "--topic-partitions=1",
			"--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()}, flags...)...).expectExit(t, 0, "")
	}
}

// The second run ends between the bad amounts and their corrections, with one letter that stands for the keys which it could not list.
func TestTheGuidesFlinkJobHasItsTotalAfterTooManyLetters(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	file := filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(block(t, "tables.md", "yaml")), 0o600))
	write := func(amount string) {
		writes := map[string]string{}
		for id := range 1010 {
			writes[fmt.Sprint("invoice/", id)] = `{"carrier":"east","total":{"amount":` + amount + `}}`
		}
		must(t, l.commit(t.Context(), writes))
	}
	sync := func(until string) {
		l.rangefeed(t, "sink", "kafka", "--brokers", k.Addr, "--debezium", "--name", "connect", "--tables", file, "--dead-letter",
			"--capture", l.CaptureAddrs()[0], "--until", until).expectExit(t, 0, "")
	}
	sync(l.now(t).String())
	write("0.001")
	between := l.now(t).String()
	write("2")
	sync(between)
	sync(l.now(t).String())
	sameLines(t, flinkTotals(t, k.Addr), "[east, 2020.00]")
}

func TestTheGuidesFlinkJobHasNoTotalWithoutASnapshot(t *testing.T) {
	t.Parallel()
	k := outside.StartKafka(t)
	step := guideSink(t, k.Addr)
	step(map[string]string{"invoice/1": "5000"}, "--snapshot=false")
	step(map[string]string{"invoice/2": "20"})
	sameLines(t, flinkTotals(t, k.Addr), "[east, null]")
	step(map[string]string{"invoice/3": "3"}, "--resend", "invoices")
	sameLines(t, flinkTotals(t, k.Addr), "[east, 5023.00]")
}

// The job is stopped where a running one passes: it has read all of the progress, and half of the snapshot.
func TestTheGuidesFlinkJobHasNoTotalUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	k := outside.StartKafka(t)
	guideSink(t, k.Addr)(map[string]string{"invoice/1": "100", "invoice/2": "5000"})
	setting, guide := flinkGuide(t, k.Addr)
	guide[0] = strings.Replace(guide[0], "'latest-offset'", "'specific-offsets', 'scan.bounded.specific-offsets' = 'partition:0,offset:1'", 1)
	sameLines(t, flinkRows(t, setting, guide), "[east, null]")
}

// The row that is a letter is left out of the second snapshot, and its correction replaces a version that no reader has.
func TestTheGuidesFlinkJobHasItsTotalAfterALetterAndAResend(t *testing.T) {
	t.Parallel()
	k := outside.StartKafka(t)
	step := guideSink(t, k.Addr)
	step(map[string]string{"invoice/1": "100", "invoice/2": "20", "invoice/3": "0.001"}, "--dead-letter")
	step(map[string]string{"invoice/1": "100.005", "invoice/2": "30"}, "--dead-letter")
	step(map[string]string{"invoice/1": "100.006"}, "--dead-letter", "--resend", "invoices")
	step(map[string]string{"invoice/1": "200", "invoice/3": "4"}, "--dead-letter")
	sameLines(t, flinkTotals(t, k.Addr), "[east, 234.00]")
}

func TestTheGuidesFlinkJobSurvivesADeadLetterAndTheLastDayOfTime(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	file := filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(block(t, "tables.md", "yaml")), 0o600))
	invoice := func(amount, issued string) string {
		return `{"carrier":"east","total":{"amount":` + amount + `},"issued":"` + issued + `"}`
	}
	const today, never, ever = "2027-01-01T04:00:00Z", "9999-12-31T23:59:59-05:00", "0000-01-01T00:00:00+05:00"
	for _, writes := range []map[string]string{
		{"invoice/1": invoice("100", today), "invoice/2": invoice("100", never), "invoice/3": invoice("7", ever)},
		{"invoice/1": invoice("12.505", today), "invoice/3": invoice("7.005", today)},
		{"invoice/1": invoice("150", today), "invoice/3": ""},
	} {
		must(t, l.commit(t.Context(), writes))
		l.rangefeed(t, "sink", "kafka", "--brokers", k.Addr, "--debezium", "--name", "flink", "--tables", file, "--dead-letter",
			"--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()).expectExit(t, 0, "")
	}
	setting, guide := flinkGuide(t, k.Addr)
	got := linesBy(t, reader("Flink", setting, guide[0], plainSums, "SELECT issued FROM invoices WHERE id = 2"))
	sameLines(t, got["2"][len(got["2"])-1:], "+U[east, 250.00]")
	sameLines(t, got["3"], "+I[+10000-01-01T04:59:59Z]")
}

func TestFlinkSumsANewColumnExactlyWithOrWithoutAKey(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	file := filepath.Join(t.TempDir(), "tables.yaml")
	step := func(columns string, writes map[string]string, flags ...string) {
		must(t, os.WriteFile(file, []byte(outside.Sparse(`tables: {invoices: {pattern: "invoice/{id}", columns: {`+columns+`}}}`)), 0o600), l.commit(t.Context(), writes))
		l.rangefeed(t, append([]string{"sink", "kafka", "--brokers", k.Addr, "--debezium", "--name", "flink", "--tables", file,
			"--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()}, flags...)...).expectExit(t, 0, "")
	}
	invoice := func(amount int) string { return fmt.Sprintf(`{"carrier":"east","amount":%d}`, amount) }
	const wider = `carrier: text, amount: "decimal(12,2)"`
	step("carrier: text", map[string]string{"invoice/1": invoice(1), "invoice/2": invoice(20), "invoice/3": invoice(300)})
	step(wider, map[string]string{"invoice/2": invoice(50), "invoice/3": ""})
	step(wider, map[string]string{"invoice/4": invoice(4000)}, "--resend=invoices")

	setting, guide := flinkGuide(t, k.Addr)
	keyless := strings.Replace(guide[0], "`key` STRING PRIMARY KEY NOT ENFORCED,", "", 1)
	for _, statements := range [][]string{{setting, guide[0], plainSums}, {keyless, plainSums}} {
		got := linesBy(t, reader(append([]string{"Flink"}, statements...)...))[fmt.Sprint(len(statements)-1)]
		if last := got[len(got)-1]; !strings.HasSuffix(last, "[east, 4051.00]") {
			t.Errorf("%s ends with %s", statements[0], last)
		}
	}
}

// TestStandardReadersOfDebezium has the real Flink and Kafka Connect classes read
// every record that the sink leaves in a real broker.
func TestStandardReadersOfDebezium(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	file := filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(block(t, "tables.md", "yaml")+strings.TrimPrefix(everyType, "\ntables:\n")), 0o600))
	invoice := func(carrier, amount string) string {
		return `{"carrier":"` + carrier + `","total":{"amount":` + amount + `},"issued":"2027-01-01T04:00:00Z"}`
	}
	// A sink runs after each step, so that there are checkpoints between them. The first is its snapshot.
	var second string
	for step, writes := range []map[string]string{
		{"invoice/17": invoice("east", "100.10"), "t/1": everyValue, "raw/text": "open"},
		{"invoice/18": invoice("east", "0.2"), "invoice/19": invoice("west", "7"), "load/1": `{}`, "raw/\xff": "\xfe"},
		{"invoice/17": invoice("east", "0.1"), "t/2": `{"money":0}`, "raw/text": "booked"},
		{"invoice/19": "", "invoice/404": "", "raw/\xff": ""},
	} {
		must(t, l.commit(t.Context(), writes))
		common := []string{"sink", "kafka", "--brokers", k.Addr, "--debezium", "--topic-partitions=1", "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String()}
		for _, flags := range [][]string{
			{"--name", "connect", "--tables", file},
			{"--name", "raw", "--topic", "raw-keys", "--prefix", "raw/"},
			{"--name", "bare", "--topic", "bare", "--prefix", "raw/", "--debezium-schemas=false"},
		} {
			l.rangefeed(t, slices.Concat(common, flags)...).expectExit(t, 0, "")
		}
		if step == 1 {
			second = l.now(t).String()
		}
	}
	// This one has no snapshot, so it begins by updating and deleting rows that its readers never saw.
	l.rangefeed(t, "sink", "kafka", "--brokers", k.Addr, "--debezium", "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String(),
		"--name", "late", "--topic", "late", "--prefix", "invoice/", "--snapshot=false", "--from", second).expectExit(t, 0, "")

	t.Run("Flink", func(t *testing.T) {
		t.Parallel()
		setting, guide := flinkGuide(t, k.Addr)
		// The first queries do without the guide's key, so that they show what each record does to a sum.
		guide[0] = strings.Replace(guide[0], "`key` STRING PRIMARY KEY NOT ENFORCED,", "", 1)
		like := func(topic, columns, withSchemas string) string {
			_, with, _ := strings.Cut(guide[0], ") WITH (")
			with = strings.Replace(strings.Replace(with, "'invoices'", "'"+topic+"'", 1), "'true'", withSchemas, 1)
			return fmt.Sprintf("CREATE TABLE `%s` (%s) WITH (%s", topic, columns, with)
		}
		const opaque = "`key` STRING, key_base64 BYTES, `value` STRING, value_base64 BYTES"
		got := linesBy(t, reader("Flink", guide[0], plainSums,
			like("t", "id BIGINT, name STRING, n BIGINT, ratio DOUBLE, small DECIMAL(4,2), money DECIMAL(18,2), wide DECIMAL(38,10), "+
				"paid BOOLEAN, due TIMESTAMP_LTZ(6), `day` INT, extra STRING", "'true'"), "SELECT * FROM t",
			like("raw-keys", opaque, "'true'"), "SELECT * FROM `raw-keys`",
			like("bare", opaque, "'false'"), "SELECT * FROM bare",
			"SELECT count(*), count(committed), max(issued) FROM invoices",
			like("late", "`key` STRING PRIMARY KEY NOT ENFORCED", "'true'"), setting, "SELECT * FROM late"))
		sameLines(t, got["1"], "+I[east, 100.10]", "-U[east, 100.10]", "+U[east, 100.30]", "+I[west, 7.00]",
			"-U[east, 100.30]", "+U[east, 0.20]", "-U[east, 0.20]", "+U[east, 0.30]", "-D[west, 7.00]")
		sameLines(t, got["3"],
			`+I[1, é", 9007199254740993, 0.1, -0.50, -9999999999999999.99, -1234567890123456789012345678.0123456789, true, 2027-01-01T03:00:00.123456Z, -1, {"a": [1]}]`,
			"+I[2, null, null, null, null, 0.00, null, null, null, null, null]")
		for _, query := range []string{"5", "7"} {
			sameLines(t, got[query], "+I[raw/text, null, open, null]", "+I[null, [114, 97, 119, 47, -1], null, [-2]]",
				"-U[raw/text, null, open, null]", "+U[raw/text, null, booked, null]", "-D[null, [114, 97, 119, 47, -1], null, [-2]]")
		}
		sameLines(t, got["8"][len(got["8"])-1:], "+U[2, 2, 2027-01-01T04:00:00Z]") // Invoice 404 never was, and must not be taken off.
		sameLines(t, got["11"], "+I[invoice/17]")
	})

	t.Run("Connect", func(t *testing.T) {
		t.Parallel()
		got := linesBy(t, reader("Connect", k.Addr, "invoices", "t", "raw-keys", "invoices.checkpoints", "connect.transaction"))
		row := func(id int, carrier, amount, written string) string {
			return fmt.Sprintf("key=invoice/%d\tkey=invoice/%[1]d id=Long:%[1]d carrier=%s amount=BigDecimal:%s issued=2027-01-01T04:00:00Z value=%s", id, carrier, amount, invoice(carrier, written))
		}
		sameLines(t, got["invoices"], row(17, "east", "100.10", "100.10"), row(18, "east", "0.20", "0.2"), row(19, "west", "7.00", "7"), row(17, "east", "0.10", "0.1"),
			"key=invoice/19\tnull")
		sameLines(t, got["t"], "key=t/1\t"+`key=t/1 id=Long:1 name=é" n=Long:9007199254740993 ratio=Double:0.1 small=BigDecimal:-0.50 money=BigDecimal:-9999999999999999.99 `+
			`wide=BigDecimal:-1234567890123456789012345678.0123456789 paid=Boolean:true due=2027-01-01T03:00:00.123456Z day=Date:1969-12-31T00:00:00Z extra={"a": [1]} value=`+everyValue,
			"key=t/2\t"+`key=t/2 id=Long:2 money=BigDecimal:0.00 value={"money":0}`)
		sameLines(t, got["raw-keys"], "key=raw/text\tkey=raw/text value=open", "key_base64=bytes:cmF3L/8=\tkey_base64=bytes:cmF3L/8= value_base64=bytes:/g==",
			"key=raw/text\tkey=raw/text value=booked", "key_base64=bytes:cmF3L/8=\tnull")
		if marks := got["invoices.checkpoints"]; len(marks) < 4 || !strings.Contains(marks[len(marks)-1], "count=Long:2") {
			t.Errorf("the checkpoints are %q", marks)
		}
		if ends := got["connect.transaction"]; len(ends) != 6 || !strings.Contains(ends[1], "data_collection=rangefeed.loads,event_count=1") {
			t.Errorf("the transactions are %q", ends)
		}
	})
}
