# DuckDB's changes had half a transaction

**Found by** a tester of the Parquet sink.

**Symptom.** After a table was added to two partitions, `changes` had 7 of a transaction's 20 writes for good.

**Cause.** Each partition begins a table at its own checkpoint. The macros cut the changes off at the slowest partition's end, but not at the last one's beginning.

**Fix.** If the partitions began apart, `changes` begins at the last of those times, with the state as of then for its snapshot. The guide's rule for a complete hour has the same bound.

**Cost.** The single versions between those times are only in the files.

**Tests.** `TestWrongSumsInParquet/ChangesHasNoHalfOfATransaction`.
