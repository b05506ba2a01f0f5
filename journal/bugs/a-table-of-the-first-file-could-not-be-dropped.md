# A table of the first file could not be dropped

**Found by** a tester of the sinks.

**Symptom.** A table of a sink's first file had a misspelt prefix, and stayed empty. `--drop` was refused, with the advice to give `--drop`.
In OpenSearch, a sink that dropped the table with the lowest prefix took itself for a new one, and was refused its own name.

**Cause.** `Progress.adopt` marks a table as blank only if the partition had others before. And OpenSearch's `readProgress` looks only in the indexes of the present file, though the progress is in that of the first file's lowest prefix.

**Fix,** not yet made. Mark every table that has a first snapshot. Look in the indexes of dropped tables too, and move the progress.

**Tests.** `TestEmptyTableOfTheFirstFileCanBeDropped` and `TestOpenSearchSinkDropsTheTableThatHasItsProgress`, marked as expected to fail.
