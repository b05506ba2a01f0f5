# A table from another backup had all its marks

**Symptom.** A closed period's state was 341.00 for 321.00, with no error, half-way through a restore: the progress and the rows were back, and the history was still the newer one. It was 21.00 for 301.00 when the rows alone were set back, and the last row written had been deleted again.

**Cause.** [The marks](table-restored-alone-went-unnoticed.md) name a few rows. A table that is newer than the progress has them all, and so may one that is older.

**Fix.** Each close notes which files the rows and the history are in. While they are in others, or the note is missing, a state is given only if the state at the last close has the count and the hashes that it had then. A bill already counts its changes.

**Cost.** After a restore, `TRUNCATE` or `VACUUM FULL`, each call for a state scans and hashes the table, until the next close. Totalling a million invoices then took 0.9 to 1.2 s, and 0.5 s before.

**Limits.** A session that says `rangefeed.writing` and replaces rows by `DELETE` changes no file, and is trusted as before.

A sink without `--history`, or with `--period 0`, has no sums, and took [a fix of its own](a-mirror-missed-that-its-table-was-set-back.md).

**Test.** In `TestRestoredTables`: `NoMixtureOfTwoBackupsGivesAWrongState` and `RowsThatAreSetBackButHaveTheirMarksGiveNoState`.
