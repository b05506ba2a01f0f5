# The ballast and a compaction filled a disk together

**Found by** an outside tester, whose `make test` panicked once in `internal/store/engine`.

**How it showed.** The log said "cannot set room aside for the next start", and a compaction then failed with "no space left on device". A store would have exited.

**Cause.** When a disk became short of room, the ballast measured the free space and then grew. A compaction that ran meanwhile measured the same space, and took it too.

**Fix.** A compaction does not look at the disk while the ballast grows.

**Cost.** Compactions wait once for the writing of the ballast, which has at most 256 MiB.

**Test.** `TestTheBallastAndACompactionDoNotCountOnTheSameRoom`.
