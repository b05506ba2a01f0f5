# A collection left 190 MiB of spent logs

**Symptom.** After 160 MiB of history had been collected down to 4 MiB of live data, a store's directory stayed at
194 MiB.

**Cause.** Pebble keeps five write-ahead logs for reuse beside the live one, each as large as a memtable. In a large store
that is nothing, but someone who tries `rangefeed gc --force` on a small one sees little come of it.

**Fix.** After the compaction that follows a collection, the store flushes and empties the spent logs. The same
directory now goes from 435 MiB to 4 MiB in five seconds.

Pebble now has no log, and the store gives back [the Raft log's](../log-files.md) spare files in the same way.

**Test.** `TestCollectedGarbageLeavesTheDisk`.
