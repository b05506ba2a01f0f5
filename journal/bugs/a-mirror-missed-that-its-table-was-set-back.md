# A mirror missed that its table was set back

**Symptom.** The table of a PostgreSQL sink without `--history` was restored alone. The sink went on, and an invoice stayed at 20.00 where the store had 300.00. So it was with `--period 0`.

**Cause.** [The marks](table-restored-alone-went-unnoticed.md) name a few rows. The last one written had been deleted again, so the backup had them all. Such a sink balances no books, which is [how the others notice](a-table-from-another-backup-had-all-its-marks.md).

**Fix.** Each partition keeps a tally of each table in its progress: the sum of a hash of its rows' timestamps. A chunk takes its keys out of the tally before it is applied, and puts them in after.
The sink counts again on each connection, and whenever the table is in another file, and stops before it writes if the two differ. `--resend` begins a new tally. It deletes no row, so a table that is in another file and differs must be emptied first.

**Cost.** Only for those sinks: two more lookups for each key in a chunk, and a scan of each table for each connection. With partitions, each reads all the keys.
On four crowded cores, a backlog of 500,000 changes went in at 59,000 to 75,000 a second, and at 87,000 to 100,000 before, in three runs of each.
The progress has two more fields for each table. One that lacks them takes its table as it finds it.

**Limits.** The tally is of which versions are there, and not of their values, which a session that says `rangefeed.writing` may still alter. That is open, and `TestValueThatATrustedSessionAltersStopsASinkWithoutHistory` shows it as an expected failure.
A tally of values would have to read each replaced value back for every change, and the whole table's for every connection. That has not been tried. Rows that it replaces under a running sink without `TRUNCATE` are noticed at the next connection.
With `--period 0` anybody may prune the table of changes as they like, so that is not checked.

**Test.** `TestTableThatIsSetBackWithItsMarksStopsASinkWithoutHistory` and `TestTallies`.
