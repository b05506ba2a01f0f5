# Letters that had been cured left a fill no room

**Found by** a tester of the fixes.

**Symptom.** A sink for OpenSearch or Parquet has 1,000 dead letters for amounts with too many digits. In one edit, widen that column, and add another that one row does not fit. Every start then ends at that row, saying that the sink holds as many dead letters as it may. Nothing is lost, and no answer is wrong.

**Cause.** [A load that has no room](cured-letters-left-a-load-no-room.md) replays the letters first. But these two fill in a new column from the values that they hold, which is no load, and comes before the new file is stored. A replay under a file that may yet be taken back could leave a key with neither a row that fits nor a letter.

**Fix.** A fill that has no room counts the letters that fit the new columns, and may go beyond the limit by that much. They stay until the replay that follows it.

**Cost.** Meanwhile the progress can have twice as many letters. If OpenSearch refuses the cured ones for another reason, the sink stops in that replay, with the new file stored.

**Tests.** `TestCuredLettersLeaveRoomForThoseOfAFillInParquet` and `TestOpenSearch/CuredLettersLeaveRoomForThoseOfAFill`.
