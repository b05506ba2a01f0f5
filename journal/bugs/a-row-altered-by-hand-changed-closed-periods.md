# A row that was altered by hand changed closed periods

**Symptom.** An `UPDATE` of a row changed past states until the next close. One of the history changed a closed period's bill for good, and a `DELETE` of an open period's change took a row out of earlier states. None gave an error.

**Cause.** The rows were checked only at a close. To see it later, each answer, even for one key, would have to hash the whole table.

**Fix.** A trigger on the rows, the changes and the closed periods refuses every session that has not said `SET rangefeed.writing = on`. It allows pruning, and updates of the user's own columns. A trigger for `UPDATE OF` some columns would have kept those from being widened or dropped.

**Cost.** PostgreSQL tests that setting for each row that the sink writes. Rows from a backup need the setting. Whoever sets it, or disables the trigger, is trusted: the tables' owner could as well replace the functions.

**A fault of the first fix.** The trigger's function ran with the sink's rights, and runs the query that it is given. Any role could put it on a temporary table, and so run anything as the sink: one without rights turned a bill of 100 into 1.
It now runs with the caller's rights, so whoever prunes must be able to read the closed periods, as the guide's queries do anyway. `TestAlteredTables/ReaderCannotBorrowTheSinksRightsThroughItsTrigger` shows that.

**Test.** `TestAlteredTables/RowThatIsAlteredByHandChangesNoAnswer`. The tests of what a close notices now use the setting to do their damage.
