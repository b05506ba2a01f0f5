# A period closed although rows of its history were gone

**Symptom.** With 2,176 rows deleted from `loads_changes`, a period closed with a count of 4,992 over 2,816 rows.

**Cause.** The audit was compared with counters that the sink kept as it wrote. Those say what was sent, not what is there.

**Fix.** The close reads the period's changes back and compares their digest with the audit. It also balances the state
against the last close, since billing reads previous values and past states too. See [billing.md](../billing.md).

**Test.** `TestBilling/PeriodStaysOpenWhileItsRowsAreAltered` in `integration`, with nine alterations.
