# A collection filled the reserve

**Found by** a tester of replication and storage.

**How it showed.** Stores that were full of the history of small values exited within seconds of `gc --force`, and again at each start.

**Cause.** There were three.

- A pass of sweeps wrote a deletion for every version before anything was compacted.
- The log keeps every file since the journal was last emptied, and only entries led to that. Without writers, the log kept all the deletions: 54 MB on a disk of 80 MiB.
- Level 0 was compacted only by its depth, or at 500 tables. Shallow tables overlapped in a chain of over twice the reserve, which could be compacted only as a whole, and so never.

**Fix.** A sweep stops for a compaction once its deletions amount to an eighth of the free space, and lets go of its view meanwhile. The journal is emptied before such a compaction, and whenever it keeps twelve files.
Level 0 is compacted at 48 tables. The pieces of a compaction are measured over all levels.

**Wrong guesses.** We took the first cause for the only one, and the tester's case then passed once. But only 12 MiB had come back, and one store had got nothing. With all three fixed, 65 MiB come back on each.

**Cost.** Level 0 is compacted sooner under writes in key order, on any disk. We have not measured that. A full store whose compaction does not fit collects and measures nothing more until it does.

**Tests.** `TestACollectionTakesLittleRoomBeforeItGivesSomeBack` and `TestAChainOfTablesInLevel0DoesNotOutgrowTheReserve`.
