# A mirror missed that its table was set back

**Symptom.** The table of a PostgreSQL sink without `--history` was restored alone. The sink went on, and an invoice stayed at 20.00 where the store had 300.00. So it was with `--period 0`.

**Cause.** [The marks](table-restored-alone-went-unnoticed.md) name a few rows. The last one written had been deleted again, so the backup had them all. Such a sink balances no books, which is [how the others notice](a-table-from-another-backup-had-all-its-marks.md).

**Fix.** Each partition keeps a tally of each table in its progress: the sum of a hash of its rows' timestamps. A chunk takes its keys out of the tally before it is applied, and puts them in after.
The sink counts again on each connection, and whenever the table is in another file, and stops before it writes if the two differ. `--resend` begins a new tally. It deletes no row, so a table that is in another file and differs must be emptied first.

**Cost.** Only for those sinks: two more lookups for each key in a chunk, and a scan of each table for each connection. With partitions, each reads all the keys.
On four crowded cores, a backlog of 500,000 changes went in at 59,000 to 75,000 a second, and at 87,000 to 100,000 before, in three runs of each.
The progress has two more fields for each table. One that lacks them takes its table as it finds it.

**Altered values.** The first tally was of which versions are there, so it missed a value that a session which says `rangefeed.writing` had altered. The same statements now keep two more sums.
One is of each key with its value, and stops the sink as the tally does. The other is of the typed columns. An edit of the file changes those too, so if it differs the sink
compares the columns with the values, and stops only if they disagree. `--resend` mends both. A progress that lacks the sums takes its values as it finds them.
The server now reads and hashes each changed row twice, and the whole table for each connection. The sink reads the table once after an upgrade, an edit of its columns, or a mending.
We measured that on a crowded machine, with 300,000 rows of 200 bytes and four typed columns. Replacing every row took 12.0 s in both of two runs, where it was 7.7 and 9.8 s. The snapshot took 8.9 s, where it was 7.1.
A start with nothing to do took 0.8 to 0.9 s, where it was 0.3 to 0.4, and five times the server's CPU. One that compares the columns took 4.7 s. Each partition does both for the whole table.

**Rows that cannot be sent.** A tester of the fixes found that `--resend` left an altered row as it was if its key had a dead letter, and that the sink then accepted it. The store no longer has that row's version, and the resend took the sums as it found them.
The progress now keeps the earlier sum of the values, as `sound`, until the load is in. If keys that were not sent have rows, the load ends only if that sum is back, and if those rows' typed columns agree with their values.
Otherwise the sink stops and names such keys. Put their rows back or delete them, and run `--resend` again. A sum cannot say which row differs, so a row that somebody has added is refused in the same way while such keys have rows.

**Limits.** Rows that such a session alters or replaces under a running sink without `TRUNCATE` are noticed at the next connection.
With `--period 0` anybody may prune the table of changes as they like, so that is not checked.

**Test.** `TestTableThatIsSetBackWithItsMarksStopsASinkWithoutHistory`, `TestValueThatATrustedSessionAltersStopsASinkWithoutHistory`, `TestResendMendsAnAlteredRowWhoseKeyHasALetter`, `TestResendVouchesForTheRowsThatItCannotSend` and `TestTallies`.
