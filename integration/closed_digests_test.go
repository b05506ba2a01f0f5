//go:build integration

package integration

import (
	"strings"
	"testing"
	"time"
)

func TestClosedDigests(t *testing.T) {
	t.Parallel()
	l, p := startLab(t), startPostgres(t)
	run := func(title, name string, story func(billingTrial)) {
		t.Run(title, func(t *testing.T) { story(newLedger(t, l, p, name)) })
	}
	run("AnEditOfAClosedPeriodIsAnErrorUntilItIsUndone", "edited", editedClosedPeriod)
	run("AnEditOfTheFileDoesNotVouchForAnEditOfTheRows", "vouched", editOfTheFileVouchesForNothing)
	run("AmountsThatBalanceButAreNotTheValuesCloseNoPeriod", "forged", forgedBeforeTheClose)
	run("DigestsOutlastEditsOfTheFile", "lasting", digestsOutlastEdits)
}

// closeAmendment returns the end of the first closed period, and that of the one in which invoice 1 went from 100 to 120.
func (t billingTrial) closeAmendment() (first, end time.Time) {
	t.write(1, invoiceOf("100"), 2, invoiceOf("5"))
	first = t.closeOne()
	t.write(1, invoiceOf("120"))
	t.endPeriod()
	t.sync(0, "")
	return first, t.lastChangesPeriodEnd()
}

func (t billingTrial) expectFailure(saying, query string, args ...any) {
	t.Helper()
	if _, err := t.conn.Exec(t.Context(), t.named(query), args...); err == nil || !strings.Contains(err.Error(), saying) {
		t.Fatalf("%s gave %v, want %q", query, err, saying)
	}
}

const verifyQuery = `SELECT count(*) FROM @_verify($1)`

func editedClosedPeriod(t billingTrial) {
	first, end := t.closeAmendment()
	for edit, undo := range map[string]string{
		`amount = amount + 10000`:          `amount = amount - 10000`,
		`amount = -amount`:                 `amount = -amount`,
		`before_amount = NULL`:             `before_amount = 100`,
		`carrier = 'bolt'`:                 `carrier = 'acme'`,
		`(amount, before_amount) = (1, 2)`: `(amount, before_amount) = (120, 100)`,
	} {
		t.tamper(t, `UPDATE edited_invoices_changes SET `+edit)
		t.expectFailure("has been altered", `SELECT FROM @_invoices_in_period($1)`, end)
		t.expectFailure("has been altered", verifyQuery, end)
		t.expectNoState(first, "has been altered") // That is worked out from the later changes.
		t.tamper(t, `UPDATE edited_invoices_changes SET `+undo)
		t.expectExact(first, end)
		t.answer(verifyQuery, end)
	}
	t.tamper(t, `UPDATE edited_invoices SET amount = 6 WHERE id = 2`)
	t.expectFailure("does not have the state", verifyQuery, end)
	t.expectFailure("no closed period ends", verifyQuery, end.Add(time.Hour))
}

func editOfTheFileVouchesForNothing(t billingTrial) {
	_, end := t.closeAmendment()
	t.declare("carrier: text", "amount: decimal(12,2)", "net: bigint")
	t.tamper(t, `UPDATE vouched_invoices_changes SET amount = 10120`)
	t.sync(1, "has been altered")
	t.tamper(t, `UPDATE vouched_invoices_changes SET amount = 120; UPDATE vouched_invoices SET amount = 6 WHERE id = 2`)
	t.sync(1, "has been altered since the last close")
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(end, t.closeOne())
	t.answer(verifyQuery, end)
}

func forgedBeforeTheClose(t billingTrial) {
	first := t.closeOne()
	delay := t.connect(t)
	_, err := delay.Exec(t.Context(), `BEGIN; LOCK TABLE forged_audits IN SHARE MODE`)
	must(t, err)
	t.write(1, invoiceOf("120"))
	s := t.start()
	t.lab.waitForAck(t, t.sink, t.lab.now(t), s)
	t.tamper(t, `UPDATE forged_invoices_changes SET amount = 10120; UPDATE forged_invoices SET amount = 10120`)
	must(t, delay.Close(t.Context()))
	s.expectExit(t, 1, "and the values do not add up")
	t.tamper(t, `UPDATE forged_invoices_changes SET amount = 120; UPDATE forged_invoices SET amount = 120`)
	t.expectBilledSince(first, "120")
}

func digestsOutlastEdits(t billingTrial) {
	_, end := t.closeAmendment()
	const digests = `SELECT string_agg(digest, ' ' ORDER BY "column") FROM @_verify($1) WHERE "table" = '@_invoices' AND "column" IN ('amount', 'before_amount', 'value')`
	receipt := t.answer(digests, end)
	if len(strings.Fields(receipt)) != 3 || receipt == t.answer(digests, t.closeOne()) {
		t.Fatalf("the period has the digests %q, or an empty one has the same", receipt)
	}
	t.declare("amount: decimal(13,3) from value.total or value.amount", "net: bigint")
	t.sync(0, "", "--drop", t.invoices+".carrier")
	t.expectAnswer(receipt, digests, end)
}
