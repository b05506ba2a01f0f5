# The index of a dropped table set the OpenSearch sink's progress back

**Found by** a tester of the fixes.

**Symptom.** Drop the table whose index has the progress, add another table, and then give the dropped one's index to a table under a new name, with the lowest prefix. The sink went back to its progress as of the drop.
It refused the right file, with the advice to delete a sound index. It took a file that lacked the table that had been added, and left that stale.

**Cause.** [A drop](a-table-of-the-first-file-could-not-be-dropped.md) leaves a last record in the old index, to fence copies with the old file. `readProgress` took the first record that it found in the file's indexes.

**Fix.** A record none of whose tables has the index that it lies in counts only if there is no other.

**Cost.** None.

**Tests.** `TestOpenSearchSinkDropsTheTableThatHasItsProgress` goes on to use the index again.
