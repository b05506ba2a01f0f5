# One partition's edit locked the others out

Outside tests of the destinations, the ledger and the horizons each reached a sink that no tables file would start.

**Cause.** An edit binds all partitions, since the old file is refused once any has the new one. But each partition judged it only by its own progress. PostgreSQL also stored a new table before it had checked it.

**Fix.** The first partition judges for all, before its first edit, and the others follow.

| Edit | What the first partition does | Test |
|---|---|---|
| New rules | It looks at every partition's letters, loads and reloads. A later one takes the rules in spite of its own letters and loads. OpenSearch has no such obstacle, so there an order replaces one whose mask the index refuses | `TestTheFirstPartitionToTakeNewRulesJudgesForAll` |
| A new table | It checks that the table has history at every partition's checkpoint, and gives its keys to every partition's hold. It does the latter even if it refuses, or a sink that runs less often than `--gc-ttl` could never take the table. A table that waited behind a long load used to lose its history | `TestANewTableIsHeldForEveryPartitionBeforeItIsStored` |
