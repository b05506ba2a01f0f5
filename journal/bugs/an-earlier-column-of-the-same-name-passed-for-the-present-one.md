# An earlier column of the same name passed for the present one

**Symptom.** All of a PostgreSQL sink's tables were restored from before they had the column `amount`, which was then added from another field. One table was then restored alone, from a backup with the first `amount`. The sink went on, with `--history` or without, and the bill was 21.00 for 180.00.

**Cause.** The backup had every version that the table had, so it had its marks and its tally. [The check of columns](a-backup-from-before-a-column-passed-for-whole.md) looked only for one that is null throughout.
`--drop` cannot lead there, since a dropped name is refused for good. But a restore of the progress forgets the name, and a column may also change its meaning during the first snapshot.

**Fix.** When a table is in another file, the sink works out every typed column from the values, as a migration does, and stops if one differs.

**Cost.** After a restore, a rewrite, or a change to a table's partitions, each partition of the sink reads all rows and changes of that table once, and writes nothing meanwhile. For 50,000 rows and as many changes, a start took 0.73 s in place of 0.16, in one run on two cores.
A trigger of your own that alters a typed column stops the sink then.

**Still open.** Between the restore and the sink's look, a bill can come from the earlier column. So can a state, unless a period has closed since the column was added.

**Failed attempt.** The functions were made to fail for any column that had been filled in, until the sink had passed the new files. That refused the wrong bill. It also refused the answers of a sound restore of all tables,
which may have no sink to run, and failed `TableFromBeforeAColumnGivesNoAnswer`. The functions cannot work out a column themselves. A sum of the typed columns for each closed period, which each migration would renew, has not been tried.

**Test.** `TestTableWithAnEarlierColumnOfTheSameNameStopsTheSink`. `TestRewriteOfSoundColumnsStopsNoSink` looks for false refusals. `TestHistoryWithAnEarlierColumnOfTheSameNameGivesNoBill` shows what is open, and is expected to fail.
