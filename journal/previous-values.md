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

## Not done

- Nothing was measured beyond nine stores, or with data that did not fit in the page cache.
- Values are looked up after the seal. Asking as each store's changes arrive would hide the round trip behind the wait for the checkpoint.
- A node could remember hot keys' latest values from the feed itself. That would not help with evenly spread or new keys, so the stores must carry the full rate anyway.
- A lookup that is sent to a store just as it falls silent waits 2 s before it is routed again, which is longer than the failover takes.
