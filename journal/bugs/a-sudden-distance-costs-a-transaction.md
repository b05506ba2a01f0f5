# A sudden rise in distance costs a writer a transaction

This is still open.

**Found by** a review of the tests. One had begun to retry its first commit from a distance.

**How it showed.** A client of `kv.Open` commits beside its stores, and their round trip then rises to 300 ms. Its next commit can fail with `SelfRolledBack`. Nothing is written, and the next try succeeds.
It failed in one run of 42, on a crowded machine, beside only 0.2 s of measured stalls.

**Cause.** We did not trace it. We suspect that the client takes the stores for silent until it has measured their new distance, and the transaction's time to live passes meanwhile.

**Test.** `TestOurWriterLosesNoTransactionWhenTheStoresBecomeDistant` is marked as expected to fail.
