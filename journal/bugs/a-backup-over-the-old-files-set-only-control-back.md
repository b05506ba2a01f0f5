# A backup that was unpacked over the old files set only control back

**Found by** a tester of the operator's tools.

**Symptom.** The stores kept their latest data, control went back, and `status` said `ready`. The next split got the id of another range, and confirmed keys could no longer be read.

**Cause.** The stores' later files have new names, and won. But the file `cluster`, which was the only record of what a store had heard from control, was overwritten.

**Fix.** A store writes that memory into its data with any sync for which it has changed, and shows it when it joins. Control then stops, or turns the store away. [The procedure](../../docs/copied-directories.md) empties the directories first.

**Cost.** About 70 bytes in a few syncs a second. Copies of a running cluster whose control is older than its stores are refused more surely.

**Tests.** `TestABackupThatIsUnpackedOverTheOldFilesIsRefused` and `TestABackupThatIsTakenAsThePageSaysCanBeRestoredAndTheRestoreUndone`.
