//go:build integration

package integration

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func (t billingTrial) verify(end time.Time, code int, saying string) {
	t.Helper()
	t.lab.rangefeed(t, "sink", "verify", t.sink, end.Format(time.RFC3339), "--url", t.URL, "--tables", t.file, "--capture", t.lab.CaptureAddrs()[0]).expectExit(t, code, saying)
}

const verified = "is as it was closed"

func TestVerifyProvesAPeriodWhoseHistoryIsGone(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "proved")
	first, end := t.closeAmendment()
	t.save("old", append([]string{"invoices", "invoices_changes"}, sinksOwnTables...)...)
	t.write(1, invoiceOf("300"))
	later := t.lastChangesPeriodEnd()
	t.putBack("old", append([]string{"invoices", "invoices_changes"}, sinksOwnTables...)...)
	t.verify(later, 1, "no closed period ends at")
	t.sync(0, "") // The restored database closes the period again, with the receipt that the cluster has.
	t.lab.forceHorizon(t)
	if _, err := t.lab.feed.Audit(t.Context(), client.LastBefore(first), client.LastBefore(end), client.Keys{}); err == nil {
		t.Fatal("the cluster still has the history")
	}
	for _, end := range []time.Time{first, end, end, later} {
		t.verify(end, 0, verified)
	}

	// Whoever can edit the rows can edit the sums and the functions too, so none of those may count.
	t.save("sound", "invoices", "invoices_changes", "closed_periods")
	t.exec(t, `CREATE OR REPLACE FUNCTION proved_is_closed(timestamptz, text, boolean) RETURNS boolean LANGUAGE sql AS 'SELECT true'; DELETE FROM proved_state_sums`)
	const changes, typed = "previous values or the state at its end are not those", "and the values do not add up"
	forgeries := []struct{ edit, saying string }{
		{`UPDATE @_invoices_changes SET amount = 10120 WHERE amount = 120`, typed},
		{`UPDATE @_invoices_changes SET amount = 1, value = '{"carrier":"acme","amount":1}' WHERE amount = 120`, changes},
		{`UPDATE @_invoices_changes SET before_amount = 1, before = '{"carrier":"acme","amount":1}' WHERE amount = 120`, changes},
		{`UPDATE @_invoices_changes SET before_amount = 1 WHERE amount = 120`, typed},
		{`DELETE FROM @_invoices_changes WHERE amount = 120`, changes},
		{`DELETE FROM @_invoices WHERE id = 2`, changes},
		{`UPDATE @_invoices SET amount = -5, value = value || '{"amount":-5}' WHERE id = 2`, changes},
		{`UPDATE @_invoices SET amount = 6 WHERE id = 2`, typed},
		{`UPDATE @_closed_periods SET refused = 1`, changes},
		{`UPDATE @_closed_periods SET count = count + 1`, changes},
		{`UPDATE @_closed_periods SET digest = '0000000000000001'`, changes},
	}
	for _, c := range forgeries {
		t.tamper(t, t.named(c.edit))
		t.verify(end, 1, c.saying)
		t.putBack("sound", "invoices", "invoices_changes", "closed_periods")
	}
	t.verify(end, 0, verified)
}

func TestVerifyOutlastsEditsResendsAndTheClustersOwnCopy(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "kept")
	_, end := t.closeAmendment()
	t.declare("carrier: text", "amount: decimal(13,3)", "net: bigint")
	t.verify(end, 1, "not the one that the sink runs with")
	t.addTable(`kept_notes: {prefix: kept/note/}`)
	must(t, t.lab.commit(t.Context(), map[string]string{"kept/note/1": "{}"}))
	t.sync(0, "")
	t.exec(t, `TRUNCATE kept_invoices`)
	t.sync(0, "", "--resend", t.invoices)
	t.verify(end, 0, verified)
	for edit, undo := range map[string]string{
		`UPDATE kept_invoices SET net = 1 WHERE id = 2`:                   `UPDATE kept_invoices SET net = 90`,
		`UPDATE kept_invoices_changes SET before_amount = 1 WHERE id = 1`: `UPDATE kept_invoices_changes SET before_amount = 100 WHERE id = 1`,
	} {
		t.tamper(t, edit)
		t.verify(end, 1, "and the values do not add up")
		t.tamper(t, undo)
	}

	// Only the receipt sees a sign that has changed in a value and its column alike.
	t.tamper(t, `UPDATE kept_invoices SET amount = -amount, value = value || jsonb_build_object('amount', -amount::int) WHERE id = 2`)
	t.verify(end, 1, "the state at its end are not those")
	t.tamper(t, `UPDATE kept_invoices SET amount = -amount, value = value || jsonb_build_object('amount', -amount::int) WHERE id = 2`)

	// So many periods follow that the cluster folds this one's receipt into a block.
	last := t.lastClosed()
	t.exec(t, fmt.Sprintf(`INSERT INTO kept_state_sums SELECT '.receipt', %d + n, 0, 0, 0, n, 0 FROM generate_series(1, %d) n`, client.LastBefore(last), 3*client.MaxSinkReceipts))
	t.sync(0, "")
	t.verify(end, 0, verified)
	t.exec(t, fmt.Sprintf(`UPDATE kept_state_sums SET values_digest = 0 WHERE name = '.receipt' AND ts = %d`, client.LastBefore(end)))
	t.verify(end, 1, "copies of its receipts")
}
