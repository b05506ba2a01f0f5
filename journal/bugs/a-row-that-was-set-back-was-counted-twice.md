# A row that was set back was counted twice

**Symptom.** A table of rows was restored alone, and an earlier closed period's state was 41.00 for 21.00, with no error. One key had been written again since the backup, with the same value.
And after `--resend` into such a table, without emptying it, a state was 4621.00 for 321.00, and stayed so after the next close.

**Cause.** Both rows had an older timestamp than their key's last change, so the states in between had them from the table and from the history. [The check of a replaced table](a-table-from-another-backup-had-all-its-marks.md) left timestamps out,
as does the first close after a row was put back, and `--resend` kept the timestamp of a row that was there.

**Fix.** Timestamps that do not balance are excused only if no two versions of a key overlap. `--resend` first gives each row that is older than its key's last change that change's timestamp.

**Cost.** `--resend` joins the rows with the history once for each partition. While timestamps do not balance, which takes a row that was put back without its last change, a close or a state of a replaced table sorts the history.

**Test.** In `TestRestoredTables`: `RowThatIsSetBackToTheSameValueGivesNoState` and `ResendGivesRowsThatWereSetBackTheirTimestamps`.
