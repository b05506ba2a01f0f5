# A stored position billed a transaction twice, or skipped a snapshot's rows

**Found by.** A tester of billing, who followed the Python README.

**Symptom.** A ledger that looped over `feed.transactions()` and stored `feed.checkpoint` and `feed.history` with its total gave 123, 126 and 129 in three clean runs over a store whose total was 123. One that stored its results amid a snapshot, and was killed, had 200 of 1,000 rows. The Go reader did the same.

**Cause.** The position was the last checkpoint, but a program is given changes between checkpoints, and in key order above them. Amid a snapshot it was already the snapshot's timestamp.

**Fix.** Each reader keeps a *place*: the checkpoint, and what it has handed out since. That is the last row's key; or the last change's timestamp and key, with a count and digest; or in key order a mark for each change. It travels in the history, after a `~`. A reader that is given one begins as if it had just reconnected, so it drops what the program has had, checks the digest across the restart, and notices a restore that has lost those changes.

We rejected having no position between checkpoints. A program that stored `None` would have started again from the present, and under load a feed in key order is never at a checkpoint.

**Cost.** A position now covers the item that the loop has, so a program must not store it after failing to apply that item. Between checkpoints it is longer, and is refused with other keys, in the other order, by the other client and by a node. Python, and Go's `Changes` and `Transactions`, hash each change twice. So does Go in key order, where both clients also remember each early change twice.

**Tests.** `TestAProgramThatStopsAfterEachItemGetsEveryRowAndChangeOnce`, `TestAPositionBetweenCheckpointsIsRefusedWhereItCannotBeHonoured`, `TestPythonReadmesLedgerHasTheStoresTotalThoughItIsKilledAtEachLine`, and the Python package's own tests of positions.
