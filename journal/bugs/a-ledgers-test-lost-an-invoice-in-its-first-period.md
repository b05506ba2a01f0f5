# A ledger's test lost an invoice in a period that never closes

**Found by** CI.

**Symptom.** `TestALedgerGoesOnClosingPeriodsAfterARecoveryOfRanges` once saw the sink exit with 0, and without its warning that the stores had lost a change. It did so in 1 of 72 runs beside a load.

**Cause.** The test was wrong. It wrote the invoice a second after it had read the clock, but read that before it started the sink. After a slow start the invoice fell in the period of the load, which is never closed.
With the start delayed by 0.9 s, it failed in 2 runs of 3. We had first blamed [an early recovery](an-early-recovery-found-nothing.md), but the loss had been declared. We then blamed a capture node that lagged, but both nodes had the invoice in the failed runs.

**Fix.** The test waits for the end of the load's period. The sink now applies the invoice before the loss, since capture no longer replays it.

**Test.** That one.
