# A surge of look-ups collapsed our writer

**Found by** a tester of reads.

**Symptom.** A process opened `client/kv` and began 20,000 transactions at once, each with a deadline of ten seconds. In three runs of five it committed nothing at all, while the cluster was nearly idle.

**Cause.** The stock cache of ranges makes a look-up for each caller that misses it, and `pdconn` sends each late one to all three nodes. Every failed commit leaves a rollback that looks its ranges up too, and timestamps wait on the same connections.

**Fix.** Look-ups take turns, 32 at a time. A caller whose turn has come takes any answer that came while it waited, if that range holds its key.
A turn ends after 125 ms even without an answer, since control holds a look-up of keys that no store has reported.

**Cost.** While control is slow, a client makes at most 256 look-ups a second. Those of an unreported range [have turns of their own](a-dead-range-starved-our-writers-look-ups.md).

**Tests.** `TestCallersThatMissTheSameRangeShareALookUp` in `client/kv`. It shows the cause, since the collapse takes gigabytes and comes only in some runs.
