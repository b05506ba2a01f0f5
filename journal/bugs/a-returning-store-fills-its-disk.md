# A nearly full store that returns fills its disk

**Found by** a tester of full disks. It is still open.

**Symptom.** Three disks of 100 MiB were full, and one store was down during the deletes. On its return it ran out of room and exited in all of five runs, and stayed stopped in four, though its peers were mostly empty by then. Larger disks were not tried.

**Likely cause.** It has not been traced. Only snapshots claim room, and [a full follower still takes every entry](a-full-follower-fills-up.md). Nearly all failed writes were to the Raft log. No fix has been tried.

**Test.** It has none.
