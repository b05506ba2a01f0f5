//go:build integration

package sinks

import (
	"fmt"
	"os"
	"testing"
)

func TestARenamedFieldStopsEachKindUntilItsColumnHasBothNames(t *testing.T) {
	t.Parallel()
	shared := startLab(t)
	for _, name := range []string{"mirror", "topic", "files", "lake", "search"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := shared
			flags, read := reloadedKinds[name](t, &l, name, true)
			if name == "search" {
				flags = append(flags, "--columns-in-place")
			}
			r := newReloadTrial(t, l, name, 0, flags...)
			sync := func(amount, miles string) process {
				must(t, os.WriteFile(r.file, fmt.Appendf(nil, `tables: {%s_invoices: {pattern: "%[1]s/invoice/{id}", where: value.amount < 70, columns: {amount: bigint%s, miles: bigint%s}}}`, name, amount, miles), 0o600))
				return r.sink("--until", l.now(t).String())
			}
			l.commit(t, r.key(1), `{"amount":1,"total":2,"miles":1}`, r.key(2), `{"amount":2,"distance":2}`)
			sync("", "").exits(1, "miles: bigint from value.NEW_NAME or value.miles") // In the first load.
			const miles = " from value.miles or value.distance"
			sync("", miles).exits(0, "")
			if name == "files" { // Only they still have the version with both fields.
				l.commit(t, r.key(1), `{"amount":1,"miles":1}`)
				sync("", miles).exits(0, "")
			}

			l.commit(t, r.key(2), `{"total":3,"miles":2}`, r.key(3), `{"total":4,"miles":3}`, r.key(4), `{"total":99,"miles":4}`)
			sync("", miles).exits(1, "its where reads value.amount")
			sync(" from value.total or value.amount", miles).exits(1, "put the new source last")
			sync(" from value.amount or value.total", miles).exits(0, "")
			if rows := read(); len(rows) != 3 || rows[r.key(2)] == "" || rows[r.key(3)] == "" {
				t.Errorf("the destination has %v", rows)
			}
		})
	}
}

func TestAWorkerTriesANewColumnOnAllPartitions(t *testing.T) {
	t.Parallel()
	l, dir := startLab(t), t.TempDir()
	worker := func(columns string) process {
		return l.start(t, "parquet", "--name=lake", "--to", dir, "--partitions=2", "--interval=1s", "--tables", tablesFile(t, `tables: {loads: {prefix: load/, columns: {`+columns+`}}}`))
	}
	old := worker("")
	for id := range 4 { // These keys lie in both partitions.
		key := fmt.Sprint("load/", id)
		l.commit(t, key, `{"miles":"far"}`)
		if !l.goesOn(old, "lake.0", "level=ERROR") || !l.goesOn(old, "lake.1", "level=ERROR") {
			t.Fatal("the old worker has ended")
		}
		worker("miles: bigint").exits(1, "nothing has been changed")
		l.commit(t, key, "")
	}
	if !l.goesOn(old, "lake.0", "level=ERROR") || !l.goesOn(old, "lake.1", "level=ERROR") {
		t.Fatal("the old worker has ended")
	}
}
