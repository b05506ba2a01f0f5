# A replay of quiet keys kept losing its turn

**Found by** a tester of the readers, by reading. We have shown it with the real client of the stores and a scripted store, but not on real processes.

**Symptom.** While a dozen other replays kept a queue at a capture node, a replay of keys that had much data and no changes could make no progress, if one pass over those keys took the stores over five seconds.

**Cause.** A scan that had brought no change for that long was taken to be waiting for a range without a quorum, and gave way. It began again over half the time, which takes the stores nearly as long, and brings even less.

**Fix.** Any answer in which a store has read something counts, as it already did for an audit. A scan of a range that has no quorum still gives way.

**Cost.** Such a scan keeps its turn until it ends, as one that finds a few changes always did.

**Test.** `TestAScanOfQuietKeysKeepsItsTurnOnlyWhileTheStoresWorkOnIt`.
