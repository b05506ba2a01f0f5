# One Avro sink used up a hosted registry's quota

**Found by** a tester, behind a proxy that had Confluent Cloud's limit of 75 reads a second.

**Symptom.** With 32 busy tables, the sink connected again 17 times in 30 s, and the registry's other clients were refused too.

**Cause.** Each commit read the schema of every table in it, ten times a second. A 429 ended the connection, and the next one read every schema again.

**Fix.** A schema is always read before the commit of its first records. The others are read in turn, about ten a second for all partitions together, and a single sink reads at least one at each commit. A request that gets 429 is repeated after a second, inside the transaction.

**Cost.** If the registry loses one table's schema alone, the sink may commit more records with it before its turn comes: 3 s with 32 busy tables. The topic already has records with that id, and the remedy is the same.

**Tests.** `TestAWholeSinkReadsFewSchemasAndEachInItsTurn` and `TestARequestOverTheRegistrysQuotaIsRepeated`.
