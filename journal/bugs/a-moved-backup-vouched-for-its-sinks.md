# A backup that was called moved vouched for its sinks and names

**Found by** a tester of the restores.

**Symptom.** `restore --moved` of an old backup declared a loss. But a webhook whose outbox was set back too used its numbers again, a closed bill gained a discarded amount, and a lost consumer started at the present.

**Cause.** Control doubted its records only if the cluster had a new parent, and a move gives it none.

**Fix.** That loss now records that the sinks' reports are unknown up to its end. A cluster with such a record also refuses unknown names. The cost is that a true move of a whole cluster needs a restore's steps for its sinks and new names.

**Test.** `TestABackupThatIsCalledMovedHidesNoGap`.
