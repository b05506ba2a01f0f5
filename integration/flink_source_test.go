//go:build integration

package integration

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

// flinkWithSource runs a class that has only Flink's jars and the source's.
func flinkWithSource(args ...string) *exec.Cmd {
	return outside.Java("flink", append([]string{"-Dorg.slf4j.simpleLogger.defaultLogLevel=error"}, args...)...)
}

// printed returns the rest of each whole line that begins with a word and a tab.
func (p *process) printed(word string) (lines []string) {
	for line := range strings.Lines(p.output()) {
		if rest, ok := strings.CutPrefix(line, word+"\t"); ok && strings.HasSuffix(rest, "\n") {
			lines = append(lines, strings.TrimSuffix(rest, "\n"))
		}
	}
	return lines
}

func (p *process) awaitPrinted(t *testing.T, word string, count int) {
	t.Helper()
	eventually(t, fmt.Sprint("Flink prints ", word), func() error {
		if running := p.running(); len(p.printed(word)) >= count {
			return nil
		} else if !running {
			t.Fatal("Flink has exited")
		}
		return fmt.Errorf("it has printed %q", p.printed(word))
	})
}

// writesOf returns a feed's rows and changes as Rescale.java prints them.
func (l *lab) writesOf(t *testing.T, prefix string, snapshot bool, from, until client.Timestamp) (lines []string) {
	r, err := l.feed.Read(t.Context(), client.Options{From: &from, Until: &until, Snapshot: snapshot, Before: true, Keys: client.Keys{Prefix: []byte(prefix)}})
	must(t, err)
	defer r.Close()
	for b, err := range r.Batches(t.Context()) {
		must(t, err)
		for c := range b.All() {
			op := "PUT"
			if c.Row {
				op = "ROW"
			} else if c.Delete {
				op = "DELETE"
			}
			lines = append(lines, fmt.Sprintf("%s %s %d %s %s", c.Key, op, c.TS, c.Value, c.Before))
		}
	}
	return lines
}

// awaitFlinksNames returns those under which jobs with that consumer hold history.
func (l *lab) awaitFlinksNames(t *testing.T, consumer string, count int) (names []string) {
	eventually(t, "the jobs have their names", func() error {
		all, err := l.feed.Consumers(t.Context())
		names = nil
		for _, c := range all {
			if strings.HasPrefix(c.Name, consumer+".flink.") {
				names = append(names, c.Name)
			}
		}
		if err == nil && len(names) != count {
			err = fmt.Errorf("they have %q", names)
		}
		return err
	})
	return names
}

func TestFlinksSourceIsRightAtItsEdges(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	must(t, l.commit(t.Context(), map[string]string{"rows/1": "a"}))
	from, busy, quiet := l.now(t), map[string]string{}, "backlog/quiet"
	for xxhash.Sum64String(quiet)%2 == 0 {
		quiet += "+"
	}
	for i := 0; len(busy) < 3000; i++ {
		if key := fmt.Sprint("backlog/busy", i); xxhash.Sum64String(key)%2 == 0 {
			busy[key] = "due"
		}
	}
	must(t, l.commit(t.Context(), busy))
	time.Sleep(5 * time.Millisecond) // Event times are milliseconds.
	must(t, l.commit(t.Context(), map[string]string{quiet: "due"}))

	cmd := flinkWithSource("Edges", strings.Join(l.CaptureAddrs(), ","), t.TempDir(), from.String(), l.now(t).String())
	goOn, err := cmd.StdinPipe()
	must(t, err)
	flink := start(t, cmd)
	for run, names := range []int{1, 1, 2} {
		flink.awaitPrinted(t, "snapshot", run+1)
		l.awaitFlinksNames(t, "twice", names)
		_, err := fmt.Fprintln(goOn)
		must(t, err)
	}
	flink.awaitPrinted(t, "same", 1)
	sameLines(t, flink.printed("watermark"), "0 of 3001 are late")
	if at := flink.printed("snapshot"); at[0] != at[1] {
		t.Errorf("a job that restarts without a checkpoint takes its snapshots at %q, and misses the deletes in between", at[:2])
	}
	if unheld := flink.printed("unheld")[0]; !strings.Contains(unheld, "cannot hold the job's history") {
		t.Errorf("a job whose name is refused has ended with %q", unheld)
	}
	if later := flink.printed("later")[0]; !strings.Contains(later, "lacks their partitions") {
		t.Errorf("with a later until, a job that lacks a partition has ended with %q", later)
	}
	sameLines(t, flink.printed("same"), "ended")
}

func TestFlinksSourceIsExactThroughFailuresSavepointsAndChangesOfParallelism(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	commit := func(writes map[string]string) client.Timestamp {
		must(t, l.commit(t.Context(), writes))
		return l.now(t)
	}
	from := commit(numbered("kept/row", 0, 2000, 40))
	cmd := flinkWithSource("Rescale", strings.Join(l.CaptureAddrs(), ","), t.TempDir(), from.String())
	orders, err := cmd.StdinPipe()
	must(t, err)
	flink, given := start(t, cmd), 0
	order := func(words ...any) {
		t.Helper()
		_, err := fmt.Fprintln(orders, words...)
		must(t, err)
		given++
		flink.awaitPrinted(t, "done", given)
	}
	// The last change is the latest of all, so only a checkpoint that covers no change can let the watermark pass it.
	awaitWatermark := func() {
		t.Helper()
		before := l.now(t)
		commit(map[string]string{"kept/last": before.String()})
		order("pass", before.Time().UnixMilli())
	}

	// The job fails as it begins, amid the snapshot, and amid a large transaction, and loses its capture node.
	order("trip", 2)
	order("start", 2, "kept/")
	load := l.startWorkload(t, "kept")
	order("tripped")
	awaitWatermark()
	order("trip", 1)
	commit(numbered("kept/row", 1000, 2000, 50))
	order("tripped")
	l.Captures[0].Kill()
	awaitWatermark()
	order("save")

	// One subtask now has no partition, and must not hold the watermark.
	order("start", 4, "kept/")
	awaitWatermark()
	load.stop()
	awaitWatermark()
	name := l.awaitFlinksNames(t, "keep", 1)[0]
	l.waitForAck(t, name, l.now(t), flink)
	order("save")

	// The hold is all that the savepoint needs.
	hold, err := l.feed.Consumer(t.Context(), name)
	must(t, err)
	until := commit(map[string]string{"kept/row00000001": "", "kept/after": "the savepoint"})
	want := l.writesOf(t, "kept/", true, from, until)
	l.forceHorizonTo(t, hold.TS)
	commit(map[string]string{"kept/beyond": "the end"})

	order("start", 1, "other/", until)
	order("end")
	if !strings.Contains(flink.output(), "the job's state is of the prefixes [kept/]") {
		t.Error("the state was taken for other prefixes")
	}
	order("start", 1, "kept/", until)
	order("end")

	byKey := func(lines []string) map[string][]string {
		all := map[string][]string{}
		for _, line := range lines {
			key, rest, _ := strings.Cut(line, " ")
			all[key] = append(all[key], rest)
		}
		return all
	}
	if got, want := byKey(flink.printed("kept")), byKey(want); !maps.EqualFunc(got, want, slices.Equal) {
		for key := range want {
			sameLines(t, got[key], want[key]...)
			if t.Failed() {
				break
			}
		}
		t.Errorf("the job has %d keys, and the feed %d, after failures at %q", len(got), len(want), flink.printed("tripped"))
	}
	if late, failed := flink.printed("late"), flink.printed("failed"); len(late) > 0 || len(failed) != 1 {
		t.Errorf("these came behind the watermark: %q; the jobs failed with %q", late, failed)
	}
}

func TestFlinksSourceRunsThePagesSQL(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	commit := func(writes map[string]string) client.Timestamp {
		must(t, l.commit(t.Context(), writes))
		return l.now(t)
	}
	invoice := func(carrier, amount string) string { return `{"carrier":"` + carrier + `","amount":` + amount + `}` }
	from := commit(map[string]string{"invoice/1": invoice("acme", "1450.00"), "invoice/2": invoice("bolt", "980.10"), "invoice/3": invoice("acme", "5"), "broken/1": "{",
		"rounded/1": invoice("acme", "0.125"), "large/1": invoice("acme", "12345678901.5"), "renamed/1": `{"carrier":"acme","sum":1}`, "[in] 1": invoice("odd", "1"), "[in]2": "{", "in": "{"})
	until := commit(map[string]string{"invoice/1": invoice("acme", "1500.01"), "invoice/2": "", "invoice/4": invoice("cargo", "1234567890.12"), "invoice/absent": ""})

	page, err := os.ReadFile(outside.Root("docs", "flink.md"))
	must(t, err)
	fill := strings.NewReplacer("127.0.0.1:7500", l.CaptureAddrs()[0], "2027-01-01T09:00:00Z", from.String(), "'1' HOUR", "'1' SECOND")
	var sql [][]string
	for _, found := range regexp.MustCompile("(?s)```sql\n(.*?);\n```").FindAllStringSubmatch(string(page), -1) {
		sql = append(sql, strings.Split(fill.Replace(found[1]), ";\n"))
	}
	totals, hours := sql[0], sql[1]
	bounded := strings.Replace(totals[0], "'format'", fmt.Sprintf("'from' = '%s', 'until' = '%s', 'format'", from, until), 1)
	odd := strings.NewReplacer("invoices", "odd", "invoice/", "[in] ")
	statements := []string{bounded, totals[1], odd.Replace(bounded), odd.Replace(totals[1])}
	edited := func(table, old, with string) []string {
		name := fmt.Sprint("t", len(statements))
		return []string{regexp.MustCompile(`TABLE \w+`).ReplaceAllString(strings.Replace(table, old, with, 1), "TABLE "+name), "REFUSED SELECT * FROM " + name}
	}
	refusals := map[int]string{}
	for _, c := range []struct{ table, old, with, refusal string }{
		{bounded, " PRIMARY KEY NOT ENFORCED", "", "or add `op STRING METADATA`"},
		{bounded, " PRIMARY KEY NOT ENFORCED,\n  carrier STRING", ", carrier STRING PRIMARY KEY NOT ENFORCED", "the column `key` alone"},
		{strings.Replace(bounded, "totals", "broken", 1), "invoice/", "broken/", "the value of the key broken/1"},
		{bounded, "invoice/", "rounded/", "0.125 does not fit"},
		{bounded, "invoice/", "large/", "12345678901.5 does not fit"},
		{bounded, "invoice/", "renamed/", "the value of the key renamed/1"},
		{bounded, "invoice/", "invoice/; load/", "only a semicolon"},
		{hours[0], "TIMESTAMP_LTZ(3)", "TIMESTAMP(3)", "as TIMESTAMP_LTZ(3)"},
		{hours[0], "TIMESTAMP_LTZ(3)", "TIMESTAMP_LTZ(0)", "as TIMESTAMP_LTZ(3)"},
		{hours[0], "SOURCE_WATERMARK()", "commit_time - INTERVAL '5' SECOND", "as SOURCE_WATERMARK()"},
		{totals[0], "DECIMAL(12,2)", "DECIMAL(12,2), commit_time TIMESTAMP_LTZ(3) METADATA, WATERMARK FOR commit_time AS SOURCE_WATERMARK()", "needs 'from'"},
		{strings.Replace(bounded, "'format'", "'partitions' = '2', 'format'", 1), "DECIMAL(12,2)", "DECIMAL(12,2), due TIMESTAMP(3), WATERMARK FOR due AS due", "a subtask for each partition"},
		{bounded, "'json',\n  'json.fail-on-missing-field' = 'true'", "'debezium-json'", "not one of changes"},
		{bounded, until.String(), time.DateOnly, "neither a timestamp"},
		{hours[0], "'from' = '" + from.String() + "',", "", "needs a time to begin from"},
		{hours[0], "commit_time TIMESTAMP_LTZ(3) METADATA VIRTUAL", "commit_time TIMESTAMP_LTZ(3)", "suits only the metadata column"},
	} {
		statements = append(statements, edited(c.table, c.old, c.with)...)
		refusals[len(statements)-1] = c.refusal
	}
	statements = append(statements, hours...)

	// The last query has no end, and nothing more is written, so only the source's watermark can close its window.
	flink, last := start(t, flinkWithSource(append([]string{"Flink"}, statements...)...)), fmt.Sprint(len(statements)-1)
	flink.awaitPrinted(t, last, 1)
	if got := flink.printed(last); len(got) != 1 || !strings.HasSuffix(got[0], ", 1234566960.0300000000]") {
		t.Errorf("the window has %q", got)
	}
	rows := afterChanges(flink.printed("1"))
	slices.Sort(rows)
	sameLines(t, rows, "[acme, 1505.01]", "[cargo, 1234567890.12]")
	sameLines(t, afterChanges(flink.printed("3")), "[odd, 1.00]")
	for i, refusal := range refusals {
		if got := strings.Join(flink.printed(fmt.Sprint(i)), "\n"); !strings.Contains(got, refusal) {
			t.Errorf("%s\nwas not refused with %q, but gave:\n%s", statements[i-1], refusal, got)
		}
	}
}
