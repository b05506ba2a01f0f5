# A store with an old disk panicked on a commit notice

**Symptom.** `tocommit(9) is out of range [lastIndex(7)]` in a directed test, once notices were sent later than
the next tick. The fault was there before, within a window of 20 ms.

**Cause.** A notice carries a commit index that the follower has acknowledged. A store that came back with an old
disk, and had not yet been told so, passed one to Raft, which rightly found its log too short.

**Fix.** A notice counts only in a frame addressed to this incarnation. Its sender has then checked our count of
synced writes. A leader repeats its notices for a peer that has restarted.

**Test.** `TestAnOldDiskIgnoresANoticeOfEntriesThatItHasLost`.
