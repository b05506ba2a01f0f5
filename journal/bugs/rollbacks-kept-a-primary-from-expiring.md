# A flood of rollbacks kept a primary from expiring

**Symptom.** Found by reading. A client leaves a lock whose primary it never takes, and puts 65,536 rollback records on
that primary's key. Once the horizon passes the transaction's start, the lock holds the checkpoint for good.

**Cause.** Below the horizon a push gives no bound, and the store rolls the primary back instead. That read the key's
records first, and gave up behind the flood. The flood was never collected, because the horizon cannot pass the checkpoint.

**Fix.** The store writes the rollback record even if it cannot read to the end. A commit behind the flood still prevails.
Since [nothing steps over rollback records](pushes-walked-a-flood-of-rollbacks.md), that special case is gone.

**Test.** `TestAnUnlockedPrimaryBehindAFloodOfRollbacksStillExpires`.
