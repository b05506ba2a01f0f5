# A busy key stalled OpenSearch's resend

**Found by** a tester of the fixes.

**Symptom.** After the documents had been deleted, a resend with 300 versions of one key above the checkpoint failed 18 times in 34 seconds, and held up all other keys' checkpoint.

**Cause.** Every version was in conflict, and each was sent to replace the one document that had been read. Only the first could, and that was the oldest. So each version took one of a bulk's eight tries.

**Fix.** Conflicts are sent again with the latest first, which settles the others.

**Cost.** None that we could see.

**Tests.** `TestOpenSearch/DocumentsThatWereDeletedOrReplacedAreWrittenAgain`.
