# A collected commit was said to have rolled back

**Symptom.** `CheckTxnStatus` said that a transaction had rolled back, once its primary's version had been overwritten and collected.

**Cause.** It took another transaction's later commit, or a rollback record, for proof. Below the horizon neither is.

**Fix.** For a transaction that began at or below the horizon, it reports a lock or a commit that it finds, and otherwise an error which says that the outcome is no longer known.
`BatchRollback` said the same by succeeding, and now gives that error unless it removes a lock. It still writes its records, which bind a later leader that has not heard of the horizon.

**Cost.** A reader that meets a dead lock of that age gets the error too, in the moment before the feed has ended the lock. Calling the transaction alive would have spared it, and been as false.

**Tests.** `TestACommittedTransactionIsNeverSaidToHaveRolledBack` and `TestTheRollbackOfACollectedCommitDoesNotSucceed`.
