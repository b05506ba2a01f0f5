# A transaction that had ended held the checkpoint by taking more locks

**Symptom.** A client committed or rolled back its primary, or named a secondary as its primary, and went on sending
prewrites for that transaction. As long as it always had one in flight, its range was not resolved any further.

**Cause.** Once a push has found a transaction's fate, its holder is no longer pushed: it holds the range until its last
lock has been ended. New locks joined the same holder, so there never was a last one. They also took away the bound of a
holder that had rolled back.

**Fix.** A prewrite is refused if its holder is decided, so only the locks that were in flight can still join. Those leave
the bound of a rolled-back holder as it is.

**Test.** `TestAnEndedTransactionThatKeepsTakingLocksDoesNotHoldTheFeed` and
`TestALockThatWasInFlightDoesNotMakeARolledBackTransactionHoldTheFeedAgain`.
