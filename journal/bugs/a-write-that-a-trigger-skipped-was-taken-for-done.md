# A write that a trigger skipped was taken for done

**Found by** a tester of the sinks.

**Symptom.** The user's trigger or rule skipped or altered a snapshot's row, an update, or the filling in of a new column. Periods closed with wrong bills, and a closed state had an invoice twice.

**Cause.** The sink took a statement that did not fail for one that had done what it said, and summed its opening balance from what the table had taken.

**Fix.** If a table has a trigger, a rule or row security of the user's, each round of writes is read back under its savepoint, and a change that differs is refused with its key. A new column is read back too, and the edit is refused if it differs.

**Cost.** Such a table is read once more for each write, with one more round trip, and scanned once more for a new column. A trigger that skips updates which change no value now stops the sink. One that is deferred to the commit is still found only by the close.

**Tests.** `TestVerdicts/WriteThatATriggerSkipsOrAltersIsRefused` and `/NewColumnThatIsNotFilledInIsRefused`.
