# A running OpenSearch sink wrote over a shard that had been set back

**Found by** a tester of the fixes.

**Symptom.** Run a sink with `--interval 10m`. While nothing is written, restart OpenSearch with a copy of a shard's files that lacks 20 documents. Write 80 more.
The sink goes on, a later one exits with 0 at `--until`, and the index has 80 of the 100. If a commit falls within the outage, the sink connects again, and stops as it should.

**Cause.** Old files keep the shard's history, so [the only sign](opensearch-kept-a-shard-that-was-set-back.md) was a highest sequence number below the stored one. The sink looked at that as it connected and as it committed.
If no request had failed, it wrote first, and its own writes took the lost numbers. By the code, the same goes for a sink that is paused, and for a bulk that waits for the shard inside a cluster of several nodes. A forced allocation changes the history, and is always found.

**Fix.** The evidence must outlast later writes. The answers to a bulk have sequence numbers, but they come once the sign is gone, and a look before each bulk misses the one that is already waiting.
So each partition keeps a witness in every shard: a document that only a commit writes, after its changes and before its progress, and only in place of the revision that was there. The progress stores the revisions.

- A shard from before the last commit has an earlier witness. A running sink's next write of it fails, and every later start finds it too early, and treats the index as one that was restored.
- A shard from after the last commit has the witness, and may lack open changes. Files can be put back only while the primary is down, so the witness is then written under another term. The sink connects again, and sends those changes once more.
- A connection's first commit stores its progress twice, and the witnesses only in between, so a copy that has lost the destination writes none.

The sink finds an id for each shard by asking `_search_shards`, and keeps those in the progress. They begin with `~reached:`, which earlier builds and users' pipelines already pass over. The check of sequence numbers stays, for progress that has no witnesses yet.

**Cost.** One more request at each commit, with one small write for every shard, in idle indexes too. The first start asks about 12 times for an index of five shards, and about 500 times for one of 100.
A sound failover makes the sink send its open changes again. A shard that is set back stops the sink even if it has lost only witnesses, and so does deleting one.

**Tests.** `TestARunningOpenSearchSinkDoesNotWriteOverAShardThatWasSetBack`. `TestOpenSearchCommitsNothingOverAShardThatWasSetBack` has indexes of three shards, which lose committed changes, open ones, and nothing.
