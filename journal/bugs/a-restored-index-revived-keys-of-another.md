# The restore of one index revived deleted keys in another

**Found by** a tester of the sinks.

**Symptom.** Old tombstones were removed from one OpenSearch index. Later the index with the progress was restored from an earlier snapshot. Searches of the first index found all 100 of its deleted keys, until the sink had reached their deletes again.

**Cause.** The sink goes on from the restored progress for all of its indexes, and only tombstones turn old puts away.

**Fix.** Each index that lacks the progress has a hidden document with the highest checkpoint that each partition has stored. If that lies above the progress, the sink first reads the feed up to there and writes only its deletes, which brings the tombstones back. Then it goes on as before.
To write nothing at or below that checkpoint would not do. The restored progress has lost the dead letters of that time, and only the same writes make them again.

**Cost.** With several tables, one more request for each commit. After such a restore that part of the feed is read twice, and again by each connection until the sink has caught up.

**Tests.** `TestRestoreOfOneIndexRevivesNoKeyOfAnother`.
