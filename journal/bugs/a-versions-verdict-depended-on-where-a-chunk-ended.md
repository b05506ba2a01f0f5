# A version's verdict depended on where a chunk ended

**Found by** a tester of the sinks.

**Symptom.** A version that the user's `CHECK` had refused was billed once its correction followed it, even against `--discard`. The user's own columns and rows outlived a delete that a put followed closely.

**Cause.** Only a key's last version in a chunk was offered to the table of rows, and a letter with a successor went into the history alone.

**Fix.** A table on which the user has anything that may refuse a row is offered every version, in rounds. A letter with a successor is tried on it under a savepoint. Every delete is applied.

**Cost.** In such a table, a round trip for each further version of a key in a chunk. One query of the catalog for each transaction.

**Tests.** `TestVerdicts/ConstraintJudgesAVersionWhateverFollowsIt` and `/OwnColumnsGoWithADeleteThatAPutFollows`.
