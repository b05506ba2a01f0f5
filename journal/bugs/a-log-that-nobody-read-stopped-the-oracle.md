# A log that nobody read stopped the oracle

**Found by** a tester of the core.

**Symptom.** The collector of one control node's stderr stopped reading. Once that node led etcd, nothing committed, although all three ran and the runbook's check had passed.

**Cause.** A write to a full pipe waits. The oracle's loop logs each change of its place, and so stood still. The node went on answering its peers, and only etcd's leader claims an epoch.

**Fix.** In a control, store or capture node, a line waits a second at most. From then until the log has caught up, lines are kept in memory and nobody waits.

**Cost.** Beyond 1 MiB lines are dropped, and a later one says how many. Those that are still kept when the node ends are lost. A sink waits as before, since its log may be the record of a discard.

**Tests.** `TestALogThatNobodyReadsHoldsNothingUpAndKeepsItsFirstLines` and `TestALineIsInTheLogOnceItsWriteHasReturned`.
