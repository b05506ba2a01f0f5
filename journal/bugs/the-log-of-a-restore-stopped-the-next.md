# The log of one restore stopped the next

**Found by** a tester of the fixes.

**Symptom.** A row of an added table's snapshot is discarded. A backup from before its key was written is restored, with `--discard-row`. Then a later backup, which still lacks the table, is restored with an order for each line of the log. The sink refuses, and its first advice, to restore again with the newest tables file, leads to the same refusal.

**Cause.** The first restore gives up the row's versions as changes, and logs each with `row=false`. The later backup has passed those without the table, and a plain order for such a change is refused, since the key would lose its version before. Here the row's order has given that up already.

**Fix.** In a table that the backup lacks, an order below a `--discard-row` of the same key is not checked, since that covers it. The refusal of a backup also says that an earlier release's log does not mark its rows.

**Cost.** None.

**Tests.** `TestOrdersFromTheLogOfAnEarlierRestoreAreAccepted`.
