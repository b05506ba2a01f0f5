# A table of the first file could not be dropped

**Found by** a tester of the sinks.

**Symptom.** A table of a sink's first file had a misspelt prefix, and stayed empty. `--drop` was refused, with the advice to give `--drop`.
In OpenSearch, a sink that dropped the table with the lowest prefix took itself for a new one, and was refused its own name.

**Cause.** `Progress.adopt` marks a table as blank only if the partition had others before. And OpenSearch's `readProgress` looks only in the indexes of the present file, though the progress is in that of the first file's lowest prefix.

**Fix.** The progress lists the tables of the first file that have had no record, as it does those that were added, and they can be dropped. The lists are apart because PostgreSQL sets no misfit of a key aside in an added table.
If `--drop` names a table and OpenSearch's progress is in no index of the file, the sink looks in its other indexes. It goes on committing there until the drop is stored, which fences any copy with the old file, and only then stores the progress in an index of the new file.

**Cost.** The progress has a new field. An empty table whose first start was under an earlier build still cannot be dropped, since nothing recorded that it is empty.

**Tests.** `TestEmptyTableOfTheFirstFileCanBeDropped` and `TestOpenSearchSinkDropsTheTableThatHasItsProgress`.
