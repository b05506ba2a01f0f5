# A value that could not be read was returned as empty

**Symptom.** With a file of values that failed to read, a reverse scan of 100 rows succeeded with 5, one of them empty, and the store ran on. A feed's snapshot uses the same code.

**Cause.** Pebble's iterator returns nil for such a value, and forgets the error at its next seek. Some of our readers sought before they asked. Those that did ask,
in snapshots and catch-ups, only tried the same disk again.

**Fix.** The engine's iterator makes every failed move and every failed value fatal, so no reader can miss one. All reads of the tables pass through it. The Raft log
is read only at a start, which returns the error.

**Cost.** One failed read ends the store, as one failed write always has.

**Tests.** `TestAFailureOfAnyReadIsFatalAndIsNotTakenForDamage` in `internal/store/engine` fails each call that reads in turn.
`TestAValueThatTheDiskCannotReadIsAnErrorAndNotAnEmptyValue` in `internal/store/mvcc` and `TestAStoreThatCannotReadAValueDoesNotAnswerWithAnEmptyOne` in `internal/store` are the first cases.
