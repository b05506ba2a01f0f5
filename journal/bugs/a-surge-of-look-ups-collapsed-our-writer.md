# A surge of look-ups collapsed our writer

**Found by** a tester of reads.

**Symptom.** A process opened `client/kv` and began 20,000 transactions at once, each with a deadline of ten seconds. In three runs of five it committed nothing at all, while the cluster was nearly idle.

**Cause.** The stock cache of ranges makes a look-up for each caller that misses it, and `pdconn` sends each late one to all three nodes. Every failed commit leaves a rollback that looks its ranges up too, and timestamps wait on the same connections.

**Fix, not yet made.** Bound the look-ups that are under way, and let a waiting one take an answer whose range holds its key. Give timestamps a connection of their own.

**Tests.** `TestCallersOfOurWriterThatMissTheSameRangeShareALookUp` in `internal/lab/conformance` is expected to fail. It shows the cause, since the collapse takes gigabytes and comes only in some runs.
