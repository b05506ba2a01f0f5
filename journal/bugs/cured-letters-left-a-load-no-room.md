# Letters that had been cured left a load no room

**Found by** a tester of the sinks, in PostgreSQL with `--history`. The code is that of all four.

**Symptom.** Run a sink with `--dead-letter`, and write 1,000 amounts with too many digits after the point. In one edit, widen the column so that they all fit, and add a table of which one row does not fit.
Every start then ends at that row, saying that the sink holds as many dead letters as it may. None of the 1,000 is replayed, so their periods stay open, although the page says that every start replays them.
With a start between the two edits, the letters are replayed and the row becomes the only one.

**Cause.** `copy` replays the letters only once no load is left, and until then those that would fit count against the limit.

**Fix.** Before a connection begins or resumes a first load, it replays the letters of the tables that have no load. Those tables are at the checkpoint, so `Progress.Covers` now judges by the table.

That left the letters of a table that has a load, and all of them during a resend. It mattered where a new column is brought by a load, in Kafka, and for a first snapshot that had stopped at too many letters.
Now a load that has no room for a letter connects again, and replays those first. Only if there is still no room does the sink stop.
`Session.Replays` tells a writer such a letter from a row of the load. Kafka sends it without the columns that a load has yet to bring to its key, so a reader's sum counts each once.

**Cost.** A start that loads an added table offers the letters that still do not fit twice. A load that stops for too many letters connects once more before it does.

**Limits.** A letter whose key a first snapshot has yet to reach keeps its room until that writes it, since a letter leaves in no other way. So add the table for 1,000 keys that fitted none in a start of its own. OpenSearch and Parquet fill in a new column without a load, and [have a fix of their own](cured-letters-left-a-fill-no-room.md).

**Tests.** `TestCuredLettersLeaveRoomForThoseOfALoad`, `TestCuredLettersLeaveRoomForThoseOfANewColumn`, `TestCuredLettersOfASnapshotLeaveRoomForItsRest` and `TestCuredLettersGetANewColumnOnceInKafka`.
