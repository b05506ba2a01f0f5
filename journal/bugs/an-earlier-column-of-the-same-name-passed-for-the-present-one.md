# An earlier column of the same name passed for the present one

**Symptom.** All of a PostgreSQL sink's tables were restored from before they had the column `amount`, which was then added from another field. One table was then restored alone, from a backup with the first `amount`. The sink went on, with `--history` or without, and the bill was 21.00 for 180.00.

**Cause.** The backup had every version that the table had, so it had its marks and its tally. [The check of columns](a-backup-from-before-a-column-passed-for-whole.md) looked only for one that is null throughout.
`--drop` cannot lead there, since a dropped name is refused for good. But a restore of the progress forgets the name, and a column may also change its meaning during the first snapshot.

**Fix.** When a table is in another file, the sink works out every typed column from the values, as a migration does, and stops if one differs.

**Cost.** After a restore, a rewrite, or a change to a table's partitions, each partition of the sink reads all rows and changes of that table once, and writes nothing meanwhile. For 50,000 rows and as many changes, a start took 0.73 s in place of 0.16, in one run on two cores.
A trigger of your own that alters a typed column stops the sink then.

**Second fix.** Between the restore and the sink's look, a bill could still come from the earlier column, and so could a state. The functions cannot work out a column themselves.
So each closed period now has a sum of its bill and one of its state, under a fingerprint of the columns' definitions. A close takes them, and so does a migration, for all periods in one pass. Either first checks the columns, unless the sink has passed the table's files.
In files that the sink has not passed, an answer is given only if it has its sum.

**Its cost.** The sums take a row for each period, table and edit. Until the sink has looked, an answer reads its rows once more. Each edit of the columns reads the table and its history, and so does the first start of this release.
With 200,000 rows and as many changes, in two runs on three cores, a start that widens a column took 0.7 to 0.8 s in place of 0.2. After a rewrite, a bill of about 70,000 changes and a state each took up to a quarter longer.
The first start of this release also checks the columns, so a trigger of your own that has altered one stops the sink then.
A sound backup gives no answer until the sink has run if it is from an earlier release, and no earlier state if the file was last edited while the rows were empty.

**Failed attempt.** The functions were made to fail for any column that had been filled in, until the sink had passed the new files. That refused the wrong bill. It also refused the answers of a sound restore of all tables,
which may have no sink to run, and failed `TableFromBeforeAColumnGivesNoAnswer`.

**Test.** `TestTableWithAnEarlierColumnOfTheSameNameStopsTheSink`, `TestHistoryWithAnEarlierColumnOfTheSameNameGivesNoBill` and `TestSumsOfAnswers`.
`SoundRestoreAnswersForEveryPeriodWithoutASink` in the last, and `TestRewriteOfSoundColumnsStopsNoSink`, look for false refusals.
