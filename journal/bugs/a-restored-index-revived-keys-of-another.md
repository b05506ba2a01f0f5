# The restore of one index revived deleted keys in another

**Found by** a tester of the sinks.

**Symptom.** Old tombstones were removed from one OpenSearch index. Later the index with the progress was restored from an earlier snapshot. Searches of the first index found all 100 of its deleted keys, until the sink had reached their deletes again.

**Cause.** The sink goes on from the restored progress for all of its indexes, and only tombstones turn old puts away.

**Fix,** not yet made. Keep a checkpoint in each index, and write nothing at or below it there.

**Tests.** `TestRestoreOfOneIndexRevivesNoKeyOfAnother`, marked as expected to fail.
