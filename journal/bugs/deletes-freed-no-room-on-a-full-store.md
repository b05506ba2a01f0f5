# Deletes freed no room on a full store

**Found by** a tester of replication and storage.

**How it showed.** 54 MB of values of 4 KB were deleted and collected on disks of 400 MiB, and 8 MiB came back.

**Cause.** A fifth of the files of values could be garbage, however full the disk was.

**Fix.** That share is 3% once room is short, and 0.1% on a full disk. Pebble looks at it only after a flush or a compaction, so the engine flushes when it falls.

**Cost.** A store that is short of room rewrites more for each byte that it frees.

**Tests.** `TestAFullDiskGetsBackTheRoomOfAFewDeletedValues`.
