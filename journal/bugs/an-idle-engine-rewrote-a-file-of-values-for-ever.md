# An idle engine rewrote a file of values for ever

**Symptom.** The engine's tests took 1,111 s under the race detector. A profile of one of them had four fifths of its time in Pebble's rewrites of files of values.

**Cause.** An ingestion, such as that of a range's snapshot, can cut a table. Pebble then estimates how many of the table's values are live from the size of the part that is left.
If the estimates put all garbage above a fifth, it rewrites the file with the most. That frees nothing if the values are in fact live, and changes no estimate, so Pebble did it again at once.
This took a core and wrote to the disk until a compaction replaced the table. No answer was wrong.

**Fix.** After a rewrite that frees nothing, the engine allows none for a minute. Pebble's own remedy is `RewriteMinimumAge`, but it looks at ages only when the set of files changes. An idle store would then keep real garbage.

| On five shared cores | Before | With `RewriteMinimumAge`, which showed the cause |
|---|---|---|
| `TestAFailureOfAnyWriteIsFatalAndLosesNothingSynced` | 14 to 25 s | 4 s |
| `TestAPowerCutAtAnyCallKeepsAPrefixOfTheGroupsAndOfTheJournal` | 82 s | 34 s |

**What remains.** While such a file seems to have the most garbage, Pebble chooses no other. Real garbage in those waits until the cut table is compacted, as it did before.

**Test.** `TestAnIdleEngineDoesNotRewriteAFileOfValuesForEver`.
