# A delete could never be discarded

**Symptom.** A key had a zero byte in a part that goes to a text column, or the year 0 in one that goes to a date. Deleting it, as the guide says, left a dead letter for good, and no period closed again.

**Cause.** PostgreSQL refused the delete's row in the history too. Only a change that the store has replaced can be discarded, and any later change of that key was another letter.

**Fix.** A delete whose data PostgreSQL refuses is written with null in its typed columns, as one is whose key the sink itself finds unfit.

**Cost.** None.

**Test.** `TestRestoredTables/DeleteOfAKeyThatNoColumnCanHoldIsNoLetter`.
