//go:build integration

package sinks

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestAKafkaSinkKeepsToTheBrokersLimitOnARequest(t *testing.T) {
	t.Parallel()
	k, l := outside.StartStockKafka(t, "socket.request.max.bytes=100000\n", ""), startLab(t)
	args := []string{"kafka", "--brokers", k.Addr, "--topic=loads", "--allow-lossy-topics"}
	for i := range 8 {
		l.commit(t, fmt.Sprint("load/", i), strings.Repeat("x", 60_000))
	}
	l.catchUp(t, args...).exits(0, "")
	l.commit(t, "load/large", strings.Repeat("x", 120_000))
	l.catchUp(t, args...).exits(1, "socket.request.max.bytes").says("load/large")
}

func TestALedgerNamesTheKeyOnWhichATriggerFails(t *testing.T) {
	b := startBooks(t)
	const loads = `loads: {prefix: load/, columns: {miles: bigint}}`
	b.run(loads).exits(0, "")
	_, err := connect(t, b.url).Exec(t.Context(), `
		CREATE FUNCTION rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM (SELECT generate_series(1, NEW.miles)); RETURN NEW; END';
		CREATE TRIGGER rate BEFORE INSERT ON loads FOR EACH ROW EXECUTE FUNCTION rate()`)
	must(t, err)
	b.commit(t, "load/1", `{"miles":1}`, "load/2", `{"miles":2}`)
	b.run(loads).exits(1, `refuses key "load/2"`)
}

func TestAHistoryIsNotWidenedBeyondWhatAPageHolds(t *testing.T) {
	b := startBooks(t)
	loads := func(kind string) string {
		var columns []string
		for i := range 200 {
			columns = append(columns, fmt.Sprintf("f%d: %q", i, kind))
		}
		return `loads: {prefix: load/, columns: {` + strings.Join(columns, ", ") + `}}`
	}
	b.run(loads("decimal(9,2)")).exits(0, "")
	b.run(loads("decimal(38,2)")).exits(1, "take columns of the table loads out")
	b.run(loads("decimal(12,2)")).exits(0, "")
}
