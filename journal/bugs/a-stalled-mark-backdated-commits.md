# A stalled mark backdated commits

**Found by** two outside tests: a record of clients under faults, and a test of the horizons.

**Symptom.** While the oracle's disk hung, or its writes to etcd stalled, commits went on and all got the same millisecond. They were dated up to 2.3 s before they were sent, and up to 8.3 s with another control node away. A feed from the true time left them out, and near the full hour they would have been billed in the hour before.

**Cause.** Timestamps stand still just below the durable mark, and the oracle went on counting there until it gave up the write, after 3 s or 12 s. Rounds need no disk, so they were still confirmed. No promise bounded the lag, and the checker looked only at the order of timestamps.

**Fix.** A round answers requests and votes only if the mark then holds timestamps back by at most 900 ms. Each request needs a round that began after it arrived, so that bounds the lag behind the moment of sending, even if the oracle is paused afterwards. The test is against the oracle's physical time, which follows the median clock, so one wrong clock still stops nothing.
Promise 11 now states both bounds, and the checker holds each timestamp to them in every run of `verify` that has skewed no clock. That would also show the lead of 8 s that [one collapse](../collapses.md) had.

**Options that lost.** Refusing timestamps in `Take` would also have silenced the fences, so the stores would have ended their sessions and sealed every open part, which is what [keeping the office](../collapses.md) avoids. A mark further ahead on a slow disk would have let a failover jump further than a second.

**Cost.** Commits wait once a stall is about 1.6 s old, where they went on for 3 to 12 s. If every write of a mark takes over 1.8 s, nothing commits until that ends or the oracle moves.
That comes sooner than we had guessed. An outside test found that one write takes 3 to 4 s when a sync takes 200 to 250 ms, and we do not know why. With all three disks at 200 ms, commits paused nine times in 40 s, for 1.6 to 2.3 s. With one node away and the oracle's disk at 250 ms, they paused for up to 3.7 s, and at 500 ms for up to 15 s. The release before paused for at most 0.7 s, and backdated instead. The mark is chosen before its write, so it lands stale. Making that write cheaper has not been tried.

**Tests.** `TestRequestsAndVotesWaitWhileTheMarkWouldBackdateThem`, and two new cases of the checker's own test.
