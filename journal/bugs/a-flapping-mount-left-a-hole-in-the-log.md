# A mount that went away twice left a hole in the log

A tester of operations found it. The first loss left a segment on the mount point. After the second, the sink resumed from that one, and wrote the next to the real location.

**Cause.** The sink checked only that a segment with the number before existed.

**Fix.** That segment must end where the next begins. And a sink does not resume from a segment that has nothing else of its log beside it.

**Test.** `TestALogDoesNotGoOnFromAStraySegmentOnItsMountPoint`.
