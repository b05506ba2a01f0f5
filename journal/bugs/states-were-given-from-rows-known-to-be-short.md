# States were given from rows that were known to be short

**Symptom.** A closed period's state was 1.00 for 21.00, with no error, after an emptied table had been sent again while one key had a dead letter. States were also short after a close had found a row missing, and the sink had exited. They were too large after `--resend` into a table that had been set back.

**Cause.** Past states are worked out from the current rows. A load leaves out a letter's key, whose earlier version the store no longer has, and the letter kept any close from noticing. Nor does a load remove a key that has been deleted. A close that did notice told only its own log.

**Fix.** When a close fails, a load leaves a key out, or a table lacks a marked row but is not empty, the sink notes its doubt in the progress, and states are errors until a later period has closed.

**Cost.** After `--resend` of a table that has letters, its states are errors until those are settled, even if it lacked nothing. A row that such a key has lost must come from a backup.

**Test.** In `TestAlteredTables`: `ResendThatLeavesALetterOutGivesNoShortState`, `ResendIntoATableThatWasSetBackGivesNoWrongState` and `StatesAreErrorsWhileTheBooksDoNotBalance`.

A row that somebody alters by hand is [another matter](a-row-altered-by-hand-changed-closed-periods.md).
