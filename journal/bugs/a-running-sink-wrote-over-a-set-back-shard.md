# A running OpenSearch sink wrote over a shard that had been set back

**Found by** a tester of the fixes. It is open.

**Symptom.** Run a sink with `--interval 10m`. While nothing is written, restart OpenSearch with a copy of a shard's files that lacks 20 documents. Write 80 more.
The sink goes on, a later one exits with 0 at `--until`, and the index has 80 of the 100. If a commit falls within the outage, the sink connects again, and stops as it should.

**Cause.** Old files keep the shard's history, so [the only sign](opensearch-kept-a-shard-that-was-set-back.md) is a highest sequence number below the stored one. The sink looks at that as it connects and as it commits.
If no request has failed, it writes first, and its own writes take the lost numbers. By the code, the same goes for a sink that is paused, and for a bulk that waits for the shard inside a cluster of several nodes. A forced allocation changes the history, and is always found.

**Fix.** None yet. The answers to a bulk have sequence numbers, but they come once the sign is gone, so a sink that stopped at them would go on at its next start. A look before each bulk misses the one that is already waiting.
The evidence must outlast later writes: a document in every shard that only a commit writes, whose version the progress stores, and whose primary term makes a running sink send its open changes again. That changes what each index holds, and has not been built.
Until then, stop the sink before you put back a disk.

**Cost.** None.

**Tests.** `TestARunningOpenSearchSinkDoesNotWriteOverAShardThatWasSetBack` is marked as expected to fail.
