# A key was left to a load that never brought it

**Found by** a tester of the sinks.

**Symptom.** After `--drop TABLE`, keys that fitted no table were in no table and no letter, and the sink exited with 0. In Kafka, cured letters missed a new column, and a dropped table took letters along. Parquet's `--resend` left out its misfits.

**Cause.** A load passed over the keys of other tables, a resend left a letter's row to the replay, and the replay left a letter to a snapshot. None knew whether the other had acted.

**Fix.** Whatever is handed to the writer takes its key's letter along, and a refusal puts it back. A row is left to the replay only where a replay writes. A drop queues a load of each table to which its keys may fall back, by a prefix that the progress records.
Every connection offers every letter, which also mends a replay that a failover has lost.

**Cost.** Up to 1,000 lookups at each connection, and a resend after a drop of a table that shares a prefix.

**Tests.** `TestVerdicts/KeysOfADroppedTableAreOfferedAgain`, `TestRowIsLeftToTheReplayOnlyWhereThatWrites` and `TestLetterThatComesBackIsReplayedOnTheNextConnection`.
