# A client that outlived a restore kept the ranges that it had lost

**Found by** a tester of the clients.

**Symptom.** A range was split after the backup. After the restore, a program that had kept its client open could no longer read. The tester also suspected that a scan could skip keys if the range was split again elsewhere, which we could not show.

**Cause.** TiKV's clients ignore a range whose version is lower than one that they know, and take an equal one for the same bounds. Only the other half of a range's epoch rose with the timeline.

**Fix.** The version that clients see rises with the timeline too, and a store refuses one from another timeline.

**Cost.** None.

**Tests.** `TestAClientThatOutlivesARestoreScansEveryKey`.
