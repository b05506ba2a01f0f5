# A dropped partition of the history left a closed state short

**Found by** a tester of billing.

**Symptom.** The user had partitioned the history by time. A period was skipped because its history had been collected, and the partition with its changes was dropped.
Once the sink had run, an earlier closed state lacked the invoice that had changed in that period, with no error.

**Cause.** A state is worked out from all later changes, and those are counted against their closes. `checkChanges` stores no count for a period that was skipped.

**Fix,** not yet made. Have the first close after a gap count the gap's changes too.

**Tests.** `TestDroppedChangesOfASkippedPeriodShortenNoState`, marked as expected to fail.
