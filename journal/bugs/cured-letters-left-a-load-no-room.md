# Letters that had been cured left a load no room

**Found by** a tester of the sinks, in PostgreSQL with `--history`. The code is that of all four.

**Symptom.** Run a sink with `--dead-letter`, and write 1,000 amounts with too many digits after the point. In one edit, widen the column so that they all fit, and add a table of which one row does not fit.
Every start then ends at that row, saying that the sink holds as many dead letters as it may. None of the 1,000 is replayed, so their periods stay open, although the page says that every start replays them.
With a start between the two edits, the letters are replayed and the row becomes the only one.

**Cause.** `copy` replays the letters only once no load is left, and until then those that would fit count against the limit.

**Fix.** Before a connection begins or resumes a first load, it replays the letters of the tables that have no load. Those tables are at the checkpoint, so `Progress.Covers` now judges by the table.

The letters of a table that has a load still wait for it, and all wait while a table is being sent again. With `--history` a resend makes no letters, so this matters where a new column is brought by a load, in Kafka and OpenSearch.
A replay before that load would give the row its new column, and the load would then give it again, so a reader's sum would count it twice. That is still open.
Cure the letters in a start of their own. A sink that is stuck goes on once the row fits, or its key has been corrected.

**Cost.** A start that loads an added table offers the letters that still do not fit twice.

**Tests.** `TestCuredLettersLeaveRoomForThoseOfALoad`, and `TestCuredLettersLeaveRoomForThoseOfANewColumn`, which is marked as expected to fail.
