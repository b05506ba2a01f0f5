# A period that was longer than the hold never closed

**Found by** a tester of billing.

**Symptom.** A sink accepted a period that was longer than control's `--max-hold`, as a week is by default. It ran without a fault, and skipped its first whole period. By the code it skips every one.

**Cause.** `auditPeriods` keeps the consumer `NAME.periods` at the period's start, and audits the period in one piece.

**Fix.** A period is audited in pieces of an hour, or of a quarter of `--max-hold` if that is less. Their sum is kept in `NAME_state_sums`, and the hold follows it. Any partition may store a piece, since each row says what it covers.

**Cost.** One call for each period or piece, to learn how long a hold lasts. With the default period and hold there are no pieces.

**Tests.** `TestPostgresAuditsADayInPiecesAsItPasses` has a sink that goes on running. `TestPeriodThatIsLongerThanTheHoldIsClosed`.
