# Shards by hash, not by span

**Problem.** One capture node cannot take the largest clusters. Shards by key hash should be even, but each follows
every range, so a new leader catches up once for each shard. Shards by span scan once, but a hot spot lands on one.

**Both were built.** Sharding by span and the comparison are in c74aa56 and 0bfdd4f, and were then removed. It went as
far as intake and cursors: requests were not routed or merged over spans. The spans had equal numbers of ranges.

**Measured** on real processes: 8 stores in 4 racks, 600 ranges, freight traffic at 2,000 commits/s with its moving hot
spot for 25 s, then a rack frozen for 8 s. The machine had 32 cores and a load average of 125 to 215, so where it could
be done both kinds ran side by side on one cluster.

| | Hash | Span |
|---|---|---|
| Busiest of 4 shards, over the mean | 1.04 | 1.01 |
| Busiest of 8, over the 25 s | 1.04 | 1.07 |
| Busiest of 8, over the 8 s | 1.04 | 1.35 (the idlest: 0.65) |
| CPU seconds of each of 8 shards, in 25 s | 3.4 | 3.3 to 3.4 |
| Lost rack: oldest checkpoint, 4 shards | 708 ms | 723 ms |
| Lost rack: oldest checkpoint, 8 shards | 582 ms | 586 ms |
| Lost rack: subscriptions by all 8 shards | 1,472 | 184 |
| Lost rack: scans by the stores for 4 shards (separate runs) | 55 | 12 |

**Two surprises.** With four shards the spans were the more even: this traffic spreads its tables almost exactly as it
spreads its ranges, and the hot spot moves within one quarter. The imbalance showed only with eight shards and over the
shorter window. And hash's repeated scans, which are real, did not show in the lag or in the stores' CPU. A catch-up
costs what was missed, which was under a second of writes. CPU could not tell the two apart, since at this rate it goes
on watermarks.

**Decision: hash.** Span's gain bought nothing that a consumer could see. Its loss depends on the traffic: it was a third
here, with spans that happened to fit, and an append-only table would put everything on one shard. Spans would also need
someone to choose and move their bounds, where `I/N` needs no coordination and is what `partition=I/N` already means.
With many more shards and much longer gaps the repeated scans could matter; that was not measured.

**Changing N** needs nothing more. A log names its shard, another shard's log is discarded, and what a new shard lacks is a
gap. `TestChangingTheNumberOfShardsLosesNothing` does it on a running cluster.
