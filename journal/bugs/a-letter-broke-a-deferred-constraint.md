# A dead letter broke a deferred foreign key

**Found by** a tester of the sinks.

**Symptom.** An invoice became a dead letter, and its line went into another table, which had a deferrable foreign key to it. The sink stopped despite `--dead-letter`, and blamed the store's rows, which had never broken the constraint.

**Cause.** `checkDeferred` does not know of letters.

**Fix.** A foreign key between the sink's tables is refused together with `--dead-letter`, as the sink connects.
Half of a swap can break a deferred `UNIQUE` in the same way, but rarely, so that stays allowed. The error then names a letter, and says to make it fit.

**Cost.** A sink that has both must drop the constraint or the flag.

**Tests.** `TestLetterBreaksNoDeferredConstraint`.
