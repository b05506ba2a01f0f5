# A replay of quiet keys kept losing its turn

**Found by** a tester of the readers, by reading. We have shown it with the real client of the stores and a scripted store, but not on real processes.

**Symptom.** While a dozen other replays kept a queue at a capture node, a replay of keys that had much data and no changes could make no progress, if one pass over those keys took the stores over five seconds.

**Cause.** A scan that had brought no change for that long was taken to be waiting for a range without a quorum, and gave way. It began again over half the time, which takes the stores nearly as long, and brings even less.

**Fix.** Any answer in which a store has read something counts, as it already did for an audit. A scan of a range that has no quorum still gives way.

**Cost.** Such a scan keeps its turn until it ends, as one that finds a few changes always did.

**Test.** `TestAScanOfQuietKeysKeepsItsTurnOnlyWhileTheStoresWorkOnIt`.

**A long queue in a store.** A tester of the core suspected a second way. If a store answers no scan within five seconds, each of a crowd of replays gives way before its answer comes, and loses its place in that store's queue.
With scripted stores, none of 24 readers ever got anything. Now a reader's scans bear twice as long a silence after each that has given way, up to 64 times as long, unless they are known to wait for a range.
The cost is that such a reader keeps its turn for longer at a store that has just fallen silent, until its call fails. The test is `TestACrowdOfReplaysGoesOnThoughEachScanWaitsLongInTheStores`.

That made no difference in the tester's own case. Beside 160 audits of 100 MB, on a very crowded machine, sixteen replays got nothing until the first audits had ended after 86 s, and then went on, with this change and without it.
So that wait has another cause, which is probably the audits' share of the stores' budget for scans.
