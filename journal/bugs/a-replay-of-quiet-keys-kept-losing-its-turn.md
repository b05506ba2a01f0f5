# A replay of quiet keys kept losing its turn

**Found by** a tester of the readers, by reading. We have shown it with the real client of the stores and a scripted store, but not on real processes.

**Symptom.** While a dozen other replays kept a queue at a capture node, a replay of keys that had much data and no changes could make no progress, if one pass over those keys took the stores over five seconds.

**Cause.** A scan that had brought no change for that long was taken to be waiting for a range without a quorum, and gave way. It began again over half the time, which takes the stores nearly as long, and brings even less.

**Fix.** Any answer in which a store has read something counts, as it already did for an audit. A scan of a range that has no quorum still gives way.

**Cost.** Such a scan keeps its turn until it ends, as one that finds a few changes always did.

**Test.** `TestAScanOfQuietKeysKeepsItsTurnOnlyWhileTheStoresWorkOnIt`.

**The same behind audits.** A tester of the core then showed a second way on real processes. With 160 audits at once, a store's queue of scans was so long that none was answered in five seconds.
Sixteen replays each gave way before their answers came, lost their places in that queue, and got nothing. Now a reader's scans bear twice as long a silence after each that has given way, up to 64 times as long, unless a range is known to be without a leader.
So they are slow while the queue is long, but they go on. The cost is that such a reader keeps its turn for longer at a store that has just fallen silent, until its call fails. The test is `TestACrowdOfReplaysGoesOnThoughEachScanWaitsLongInTheStores`.
