# A transaction that was open during a restore committed, whole or in half

**Found by** a tester of the clients, with 16 to 64 goroutines that moved money through `client/kv`.

**Symptom.** Split the keys into two ranges, and copy the frozen cluster. Start a program that transfers between them. Three seconds later kill the nodes one after another, and start them from the copy
while the program runs on. Transfers that were under way are confirmed by the restored cluster. They write balances that were worked out from lost commits, so the accounts no longer add up, and now and then
only one range has its half of a confirmed transaction. The feed and the audit agree with the store, so nothing shows it. With the latest disks in place of the copy, the accounts add up and nothing is torn.

**Cause.** A transaction's reads, and its knowledge that its secondaries are locked, are in the client. The restored cluster has neither, and takes a prewrite and a commit for a start timestamp that it never gave out.
A client that names the old timeline is only told to look the range up again. A prewrite finds no conflict, since the commit that the transaction read is gone. The primary's commit succeeds, and that of a secondary whose lock was lost fails unseen.

**Fix,** not yet made. A store knows its timeline, and should learn the first timestamp of that too. It then refuses to lock or commit a primary whose transaction began earlier, unless that has committed already.
That is a clean abort. It would also abort the transactions that are open during a plain restart of the whole cluster, which the guarantees must then list. Until then, stop every writer before a restore.

**Tests.** `TestATransactionDoesNotCommitOnAReadThatARestoreHasLost` and `TestATransactionDoesNotCommitWithoutALockThatARestoreHasLost`, both marked as expected to fail.
