# One Avro sink used up a hosted registry's quota

**Found by** a tester, behind a proxy that had Confluent Cloud's limit of 75 reads a second.

**Symptom.** With 32 busy tables, the sink connected again 17 times in 30 s, and the registry's other clients were refused too.

**Cause.** Each commit read the schema of every table in it, ten times a second. A 429 ended the connection, and the next one read every schema again.

**Fix.** A schema is always read before the commit of its first records. The others are read in turn, at most ten a second for all partitions together. A request that gets 429 is repeated after a second, inside the transaction.

**That alone weakened a promise.** A sink with several partitions made most commits with no read, and a single sink might read a schema that a restored registry still had. So either could commit records under an id that had been given to another schema.
Now each commit with records also reads the schema with the highest id. Ids only grow, so a registry that has lost any by being replaced or set back has lost that one. After a schema has been registered, all are read once, since its id may be the new registry's.

| Option | Why not |
|---|---|
| Read every schema of each commit, and space the commits | At 20 reads a second, 32 busy tables would commit every 1.6 s, and with 8 partitions every 13 s, even beside a registry that has no quota |
| Read them all until the registry answers 429 | Its other clients are refused too |

**Cost.** Partitions commit at most every N × 25 ms, which slows only a sink with more than four. If one schema alone is deleted, the sink may commit more records with it before its turn comes: 6 s with 32 busy tables, and more with over two partitions.
Readers fail at those as at the topic's earlier records, since the id is not given out again. Another registry that has the very same schema under the highest id, and others under the rest, is also noticed only in turn.

**Tests.** `TestAWholeSinkReadsFewSchemasAndEachInItsTurn`, `TestNoRecordIsCommittedAfterTheRegistryHasGivenItsIDAway` and `TestARequestOverTheRegistrysQuotaIsRepeated`.
