# One ResolveLock walked a transaction's locks each time that it named it

**Symptom.** Found by reading. A request may name 32,768 transactions, and one rollback may have 32,768 locks in flight. If
they were all the same transaction, one turn took a billion steps, and its budget was charged for none of them.

**Cause.** The search for locks to end steps over those that are already being released, and began afresh for each name.

**Fix.** A transaction is searched once, and each lock that is looked at is charged to the turn.

**Test.** `TestResolvingLooksAtEachLockOnceHoweverOftenItsTransactionIsNamed`.
