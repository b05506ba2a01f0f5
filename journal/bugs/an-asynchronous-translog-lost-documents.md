# An asynchronous translog lost documents below the checkpoint

**Found by** a tester of the OpenSearch sink.

**Symptom.** After a crash of OpenSearch, an index had 48 of the 100 keys that the checkpoint covered.

**Cause.** The sink took an acknowledged write for durable. With `index.translog.durability: async`, each shard loses its own last seconds.

**Fix.** The sink refuses that setting at each start and before each commit.

**Cost.** Such an index must be set to `request`, which slows its writes.

**Tests.** `TestOpenSearch/AsynchronousTranslogIsRefused`.
