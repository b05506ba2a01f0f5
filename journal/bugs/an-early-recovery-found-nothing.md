# An early recovery found nothing to recover

**Found by** a test that failed now and then.

**Symptom.** Just after two stores were lost, `recover ranges --confirm` succeeded, and changed nothing.

**Cause.** The plan took a leader's word that a quorum followed it. Control misses a killed store at once, and a leader only after up to three seconds.

**Fix.** A leader counts only if a quorum of its voters is on stores that are left. Our first answer was to have the test try again, which hid the bug.

**Test.** `TestAPlanTakesEachKeyFromItsLatestReplica`. `TestOnlyDataThatHasOutlivedTheLastLossIsDeleted` no longer tries again.
