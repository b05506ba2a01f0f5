# `ready` vouched for a store whose logs had been deleted

**Found by** a tester of the core. It is open.

**Symptom.** Start three stores, and write a key. Run `find DIR -name '*.log' -delete` on the directory of one that is running, as a clean-up of log files would. The runbook's check still passes.
Stop a second store and empty its directory, as that check allows, and restart the first before the repair has ended. The first then joins under a new id too, so the range has lost two disks, and stays without a leader.

The check also passes after a running store's tables, files of values or manifest have been deleted, and after a control node's `etcd/` has been replaced by a copy of itself.

**Cause.** The store goes on using the files that it has open. [Its look before each roll call](ready-vouched-for-a-deleted-directory.md) is only for its two lock files,
and [a control node's](the-check-vouched-for-an-emptied-control-node.md) is only for whether its paths exist.

**Fix.** None has been made yet. Before it answers a roll call, a store could list its directories, and look for the Raft log's segments and for the files that its engine has in use.
A file that a compaction has just removed must not count as missing. A control node could check that its paths still lead to the files that it has open.

**Tests.** `TestTheRangesAreNotReadyWhileAStoreRunsWithoutItsRaftLog` is marked as expected to fail.
