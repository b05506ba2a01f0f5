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

`rangefeed bench --scenario previous --duration 20s`, on nine stores and two capture nodes that both have such feeds, all on one machine of 32 cores. Each row is one run,
and none lasted the scenario's five minutes. The figures without previous values are of the windows before and after. Every history was clean, and every previous value exact.

With no other cluster on the machine:

| Commits/s | p99 lag without | With | Stores' cores without | With | Replay, times the live rate: from the log | From the stores |
|---|---|---|---|---|---|---|
| 2,000 | 16.6 and 16.6 ms | 23.3 ms (1.4 times) | 10.3 and 10.4 | 11.1 (+7%) | 143 | 33 |
| 20,000 | 39 and 80 ms | 125 ms (2.1 times) | 15.2 and 15.5 | 18.4 (+20%) | 24 | 3 |

**At a tenth of the reference rate the goals are met: lag within 1.5 times, and the stores' CPU up by at most 15%. At the whole rate both are missed,** and commit p99 rose from
29 and 43 ms to 72. In a profile, nine tenths of a lookup is Pebble's seek through every level. The leader would pay that too, but once, where two capture nodes pay it twice.
A replay of what was asked for live is far above its goal of five times the live rate. One of history that nobody asked for is below it.

**Kafka with `--debezium` keeps up with the reference load, but misses its goal** of 250 ms from commit to topic. p50 was 183 ms and p99 321 ms, with the broker on the same machine
and the sink's usual commit every 100 ms. The topic's digest and every `before` were exact.

```
go test -tags integration ./integration -run xxx -bench DebeziumLive -benchtime 1x -seconds 20
```

With other clusters on the machine, at load averages of 50 to 330:

- The build of 850e65b and this one, side by side at 4,000 commits a second on 300 ranges, had p99 lags of 2,765 and 51 ms.
- At 10,000, p99 lag was 218 ms, against 102 and 94 without.
- At 20,000 the cluster was already struggling, with a commit p99 of about 200 ms. In both runs the lookups tipped it into refusing writes, and it did not recover
  in the 20 s after they ended. So stores need a fifth to spare before such feeds are opened on two nodes.

`previous-faults` at 4,000 commits a second checked 1,359,436 values, through splits, merges, moves, leader transfers, both capture nodes killed in turn, and a killed store. All were exact.

The interval is reasoned rather than tuned. With two lookups at a time and no interval, the stores' CPU rose by a third at 2,000 commits a second, on a busy machine. Intervals of
0, 5 and 10 ms, run side by side on the busy machine, did not differ by more than the noise.

## Not done

- Nothing was measured beyond nine stores, or with data that did not fit in the page cache.
- Values are looked up after the seal. Asking as each store's changes arrive would hide the round trip behind the wait for the checkpoint.
- A node could remember hot keys' latest values from the feed itself. That would not help with evenly spread or new keys, so the stores must carry the full rate anyway.
- A lookup that is sent to a store just as it falls silent waits 2 s before it is routed again, which is longer than the failover takes.
