# A start trusted a frame whose sync had failed

**Symptom.** Found by reading. A sync of the Raft log fails, and the store ends. It is started again, and acknowledges what follows. After a power cut the log has a gap, and the replica is lost.

**Cause.** Linux keeps the frame in its cache and marks it clean, so the next start reads it, and syncs without effect.

**Fix.** A start writes the last frame of each file again, and syncs it, before it uses any record. No earlier frame can be in that state, since nothing is written after a failure.

**Siblings.** A table, a staged snapshot or a small file of state is named only after its sync has succeeded, and Pebble writes a new manifest as it opens.
A flipped bit in the log's very last frame cannot be told from a tear, so the disk then looks older than it is. [The wait for witnesses](an-old-disk-voted.md) covers that as it does any old disk.
`TestDamageIsReportedUnlessItIsInTheLastFrame` tests what the log does, and `TestAFlippedBitInTheLogsLastFrameLosesNoCommitThoughItsWitnessIsDown` follows that case through a cluster.

**Cost.** A start checks each frame's checksum twice, and writes a frame for each file.

**Test.** `TestAFrameWhoseSyncFailedIsDurableOnceAStartHasReadIt` in `internal/store/raftlog`.
