# A period that was longer than the hold never closed

**Found by** a tester of billing.

**Symptom.** A sink accepted a period that was longer than control's `--max-hold`, as a week is by default. It ran without a fault, and skipped its first whole period. By the code it skips every one.

**Cause.** `auditPeriods` keeps the consumer `NAME.periods` at the period's start, and audits the period in one piece.

**Fix,** not yet made. Audit a period in pieces and add them up, or refuse such a period at the start.

**Tests.** `TestPeriodThatIsLongerThanTheHoldIsClosedOrRefused`, marked as expected to fail.
