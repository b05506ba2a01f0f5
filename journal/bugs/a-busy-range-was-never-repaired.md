# A large range under writes was never repaired

**Symptom.** After a disk was replaced, a range of 1.1 GB that took 16 MB/s stayed on two replicas. Its snapshot was sent again and again.

**Cause.** At 192 MiB of entries a store dropped its longest log, even if a snapshot under way was to be followed by it.

**Fix.** The entries that follow snapshots have 128 MiB of their own. Once that is used up, the ranges that take the most of it refuse prewrites with a `retryable` error,
until their followers have caught up. Commits and rollbacks go on, so the checkpoint does. If those alone take as much again, the copy is given up. So is one whose follower
has its snapshot and then takes no entry for 15 s. Keeping the entries on disk would refuse nobody, but would never end on a link that is slower than the writes.

At first, a follower had caught up only when it had the last entry. But each refused prewrite is followed by a rollback, which is an entry. So while clients kept trying, a follower
on a longer link never had the last one, and the range refused writes for good. Now it is enough that it lags by under half a second.

**Cost.** Such a range takes no new writes for the rest of its snapshot, whether that is for a repair, a move or a follower that fell behind. A store may hold 128 MiB more, or under a flood of rollbacks 256.

**Tests.** `TestALearnerCatchesUpThoughTheLogsFillDuringEachSnapshot`, `TestWritersWaitForACopyThatHasUsedUpItsRoom`, `TestTheRollbacksOfRefusedWritersDoNotKeepThemWaiting` and `TestRollbacksDuringACopyTakeBoundedMemory` in `internal/store/replica`.
