package sink

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func parse(t *testing.T, text string) *tables.Set {
	t.Helper()
	set, err := tables.Parse([]byte("tables: {" + text + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestFileMayOnlyGrow(t *testing.T) {
	schema := func(columns, more string) Schema {
		return (&memory{tables: parse(t, "t: {prefix: t/, columns: {"+columns+"}}, "+more)}).Needs().Schema
	}
	const amount = `amount: "decimal(12,2)"`
	for _, c := range []struct{ before, after, refusal string }{
		{amount, amount + ", more: text", ""},
		{amount, `amount: "decimal(13,3)"`, ""},
		{`amount: "decimal(12,2) not null"`, amount, ""},
		{`amount: bigint`, `amount: "decimal(21,2)"`, ""},
		{`id: "bigint from key[1]"`, `id: "decimal(21,0) from key[1]"`, ""},
		{`id: "bigint from key[1]"`, `id: "decimal(21,2) from key[1]"`, "could change answers"},
		{`at: timestamp`, `at: timestamp(ms)`, ""},
		{`at: timestamp(s)`, `at: timestamp(ms)`, "could change answers"},
		{`amount: bigint`, `amount: "decimal(20,2)"`, "could change answers"},
		{amount, `amount: "decimal(12,3)"`, "could change answers"},
		{amount, `amount: "decimal(18,1)"`, "could change answers"},
		{amount, `amount: "decimal(12,2) not null"`, "could change answers"},
		{amount, `amount: "decimal(12,2) from value.amuont"`, "could change answers"},
		{amount, `amount: double`, "could change answers"},
		{amount, ``, "would leave stale"},
	} {
		before, after := schema(c.before, ""), schema(c.after, "")
		err := after.checkEdit(before, func(string) bool { return false })
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("from %s to %s: %v", c.before, c.after, err)
		}
		if err := after.checkEdit(before, func(string) bool { return true }); err != nil {
			t.Errorf("from %s to %s in the first load: %v", c.before, c.after, err)
		}
	}

	always := func(string) bool { return true }
	one, two, dropped := schema(amount, ""), schema(amount, "u: {prefix: u/}"), schema("", "")
	dropped.Dropped = []string{"t.amount"}
	if two.checkEdit(one, always) != nil || one.checkEdit(two, always) == nil || schema(amount, "u: {prefix: v/}").checkEdit(two, always) == nil {
		t.Error("a table may be added, but neither taken out nor given other keys")
	}
	if dropped.checkEdit(one, func(string) bool { return false }) != nil || one.checkEdit(schema("", "").After(dropped), always) == nil {
		t.Error("a column may be dropped, but its name not used again")
	}
	without := schema(amount, "")
	without.Dropped = []string{"u"}
	if without.checkEdit(two, always) != nil || without.checkEdit(two, func(string) bool { return false }) == nil || two.checkEdit(one.After(without), always) == nil {
		t.Error("a table may be dropped only until its first snapshot is in, and its name not used again")
	}
}

func TestLastPartOfAKeyKeepsAColumn(t *testing.T) {
	const carrier, id = `carrier: "text from key[1]"`, `id: "bigint from key[2]"`
	schema := func(columns string) Schema {
		s := (&memory{tables: parse(t, "t: {prefix: t/, columns: {"+columns+"}}")}).Needs().Schema
		s.Dropped = []string{"t.carrier", "t.id"}
		return s
	}
	before := schema(carrier + ", " + id)
	before.Dropped = nil
	for columns, refused := range map[string]bool{carrier: true, id: false, "": false, carrier + `, ref: "text from key[2]"`: false} {
		if err := schema(columns).checkEdit(before, func(string) bool { return false }); (err != nil) != refused {
			t.Errorf("with only %s: %v", columns, err)
		}
	}
}

func TestCorrectionOutlivesASiblingThatAwaitsItsRestart(t *testing.T) {
	loading := func(source string) Progress {
		s := (&memory{tables: parse(t, `t: {prefix: t/, columns: {amount: "bigint from value.`+source+`"}}`)}).Needs().Schema
		return Progress{Version: ProgressVersion}.adopt(s, true, nil)
	}
	r := &partitions{job: &job{needs: new(memory).Needs(), schema: loading("amount").Schema}, stored: new(lastStored), owner: new(ownership), loads: new(loads)}
	sibling := loading("net")
	for _, r.loads.adopted = range []bool{false, true} {
		if err := r.checkSibling(0, sibling); err != nil {
			t.Errorf("the sibling has made no edit: %v", err)
		}
	}
	sibling.Loading, sibling.Loads = false, nil
	if r.checkSibling(0, sibling) == nil || r.checkSibling(0, loading("gross")) == nil {
		t.Error("a sibling that has finished its snapshot, or has made a later correction, must stop this copy")
	}
}

func TestAddedTableIsLoadedOnceAtTheCheckpointWhateverFailsOrIsKilled(t *testing.T) {
	const others = "a: {prefix: a, value: any}, b: {prefix: b, value: any}"
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f, m, cfg := &scriptedFeed{}, &memory{fails: func() bool { return random.IntN(12) == 0 }, tables: parse(t, others)}, testConfig()
			cfg.Snapshot = false
			f.runThroughKills(t, m, cfg, random)
			m.tables = parse(t, others+", rows: {prefix: row/, value: any}")
			f.runThroughKills(t, m, cfg, random)
			want := wholeScript()[10:]
			for i := range 10 {
				want = append(want, fmt.Sprintf("row/%d@%d", i, last))
			}
			if !slices.Equal(m.log, want) || m.progress.Since["rows"] != last || m.progress.Since["a"] != first {
				t.Fatalf("seed %d: stored %v under %+v", seed, m.log, m.progress)
			}
		})
	}
}

// A load that is resumed has its history already. That lacks the keys of a table which was added meanwhile.
func TestTableThatIsAddedInALoadIsInTheHistoryBeforeItsFirstRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows = "rows: {prefix: row/, value: any}"
		f, m, cfg := &scriptedFeed{}, &memory{fails: never, tables: parse(t, rows)}, testConfig()
		cfg.Tables, cfg.Until = m.tables, new(first)
		life, kill := context.WithTimeout(t.Context(), 3500*time.Millisecond)
		defer kill()
		if _ = f.run(life, m, cfg); !m.progress.LoadBegun() {
			t.Fatalf("stopped at %+v, which is not inside the snapshot", m.progress)
		}

		m.tables = parse(t, "added: {prefix: added/, value: any}, "+rows)
		cfg.Tables = m.tables
		var snapshots []string
		err := run(t.Context(), f, func(ctx context.Context, o client.Options) (reader, error) {
			if o.Snapshot {
				snapshots = append(snapshots, fmt.Sprintf("%s", o.Keys.Prefixes))
			}
			return f.read(ctx, o)
		}, m, cfg)
		if want := []string{"[row/]", "[added/ row/]", "[added/]"}; err != nil || !slices.Equal(snapshots, want) {
			t.Errorf("it ended with %v after snapshots of %v, want %v", err, snapshots, want)
		}
	})
}
