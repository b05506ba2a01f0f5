# A dropped partition of the history left a closed state short

**Found by** a tester of billing.

**Symptom.** The user had partitioned the history by time. A period was skipped because its history had been collected, and the partition with its changes was dropped.
Once the sink had run, an earlier closed state lacked the invoice that had changed in that period, with no error.

**Cause.** A state is worked out from all later changes, and those are counted against their closes. `checkChanges` stores no count for a period that was skipped.

**Fix.** The first close after a gap counts the gap's changes, in the transaction that balances the books across them. A state is held to those counts as to those of the closed periods. Until that close, the books of the last one show the loss.

**Cost.** One count for each table after a gap. A gap that an earlier release has already closed past has no count.

**Tests.** `TestDroppedChangesOfASkippedPeriodShortenNoState`.
