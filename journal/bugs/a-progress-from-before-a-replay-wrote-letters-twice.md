# A progress from before a replay wrote its letters twice

**Found by** a tester of the fixes.

**Symptom.** The progress was restored without the history, from a backup that was taken before a replay at the same checkpoint. The sink wrote the letters again, and exited with 0. The closed periods' answers became errors, or if the sums of the states had been restored too, a closed bill had a change twice.

**Cause.** The sink noticed an old progress only by changes and periods above its checkpoint, and a replay does not move that.

**Fix.** The sink also stops if the history has a version that is still a letter, or if a period has closed over a letter.

**Cost.** Two queries on each connection that has letters.

**Tests.** `TestClosedAnswersStay/ProgressFromBeforeAReplayStopsTheSink`.
