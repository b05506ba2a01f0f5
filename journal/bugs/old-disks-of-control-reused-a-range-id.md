# Old disks of control could give a range the id of another

**Found by** a fuzz test, as [a case that a store cannot tell](bad-step-broke-a-range-for-good.md).

**Symptom.** With simulated stores, control asked for a split into an id that was in use. A real leader refuses that only if it has a replica of that range itself, and otherwise keys are left with no leader.
It takes disks of control that were set back past a reservation of ids, [and that no store notices](old-control-disks-outgrew-the-stores-memory.md). On real processes the stores noticed in each of our six tries, although they were stopped within half a second of the copy.

**Cause.** Control trusted its record of reserved ids alone.

**Fix.** Before each split, and once a second, the oracle compares the highest id that it has heard of with that record. If the id is beyond it, the record moves past that id and a whole reservation more.

**A second fix.** A split could still come before any range of the lost reservation had been reported. To make splits wait until every key has a leader would let one dead range stop them everywhere.
Instead, from the second timeline on, each reservation begins above 64 times the cluster's age in milliseconds. No cluster makes ranges that fast, and [timestamps do not repeat](old-disks-of-control-repeated-timestamps.md), so that is above every lost id.
A random skip would need no clock, but could land below lost ids and later grow into them.

**Cost.** After a restart of the cluster, new ranges have long ids: ten digits after a day, and thirteen after a year.

**Tests.** `TestOldDisksOfControlGiveNoRangeTheIDOfAnother` and `TestOldDisksOfControlGiveNoRangeTheIDOfOneThatIsAway`.
