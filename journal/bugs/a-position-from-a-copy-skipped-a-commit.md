# The original accepted a position from a restored copy, and its consumer missed a commit

**Found by** a tester of backups and restores.

**Symptom.** A consumer read from a copy up to a moment just after that was taken, and then resumed on the latest disks. It never got a commit that the copy lacked.

**Cause.** The position named the timeline that both share. The original had settled that stretch, and so did not look at the position's evidence.

**Fix.** A position says that its timeline had ended without settling it, by a mark of 0. A cluster in which that timeline went on checks the evidence. We first had such a position name the next timeline. But a backup would then refuse a consumer that had merely replayed its last seconds, which `TestPositionsOutliveRestartsButNotARestoreFromAColdCopy` forbids.

**Cost.** None. The format of a history is unchanged.

**Tests.** `TestTheOriginalChecksAPositionFromTheEndOfACopy`.
