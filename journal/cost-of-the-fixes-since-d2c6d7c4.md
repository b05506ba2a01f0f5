# What the fixes since d2c6d7c4 cost

We ran `rangefeed bench`, the reference load, three times on each build in turn, on 32 cores. The later build had the fixes of rollback records, blind parts, level 0 and idle syncs.

| Build | Lag p99 in ms | Seconds that the cores waited for their host | Stores' µs a commit |
|---|---|---|---|
| `d2c6d7c4` | 29.1, 52.3, 10.8 | 215, 336, 67 | 516, 472, 486 |
| `9c53a094` | 29.9, 22.7, 7.6 | 380, 174, 4 | 500, 510, 437 |

The host was busy, and the lag follows its waits. The one quiet run gave 7.6 ms, where `d2c6d7c4` had earlier given 7.3. So we saw no cost, and could have missed a small one.
The runs were too short for much compaction, and had no two-phase conflicts. Closes of billing periods, imports and Go's gate were not timed.

We ran it again, four times on each build in turn, once the writers had their pacing and the followers their limits on room. The host was quieter, with waits of 2 to 30 s.

| Build | Lag p99 of the last window, in ms | CPU seconds of the whole run |
|---|---|---|
| `d2c6d7c4` | 7.6, 8.0, 8.2, 7.8 | 639, 611, 624, 617 |
| `50742f65` | 8.9, 7.0, 6.8, 8.4 | 620, 618, 625, 621 |

Again we saw no cost. This load has no TLS and no stock client, whose cost is [recorded apart](the-owner-of-a-transaction.md#a-client-without-a-secret).

A third set of four runs each followed the fixes of permits, forgotten locks and the gateway. The waits were under 3 s, but for 11 s in the first run.

| Build | Lag p99 of the worst window, in ms | CPU seconds of the whole run |
|---|---|---|
| `d2c6d7c4` | 20.4, 7.4, 7.4, 8.0 | 644, 612, 587, 606 |
| `c523c03e` | 8.3, 7.8, 7.6, 7.6 | 622, 616, 605, 592 |

The medians are both 7.7 ms. Commit p99 was 20.0 to 21.4 ms, against 19.6 to 20.7 in the earlier build's three quiet runs, so commits may cost half a millisecond more.
