# Letters that had been cured left Parquet's fill no room

**Found by** a tester of the fixes.

**Symptom.** A Parquet sink has 1,000 dead letters for amounts with too many digits. In one edit, widen that column, and add another that one row does not fit. Every start then ends at that row, saying that the sink holds as many dead letters as it may. Nothing is lost, and no answer is wrong.

**Cause.** [A load that has no room](cured-letters-left-a-load-no-room.md) replays the letters first. But Parquet brings a new column by writing its files anew, which is no load. A letter may leave only once its file has been written anew too, and nothing records which file has it.

**Fix.** None yet. Take the new column out again, start the sink once, and put the column back.

**Cost.** None.

**Tests.** `TestCuredLettersLeaveRoomForThoseOfAFillInParquet` is marked as expected to fail.
