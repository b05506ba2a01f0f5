# A transaction that was open during a restore committed, whole or in half

**Found by** a tester of the clients, with 16 to 64 goroutines that moved money through `client/kv`.

**Symptom.** Split the keys into two ranges, and copy the frozen cluster. Start a program that transfers between them. Three seconds later kill the nodes one after another, and start them from the copy
while the program runs on. Transfers that were under way are confirmed by the restored cluster. They write balances that were worked out from lost commits, so the accounts no longer add up, and now and then
only one range has its half of a confirmed transaction. The feed and the audit agree with the store, so nothing shows it. With the latest disks in place of the copy, the accounts add up and nothing is torn.

**Cause.** A transaction's reads, and its knowledge that its secondaries are locked, are in the client. The restored cluster has neither, and takes a prewrite and a commit for a start timestamp that it never gave out.
A client that names the old timeline is only told to look the range up again. A prewrite finds no conflict, since the commit that the transaction read is gone. The primary's commit succeeds, and that of a secondary whose lock was lost fails unseen.

**Fix.** Each timeline records its first timestamp. A store gives no new lock to a transaction that began before that, and tells it to begin again. It looks at the keys first, so one that has committed is never told otherwise.
A primary whose time to live had passed when the timeline began is rolled back by its own commit or heartbeat. Any other may commit, so no transaction is rolled back within its time to live.

That is enough for a backup of a stopped cluster. The start after the backup begins a timeline too, so a transaction whose primary is in the backup has taken no lock since.

**Cost.** A restart cannot be told from a restore. So a transaction that has yet to lock all its keys is aborted, cleanly and as `retryable`, whenever all control nodes or two replicas of some range have been down together.
`rangefeed kv` then begins again by itself. To end a timeline takes one more timestamp.

**A copy of a running cluster** can have a primary and lack a lock that was taken a moment later. Only the client knows of that lock, so `client/kv`, `rangefeed.writer` and `Transaction.java` remember one key of each prewrite, and its timeline.
Before they send the primary's commit to another timeline, they ask for each of those locks. If one is gone they roll the primary back, and send the commit all the same, since only its answer can tell whether an earlier try has committed.
That costs no request unless a timeline has begun. `client/kv` remembers at least the latest 32,768 open transactions, and aborts one if a range does not answer it for 20 s.

**That left it open** for TiKV's own clients, if such a copy is restored within a transaction's time to live, which is 3 s for most of Go's and an hour for Java's.
The transaction locks its primary, the cluster is copied, it locks a secondary, and its commit reaches only the restored cluster. A transaction of one key across a power cut leaves the same disks and sends the same commit,
and we promise to spare that one. So no store can be right in both. No request tells the two apart: a prewrite lists its secondaries only for an asynchronous commit, which is off by default, and its `txn_size` counts only its own range's keys.

The rule also needs the restored oracle to begin above the timestamps that were lost. [It does](a-quick-restore-admitted-an-open-transaction.md) if the clocks are right.
Reads are not refused, because a timestamp from before a restart is a good one to read at. So a scan that runs through a restore can have rows from both sides of it.
A Go client may remember a commit that the restore has lost. We tried that: its reads were right, and its write of a key that was still locked failed with an error until the lock had gone.

**Tests.** `TestATransactionDoesNotCommitOnAReadThatARestoreHasLost`, `TestATransactionDoesNotCommitWithoutALockThatARestoreHasLost`, `TestAPutWaitsOutARestartOfEveryStore` and `TestScripts/timeline`.
For a running copy they are `TestATransactionDoesNotCommitWithoutALockThatARunningCopyLacks` and `TestOurWritersAbortCleanlyAcrossARunningCopy`.

## The fix for every client

"No store can be right in both" was wrong. It rested on our own rule that a living transaction outlives a restart, and none of the thirteen promises asks for that.
A store now rolls back every primary that began before the timeline, at its commit or heartbeat. The cost is a clean, retryable abort for the transactions that had locked all their keys when the cluster restarted.
The writers' search for their locks became useless, and is gone. So is [the comparison with the fence](a-timeline-ended-a-primary-early.md). The check `living-spared` excuses a transaction only if its commit was refused in another timeline than the one that acknowledged its time to live.

`TestAStockClientDoesNotCommitWithoutALockThatARunningCopyLacks` closed its client twice and panicked, so it would have "failed as expected" even after the fix.
Once mended, it showed one row of two, and it now passes. `TestARestartOfEveryNodeAbortsALockedTransactionCleanly` replaces the test that demanded the commit.
