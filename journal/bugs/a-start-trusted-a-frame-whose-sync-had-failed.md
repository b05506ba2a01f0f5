# A start trusted a frame whose sync had failed

**Symptom.** Found by reading. A sync of the Raft log fails, and the store ends. Linux keeps the frame in its cache and marks it clean, so the next start reads it, syncs
without effect, and acknowledges what follows. After a power cut the log has a gap, and the replica is lost.

**Fix.** A start writes the last frame of each file again, and syncs it, before it uses any record. No earlier frame can be in that state, since nothing is written after a failure.

**Siblings.** A table, a staged snapshot or a small file of state is named only after its sync has succeeded, and Pebble writes a new manifest as it opens.

**Cost.** A start checks each frame's checksum twice, and writes a frame for each file.

**Test.** `TestAFrameWhoseSyncFailedIsDurableOnceAStartHasReadIt` in `internal/store/raftlog`.
