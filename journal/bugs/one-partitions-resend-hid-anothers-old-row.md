# One partition's resend hid another's old row

**Symptom.** A table of rows was restored alone, and one partition of its PostgreSQL sink was started with `--resend`. The other, which would have refused the table, then went on with 1.00 where the store had 20.00.

**Cause.** `--resend` [gives old rows their timestamps](a-row-that-was-set-back-was-counted-twice.md), and did so for all partitions. It mends the values only of its own. The other's last row then had the timestamp that its mark asks for.

**Fix.** A partition retimes only its own rows.

**Cost.** The keys of the rows that were set back pass through the sink's memory.

**Test.** `TestResendOfOnePartitionHidesNoOldRowFromAnother`. `TestTalliesSurviveKillsLettersEditsAndRewrites` looked for false refusals by the tallies, and found none.
