# Capture filled its disk, and could not start

**Found by** an outside test of capture's limits.

**Symptom.** Two capture nodes had less room than the default `--disk`. Both ended in the same moment, and no restart helped, even with a lower `--disk`.

**Cause.** The budget was never compared with the disk. A start writes a small file of its own before the log's first flush could apply a lower budget.

**Fix.** Each flush lowers the budget to what the cache has and the disk has left, less a quarter of the disk or 3 GiB. That leaves a store on the same disk ample room. The cache still gets half of its room if others have taken nearly all.
A start on a disk with under 4 MiB free first deletes the cache's oldest files. A log that was set aside is never touched.

**Left.** If others take all of the rest between two flushes, the node still ends, and makes room at its next start.

**Test.** `TestTheCacheKeepsToADiskThatIsSmallerThanItsBudgetAndMakesRoomForAStart`.
