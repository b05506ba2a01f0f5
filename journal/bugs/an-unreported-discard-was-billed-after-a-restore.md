# A discard that was never reported was billed after a restore

**Found by** a tester of the fixes.

**Symptom.** A partition was killed while the commit of its discard waited for a standby. Another partition closed the period. After a restore of the database from before, the sink started without a word, and the period's bill went from 0 to 9,999,899.

**Cause.** A partition reported only its own discards before it closed a period, and a close counts on those of all.

**Fix.** Once a period has no letter, and before it is closed, the sink reads every partition's last discard from the database, and tells control. Control now keeps a later time from a question too.
A discard can still be lost with a restore if no period has been closed since, but then no answer has counted on it. To report before the commit would have made each kill at that moment look like a restore.

**Cost.** Each close takes one more query, and one call for each partition that has ever discarded.

**Tests.** `TestClusterHearsOfEveryPartitionsDiscardBeforeAPeriodCloses` and `TestControlRemembersADestinationsLatestOwnerAndDiscard`.
