# A store that missed seconds was sent all of its data

**Found by** an outside test on 96 machines, in which the zones lost power 2.5 s apart.

**Symptom.** Each store of the first zone was sent nearly all of its ranges whole. Eight disks filled, and writers gave up on 500,000 commits. On one machine, 481 MB were sent to a store that had missed 20, and 950 MB to one that had missed 315.

**Cause.** The entries that a follower lacks were kept only in memory. A restart of its leader, or over 192 MiB of them, left no way but a snapshot of the whole range.

**Fix.** Such a snapshot has [only the locks and the newer versions](../catching-up-by-versions.md). The same two cases now send 23 and 326 MB.

**Tests.** `internal/store/replica/delta_test.go`, and `TestWithAbsences` of the simulation.
