# `--resend` could not mend a pruned row

**Symptom.** After the history had been pruned as the guide said, a row that `--resend` put back never balanced, and the error advised `--resend` again.

**Cause.** A snapshot does not say when a row was written, so that comes from the key's last change, which the guide's query had deleted.

**Fix.** The guide's query keeps each live key's last change. Leaving timestamps out of the balance would have cured it too, but past states depend on them.

**Cost.** A pruned history keeps up to one change for each row of its table.

**Test.** `TestWrongBills/ResendMendsARowAfterPruning`.

**A row whose last change is gone,** as after the earlier query, comes back with an earlier timestamp, and no period closed again. That timestamp changes no state's rows, so the books are now also kept without timestamps, and only those need balance at the first close after a row was put back.
That doubles the hashing of a snapshot and of each close. A database of an earlier version has the second balance from its next close. The tests are `TestAlteredTables/ResendMendsARowWhoseLastChangeIsGone` and `/ResendExcusesOnlyTimestampsAndOnlyOnce`.
