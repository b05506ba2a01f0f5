# A mistyped discard gave up versions that had been billed

**Found by** a tester of the fixes.

**Symptom.** After a restore, a discard was repeated with a timestamp that was a little too high, as one is that a JSON tool has rounded. The sink exited with 0, and an earlier period's bill of 50 had become 0.

**Cause.** Any order that named no change was taken for [one for the row of an added table](a-restore-billed-a-discarded-row-of-an-added-table.md), and so covered all of the key's versions since the backup. Its table was not looked at.

**Fix.** A start with `--discards-repeated` records in the progress which tables the backup lacks, and only their orders are traced. For another table, an order above the checkpoint that names no change is refused before anything is stored.

That left the tables that the backup lacks, where a wrong timestamp still read as a true order for a row. So the order now says which it is, and the sink infers nothing from a timestamp that matches no change.
`--discard KEY@TS` gives up exactly one version in any table, and is refused if there is none. Only `--discard-row KEY@TS` covers earlier versions. One that lies in the future, which was passed over in silence, is refused too. The log's line for each discard says `row=true` or `row=false`.
That also ends the opposite guess, which a tester of the clients and connectors found: the order for a row was taken for a change's if one had the very timestamp of the snapshot, so the key's earlier version counted.
That tester also saw a restored sink take a table on after a discarded change, which then took the key's row out of the snapshot, and so out of states that had its earlier version. Such an order is now refused, with the advice to restore again.

**Cost.** The field `readded` in the progress, and one more flag. A row of an added table's snapshot that is repeated with `--discard` is refused, and the error names the other flag.

**Limits.** `--discard-row` is an order for all of a key's versions up to a time, and like `--discard-until` it is obeyed if that time is wrong. The snapshot's timestamp was lost with the database.

**Tests.** `TestRepeatedDiscardWithAWrongTimestampGivesNothingUp`, the one that ends in `InAnAddedTable`, `TestRepeatedDiscardOfAChangeTakesNoRowOutOfALaterSnapshot` and `TestDiscardOfARowIsRepeatedThoughAChangeHasItsTimestamp`.
