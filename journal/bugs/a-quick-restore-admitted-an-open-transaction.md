# A restore that took only seconds admitted a transaction that was open across it

**Found by** a tester of the fixes.

**Symptom.** Back up a stopped cluster. Restart the oracle's node three times in five seconds, as a rolling restart can. Run 32 goroutines that move money, kill every node, and start the backup at once.
In three runs of five the accounts no longer added up, and in one of them four confirmed transactions were half there. With ten seconds between the kill and the start, they added up.

**Cause.** Stores refuse [a transaction from before a restore](a-transaction-committed-across-a-restore.md) by its start timestamp, which must lie below the restored oracle's first. That oracle begins at the clock.
Each change of oracle puts timestamps up to a second further ahead, and they take ten to give that up. Here they were 1.5 s ahead, so the restored oracle began below the last of them.

**Fix.** None. Nothing on the restored disks says how far ahead the lost timestamps were, and a request says nothing else of when its transaction began.
A fix must bound the lead, by making some failovers wait for the clock, and have every start of control skip that much.

**Cost.** None. [The procedure](../../docs/backup.md#restore) stops the writers first, and is safe.

**Tests.** `TestATransactionDoesNotCommitOnAReadThatAQuickRestoreHasLost` is expected to fail. The other tests of restores under a transaction wait until the clock has caught up.
