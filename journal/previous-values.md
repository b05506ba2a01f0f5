# Previous values: read once by the leader, and kept by capture

**The problem.** With `before=true`, which Kafka's Debezium format always uses, three consumers on nine stores had a p99 lag of 2.7 s at 4,400 commits
a second, against 22 ms without. Every seal made a small batch, each batch waited for its own round trip, and each consumer asked again. So a feed fell
behind until it read from the log's files, whose batches are larger. No scenario of `bench` asked for previous values, so nothing showed it.

## Two designs, both built

Both write the values to a second log in capture, which all feeds share. That is the same code as the first, so it has the same checksums, gaps and timelines.
In both a miss is not an error: a feed asks the stores for what that log lacks, in one lookup for all the batches that it has ready.

**Lookups from capture** came first, and are last in `0fee9bd`. Each node followed its log's end and asked the stores for what it had sealed, every 5 ms and with
up to eight lookups under way. Each node paid for its own reads, and each lookup was a call to nearly every store: 80,000 calls a second at 400 stores.

**The leader sends them** since `ff3a7c3`, as in TiKV and CockroachDB. We had argued against that: the loop must not wait for the disk, so the watermark would have to,
and catch-ups would have to carry the values too. Neither is so.

- **The values follow their changes, and hold back no watermark.** A frame says from which timestamp some are still owed, and only the second log waits for that.
- **Any value may be left out,** since feeds can still look it up. So catch-ups, splits and elections did not change, and every limit simply drops values.
- **A value is sent only if the snapshot has the change itself.** That one check covers a replica that was removed between the commit and the read.
- **Reads start at the watermark,** so that some tens of keys share an iterator. Starting at the prewrite would hide the read behind the commit, but would keep a value with every lock.

The store grew by about 150 lines. Capture lost its pipeline of lookups and their interval.

## Measurements

`rangefeed bench --scenario previous`, with three consumers on two capture nodes, all on one machine of 32 cores that ran nothing else. **Each row is one run.** The figures
without previous values are of the 20 s before and after. Every history was clean, and every previous value exact. The leader's rows are of `d2a7862`.

| Stores, commits/s, time | Design | p99 lag without, ms | With | Stores' cores without | With |
|---|---|---|---|---|---|
| 9, 2,000, 20 s | Lookups, an older build | 16.6 and 16.6 | 23.3 | 10.3 and 10.4 | 11.1 (+7%) |
| | The leader | 13.4 and 13.6 | 15.0 | 8.2 and 8.4 | 8.7 (+5%) |
| 9, 2,000, 300 s | The leader | 14.0 and 13.8 | 13.9 | 10.1 and 10.7 | 11.3 (+9%) |
| 9, 20,000, 60 s | Lookups¹ | 78 and 161 | 179 | 14.7 and 16.0 | 18.0 (+17%) |
| | The leader | 75 and 66 | 77 | 14.8 and 15.8 | 16.8 (+10%) |
| 9, 20,000, 300 s | The leader | 62 and 176 | **270** | 13.7 and 17.3 | 17.8 (+15%) |
| | Nobody asks | 74 and 72 | 67 | 13.3 and 16.9 | 14.2 |
| 100, 5,000, 40 s² | Lookups | 414 and 429 | **7,726** | 21.1 and 24.6 | 22.3 |
| | The leader | 246 and 130 | **2,689** | 21.4 and 24.4 | 22.4 |

¹ Another run, while the host took an eighth of the CPU, had a lag of 369. ² With 37,500 ranges. The machine was saturated, and the host took an eighth of the CPU.

**The leader's sending is better or level in every comparison, so we kept it.** In `previous-faults` at 20,000 commits a second the two are alike: p99 lags of 102, 226, 104 and 159 ms
with lookups, and 94, 180, 108 and 173 with the leader, through the storm of splits and merges, the transfers, the killed capture nodes and the killed store. Each checked 13.2 million values.

**Over five minutes at the reference load, both goals are missed.** The windows around the run flatter it, since the stores are compacting by the end whether or not anyone asks.
Against the same five minutes with nobody asking, lag is 4.0 times as high (goal: 1.5) and the stores' CPU is up by 26% (goal: 15%). That is 92 µs for each value, against
37 in the first minute. Commit p99 rose as much as lag did, from 49 to 280 ms, so it is the whole machine that is slower, and not only the values that are late. The worst ten seconds were near the end.
An earlier profile put nine tenths of a read in Pebble's seek through every level, and we let level 0 grow to 24 layers to save compactions. We infer that the seeks get dearer as it
deepens and outgrows the block cache, but took no profile of this run. Filters by key would skip most layers. They need a new format on disk, and would cost something when nobody asks.

**On 100 stores the worst lag is in the first ten seconds after the consumers ask.** A feed looks up what was committed before the stores heard of its wish, for which capture must first connect to each
store and route the keys. The leader's run also had 321 elections in that window. We have not told those causes apart, nor measured the steady state by itself.

**A replay** of what was asked for live runs at 27 times the reference rate, against a goal of five. One of history that nobody asked for runs at 2.6 to 3.0 times: it makes a seek for each change, and
a store gives such reads one core. Sending each store several small calls at once gave 3.8 in one run on less data, and we did not keep it.

**Kafka with `--debezium` keeps up with the reference load, but misses its goal** of 250 ms from commit to topic. The topic's digest and every `before` were exact.

| | p50, ms | p99 |
|---|---|---|
| Lookups, 20 s, an older build | 183 | 321 |
| The leader, 300 s | 239 | **684** |
| The leader, 40 s, with `--interval 25ms` in place of 100 ms³ | 164 | 400 |

³ Other work overlapped its start.

The feed's own p99 over five minutes is already above the goal. The sink adds its interval and a Kafka transaction of three round trips, and the broker, the sink and the reader shared the
cluster's 32 cores, at a load average of 56.

```
go test -tags integration ./integration -run xxx -bench DebeziumLive -benchtime 1x -seconds 300
```

## Not done

- Nothing was measured with data that did not fit in the page cache, or on separate machines.
- Feeds of some prefixes, and those in key order, still look up their own values.
- A node could remember hot keys' latest values from the feed itself. That would not help with evenly spread or new keys, so the stores must carry the full rate anyway.
- A feed's own lookup that is sent to a store just as it falls silent waits 2 s before it is routed again, which is longer than the failover takes.
