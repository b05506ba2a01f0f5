# A transaction that began below the horizon was told that a new one would fail too

**Found by** a tester of the writers, by reading.

**Symptom.** `Aborted.retryable` was false in `rangefeed.writer` and in `Transaction.java`, although the message said to begin again.

**Cause.** The store put that refusal in the field `abort`, which those writers take as final.

**Fix.** It is in `retryable` now.

**Cost.** None.

**Tests.** `TestATransactionBelowTheHorizonIsToldThatANewOneMaySucceed`.
