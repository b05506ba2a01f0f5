# A dead letter broke a deferred foreign key

**Found by** a tester of the sinks.

**Symptom.** An invoice became a dead letter, and its line went into another table, which had a deferrable foreign key to it. The sink stopped despite `--dead-letter`, and blamed the store's rows, which had never broken the constraint.

**Cause.** `checkDeferred` does not know of letters.

**Fix,** not yet made. Refuse such a constraint together with `--dead-letter`, as the sink starts.

**Tests.** `TestLetterBreaksNoDeferredConstraint`, marked as expected to fail.
