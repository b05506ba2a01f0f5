# One write conflict in Java made a key unreadable for an hour

**Found by** a tester of the clients.

**Symptom.** A Java transaction locked its primary and lost a conflict. Nobody could read that key until the lock's hour was over.

**Cause.** A reader passed a lock only if it said that it had pushed it, and readers cannot push Java's locks. Yet the feed had pushed it.

**Fix.** A read passes any lock that is known to stay above it. The reader's word was never trusted, so it added nothing.

**Cost.** None. Writers of that key still wait, unless the program commits with `examples/java/Transaction.java`, which rolls back.

**Tests.** `TestScripts/read` and `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal`.
