# Previous values: looked up once for each capture node, and kept

**The problem.** With `before=true`, which Kafka's Debezium format always uses, three consumers on nine stores had a p99 lag of 2.7 s at 4,400 commits
a second, against 22 ms without. Every seal made a small batch, each batch waited for its own round trip, and each consumer asked again. So a feed fell
behind until it read from the log's files, whose batches are larger. No scenario of `bench` asked for previous values, so nothing showed it.

## What we built

- **One lookup serves all feeds.** `capture/previous` follows the log's end while some feed wants it to, and writes the values to a second log.
  That is the same code as the first, so it has the same checksums, gaps and timelines. Values in the changes' own frames would have made
  the seal wait for the stores, and every other reader strip them out.
- **Lookups overlap, and are spaced.** One starts every 5 ms and eight may be under way. Each takes all that was sealed since the last.
- **A miss is not an error.** A feed asks the stores for what that log lacks, in one lookup for all the batches that it has ready. This is what a
  replay of history that nobody asked for does, and a feed of some prefixes or in key order.
- **A store answers recent lookups in slots of their own,** through one iterator for each call. They used to share the scans' budget, where one stalled
  consumer's catch-up could make them wait for a rest of 200 ms.

## Against having the leader send the value

TiKV and CockroachDB read the old value in the store, and send it with the change while a subscriber wants it. We did not build that, so its column is reasoning and not measurement.

| | Lookups from capture | The leader sends it |
|---|---|---|
| Lag | A round trip to the slowest store, after the checkpoint, and up to 5 ms | The read comes before the watermark, and overlaps the commit if it starts at the prewrite |
| Reads for each change | One for each capture node of its shard that has such a feed | One |
| Calls | Up to 200 a second from each such node to each store. At 400 stores, a node makes 80,000 a second | None |
| Data that is not in memory | Four lookups at a time wait for the disk, beside the loop. Only feeds with `before` wait for them | The loop must not wait for the disk, so the watermark has to, and with it every consumer. A prewrite's check for conflicts does not warm the cache, since it skips old blocks and reads no value |
| Splits, merges, new leaders | Nothing new: a lookup is routed again | Catch-up scans and the recent changes must carry the value too, and the stream must say from when it is wanted |
| History that nobody asked for | Lookups | Lookups, so both paths would exist |

The leader's sending is cheaper, above all in calls, and has less lag. Its price is a second mode in the store's loop, stream and catch-up. If the calls prove too many
at 400 stores, a longer interval trades them for lag, and the next step is to have the leader send the value into this same log. Feeds would not change.

## Measurements

`rangefeed bench --scenario previous`, on nine stores and two capture nodes that both have such feeds. **The machine's 32 cores were shared with other clusters,**
at the load averages shown, which changed within a run. So the ratios are rough, and no run lasted the scenario's five minutes. Every history was clean, and every previous value exact.

| Commits/s | Build | p99 lag without | With | Stores' cores without | With | Replay, times the live rate: from the stores | From the log | Load |
|---|---|---|---|---|---|---|---|---|
| 4,000 | 850e65b | | 2,765 ms | 8.3 | 9.4 | 12 | | 330 to 190 |
| 4,000 | This, at the same time | 44 ms | 51 ms | 8.0 | 8.7 | 16 | 92 | 330 to 200 |
| 2,000 | This | 92 and 165 ms | 169 ms | 3.8 | 3.8 | 12 | 84 | 110 to 370 |
| 10,000 | This | 102 and 94 ms | 218 ms | 9.5 and 11.4 | 11.3 | 6 | 35 | 55 to 70 |
| 20,000 | This, twice | 235, 276 ms | 527, 620 ms | 14.7, 10.5 | 16.1, 11.7 | 4, 3 | 29, 32 | 50 to 260 |

The first three rows have 300 ranges, and the rest 3,000. The first two give only the later window without, since the load fell sharply. On a saturated machine the cores show what the stores got, and not what they wanted.

**The lag of seconds is gone, and a replay from the log is far above its goal of five times the live rate. The other goals are not shown.**

- *Lag within 1.5 times.* It was 1.2 to 2.2 times, up to half the reference load. A lookup waits for the slowest store's loop, which is slow on such a machine.
- *The reference load.* In both runs the cluster was already struggling, with a commit p99 of about 200 ms. Once lookups began it refused writes, fell behind the offered rate, and did
  not recover in the 20 s after they ended. We have not seen whether a quiet machine has the room.
- *Stores' CPU up by at most 15%.* In a profile at the reference load, lookups were 18% of a store's CPU, which is 22% on top, or 11% for each capture node that asks. Nine tenths of that is
  Pebble's seek through every level, which the leader would also pay, but once. Reading all feeds with `before` from one node halves it. With no such feed there are no calls.
- *Kafka with `--debezium`, 250 ms from commit to topic.* p99 was 326 ms at 4,000 commits a second and a load of 285, and 371 ms at 10,000 and a load of 85, with the sink's
  usual commit every 100 ms. The reference load was not tried. The topic's digest and every `before` were exact.

  ```
  go test -tags integration ./integration -run xxx -bench DebeziumLive -benchtime 1x
  ```

`previous-faults` at 4,000 commits a second checked 1,359,436 values, through splits, merges, moves, leader transfers, both capture nodes killed in turn, and a killed store. All were exact.

The interval is reasoned rather than tuned. With two lookups at a time and no interval, the stores' CPU rose by a third at 2,000 commits a second, in the quietest run that we had. Intervals of
0, 5 and 10 ms, run side by side on the busy machine, did not differ by more than the noise.

## Not done

- Nothing was measured beyond nine stores, or with data that did not fit in the page cache.
- Values are looked up after the seal. Asking as each store's changes arrive would hide the round trip behind the wait for the checkpoint.
- A node could remember hot keys' latest values from the feed itself. That would not help with evenly spread or new keys, so the stores must carry the full rate anyway.
- A lookup that is sent to a store just as it falls silent waits 2 s before it is routed again, which is longer than the failover takes.
