# Letters that had been cured left a load no room

**Found by** a tester of the sinks, in PostgreSQL with `--history`. The code is that of all four.

**Symptom.** Run a sink with `--dead-letter`, and write 1,000 amounts with too many digits after the point. In one edit, widen the column so that they all fit, and add a table of which one row does not fit.
Every start then ends at that row, saying that the sink holds as many dead letters as it may. None of the 1,000 is replayed, so their periods stay open, although the page says that every start replays them.
With a start between the two edits, the letters are replayed and the row becomes the only one.

**Cause.** `copy` replays the letters only once no load is left, and until then those that would fit count against the limit.

**Fix,** not yet made. Before a load that has not begun, replay the letters of the tables that have no load. `Progress.Covers` is false while there is a load, so the writers need another way to tell a replay.
Until then, cure the letters in a start of their own. A sink that is stuck goes on once the row fits, or once it is started with `--drop TABLE`.

**Tests.** `TestCuredLettersLeaveRoomForThoseOfALoad`, marked as expected to fail.
