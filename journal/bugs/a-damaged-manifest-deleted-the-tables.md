# One flipped bit in its manifest made a store delete its tables

**Found by** a tester of replication.

**Symptom.** The store said that it had set its data aside, but 196 of 400 committed values were nowhere on its disk any more.

**Cause.** Pebble takes a bad record for its manifest's end, and deletes the files that later records name when it is opened for writing. The store compared the Raft log with the tables only after that.

**Fix.** The store makes that comparison while Pebble is open only for reading, also in a directory that is marked as damaged. And no table, file of values or manifest is deleted until the engine has opened, or ever in a marked directory.

**Cost.** A start reads the Raft log twice, and frees the room of obsolete files only after its replay.

**Tests.** `TestADamagedManifestCostsNoFileHoweverOftenItIsOpened`.
