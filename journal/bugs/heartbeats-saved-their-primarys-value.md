# Each heartbeat saved its primary's value again

**Symptom.** A batch of heartbeats, some tens of kilobytes, took a store past 1.5 GiB, and did so again after each restart.

**Cause.** A saved lock was one record, with its value and its time to live. A primary of 4 MiB was over the threshold for saving by
itself, so every heartbeat wrote it again, all into one group of writes. 1,100 made 4.4 GB, and Pebble panics at 4.

**Fix.** A lock is saved once. A longer time to live is a small record of its own, right behind it.

**Tests.** `TestHeartbeatsDoNotEachWriteTheirPrimarysValue`, and on real processes `TestHeartbeatsOfALargePrimaryTakeBoundedMemory`.
