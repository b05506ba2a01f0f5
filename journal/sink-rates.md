# How fast the sinks are

The targets, for one sink process: 300,000 changes a second into Kafka, 500,000 into Parquet and 50,000 into
PostgreSQL, in bounded memory.

**Every figure here is one run on a shared 32-core machine that other work had overloaded**, which also held the
cluster and the destination. Load averages are given where we have them. Take the figures as rough, and compare
them only within a table.

```
integration/fetch.sh
go test -tags integration ./integration -run xxx -bench Backlog -benchtime 1x -timeout 1h
```

## Now

A real cluster holds a backlog of 2,000,000 changes: 250-byte JSON values, 100 to a transaction, over a million
keys, one in twenty a delete. The time is the sink process's, from its start to its exit. Afterwards the
destination is read back, every row is compared with a scan of the store, and where the destination keeps every
change its count and digest are compared with the stores' audit.

| Destination | Changes/s | Sink's CPU, µs a change | Peak MiB | Load |
|---|---|---|---|---|
| Parquet, directory | 689,000 | 3.4 | 358 | 151 |
| Parquet, gofakes3 | 422,000 | 3.6 | 361 | 140 |
| Kafka, one cold broker, four partitions | 305,000 | 3.2 | 123 | 131 |
| PostgreSQL 15, fsync on | 106,000 | 2.8 | 133 | 116 |
| PostgreSQL with `--history` | 67,000 | 3.8 | 190 | 102 |

An earlier run, at a load of 130 to 180, gave 384,000, 322,000, 237,000, 91,000 and 63,000. Only the Parquet
sink changed in between, so Kafka's two runs lie on either side of its target, and Parquet to S3 is below
Parquet's in both.

With a backlog of 400,000:

| Destination | Changes/s | Load |
|---|---|---|
| OpenSearch, the sink, on a cold node | 10,600 | 130 |
| OpenSearch, a plain bulk loader: bodies prepared beforehand, no versions, real deletes | 14,500 | 135 |
| OpenSearch, the sink again | 8,000 | 174 |
| Kafka with `--debezium` | 24,800 | 123 |

Both OpenSearch loaders wait for the node: the sink used under a tenth of a core.

**Debezium's envelope is far below the target.** It needs each previous value, which a store looks up at random,
one batch at a time, under a budget that rests as long as it works. Fed from memory the same sink did 195,000 a
second. One Pebble iterator for each call, rather than for each key, gave 33,800 against 28,400, which is within
the noise here, so we dropped it. It came back with [shared lookups](previous-values.md).

## With tables and schemas

The Parquet and Kafka sinks of 01b9cb4 and of today, in turn on one backlog and one cluster, three times. The machine was shared, and the runs had the lowest
share of it (`nice`). *Typed* has three columns, one of which repeats most of the value. These runs read nothing back.

```
go test -tags integration ./integration -run xxx -bench LogsAgainstABaseline -benchtime 1x -baseline-binary OLD
```

| Thousands of changes a second | Before | Now | Now, typed | CPU, µs a change | Peak MiB | Load |
|---|---|---|---|---|---|---|
| Parquet, directory | 926, 1,078, 1,217 | 1,186, 1,302, 1,195 | 641, 1,055, 554 | 3.0, 4.0, 5.8 | 381, 498, 580 | 73 to 80 |
| Kafka | 437, 623, 742 | 529, 702, 639 | 287, 284, 283 | 2.8, 2.8, 5.7 | 139, 130, 109 | 58 to 82 |
| Kafka with `--debezium`, 400,000 changes | 84, 84, 86 | 78, 88, 88 | 79, 87, 76 | 6.5, 13.0, 18.5 | 92, 127, 126 | 34 to 53 |

Without a tables file the rates are as they were, within the noise, though Parquet uses a third more CPU and memory, and Debezium twice the CPU. Two earlier sets of
three, at loads of 70 to 160, had the new build's median at 74% and 103% of the old for Parquet, and 99% and 89% for Kafka.
**Typed records into Kafka are just under the target.** [Parsing them on several goroutines](debezium-readers.md#parsing-on-several-goroutines-did-not-pay) did not help.

## PostgreSQL and OpenSearch with tables

The sinks of 01b9cb4 and of today, in turn on one backlog of a million changes (200,000 for OpenSearch), three times, under `nice` on the shared machine.
*Before* and *now* store values as text in PostgreSQL. *Typed* stores them as `jsonb`, with two typed columns. These runs read nothing back.

```
go test -tags integration ./integration -run xxx -bench MirrorsAgainstABaseline -benchtime 1x -changes 1000000 -baseline-binary OLD
```

| Thousands of changes a second | Before | Now | Now, typed | CPU, µs a change | Peak MiB | Load |
|---|---|---|---|---|---|---|
| PostgreSQL | 96, 106, 104 | 99, 103, 104 | 75, 90, 87 | 2.8, 3.7, 5.5 | 128, 145, 155 | 41 to 116 |
| PostgreSQL with `--history` | 70, 70, 78 | 58, 65, 61 | 50, 51, 48 | 4.2, 3.8, 5.8 | 179, 150, 152 | 26 to 96 |
| OpenSearch | 47, 27, 40 | 45, 41, 39 | 42, 36, 46 | 6.4, 6.8, 7.7 | 147, 143, 141 | 30 to 64 |

CPU and memory are the medians of the three builds' runs, in the same order. **The history is 13% slower than it was, and with typed columns only just at the target.** It now
looks up and stores each change's previous value: [billing.md](billing.md#where-previous-values-come-from) has what we won back. The other two are as they were.
`BenchmarkBacklog`, which checks every row, gave 109,000 and 60,000 for PostgreSQL at a load of 28. One transaction of 480 MB now peaks at 156 MiB, or 161 with the history.

## Debezium's JSON

The target is 80,000 changes for each second of the sink's CPU, or 12.5 µs a change. A record has about 2 kB of schema, and all of it was cleared, filled and collected as garbage.
The sink now uses a block of records again once the broker has acknowledged them, and their receipts have been made.

These runs drained one backlog of 500,000 changes of `BenchmarkBacklog`'s kind, with the first and third rows in turn. The sink shared three cores with the cluster and the broker, at loads of 200 to 400. They read nothing back.

| | CPU, µs a change | Peak MiB |
|---|---|---|
| Before | 13.3, 13.7, 13.9 | 146 to 152 |
| Before, with `GOGC=400` | 12.7 | 294 |
| **Blocks are used again** | 12.3, 12.0, 12.7 | 147 to 159 |
| Likewise, with `--compression snappy` | 8.7 | 152 |
| Before, with `--compression zstd` | 22.2 | 162 |

So the target is only just met. LZ4 now takes 40% of the CPU, and copying 18%. Snappy is cheaper, but LZ4 stays the default, since some readers install each codec separately, and an upgrade would stop those.

### A cheaper LZ4

A later profile of the whole process had 48% in LZ4. The Kafka client lets a program bring its own compressor, so we tried the same library's other settings.
Each build drained the same backlog of 500,000 changes, in turn, three times, at loads of about 400. The times are the process's user and system time, from its start to its exit.

| | CPU, µs a change | The topic, MiB |
|---|---|---|
| Before | 8.8, 8.6, 10.2 | 190 |
| The reference algorithm, `CCompatFast` | 7.6, 7.7, 8.8 | 193 |
| **Likewise, without the frame's checksum** | 6.8, 8.1, 7.8 | 193 |
| Likewise, with a frame of our own, which saves a copy | 7.8, 7.6, 8.4 | 193 |
| Likewise, with an acceleration of 4 | 7.9, 7.4, 7.1 | 196 |

The first row is already well below the 12.3 above. We did not find out how much of that is other changes, and how much the machine, so compare only within a table.
We left the last two rows out. Acceleration mostly skips this benchmark's random text: on records of the USGS's earthquakes it saved little time, and made batches 6 to 11% larger.
On those records the reference algorithm itself gave 5 to 10% more bytes than before, and no clear gain in time.

**Typed rows in small transactions still miss the target.** We drained 600,000 updates of the rows of `BenchmarkEnvelopes` in the same way. They have five columns and uneven keys, with four to a transaction.

| | CPU, µs a change |
|---|---|
| JSON, before | 17.1, 17.8, 18.2 |
| JSON, now | 15.6, 14.1, 17.5 |
| Avro | 9.8, 9.5, 9.7 |

With JSON, reading the columns of both values takes 30%, LZ4 15%, copying 11% and escaping 8%. The next step would be to check a value's JSON and find its fields in one pass, which might save a tenth, but needs a parser of our own.
kcat read the same headers, keys and values from both builds, for 200,000 changes and their boundaries, apart from the sink's name and the time of sending.

On the same day, two runs of `BenchmarkChanges` in `integration/iceberg` gave 78,900 and 75,300 changes for each second of CPU.

## Memory

One transaction of 480 MB (`-bench OneTransaction -changes 30000 -value-bytes 16000`) peaked at 131 MiB into
PostgreSQL, 179 into OpenSearch, 231 into Kafka and 305 into Parquet. Parquet's first peak was 611, with row groups
of 16 MiB. That was more than the transaction, so we fed the writer 1.5 GB without a commit: its memory was flat
after the first 150 MB. Halving the groups halved it.

## What it took

These runs fed each writer from memory, with three changes to a transaction, at a load of 18 to 35.

| | First version | After | What the profile showed |
|---|---|---|---|
| Parquet | 197,000 | 631,000 | 2.9 of 5.0 µs was the library's Snappy, on one goroutine. Four row groups are now compressed at once, with zstd's fastest level, which cost no more |
| PostgreSQL with history | 33,000 | 52,000 | The sink and the server took turns, and pgx spent 3.5 µs a row on regrowing array buffers. The next chunk is now encoded, by hand, while the server applies the last. Commit b255db4 has both changes |
| Kafka | 207,000 | 464,000 | See below |

We guessed that Kafka's cost would be our JSON. That was 0.6 µs. The limit was compression, which the client runs on
the one goroutine that writes to a broker. Three runs each, the first on a cold broker:

| Codec | Changes/s | CPU, µs |
|---|---|---|
| Snappy | 267,000, 345,000, 342,000 | 3.9 |
| LZ4 | 242,000, 333,000, 327,000 | 5.0 |
| None | 464,000, 620,000, 605,000 | 2.1 |

So the default is none, as it is for Kafka's own producer, and `--compression` trades rate for the broker's disk.

## Beside the first release

We drained one backlog of 600,000 typed updates with previous values, with each build in turn, four times. The figures are the whole process's µs a change, on a busy machine.
Each run took 21 to 34 s, so the sinks often waited, which probably costs more CPU for each change.

| `ee6a5eae`, JSON | JSON now | Avro |
|---|---|---|
| 31.9, 27.6, 29.9, 33.7 | 19.8, 17.7, 19.0, 20.8 | 11.7, 11.0, 11.4, 12.5 |

So JSON is 1.6 times as fast as it was. Two more runs of Iceberg's `BenchmarkChanges` gave 69,700 and 68,200. On a quiet machine with 32 cores it gave 87,600, 78,900 and 80,500.
There `ee6a5eae` took 28 to 29 µs a change, and 61 to 88 s for the backlog. Our limit of time was too short for the present Kafka sink's two runs after Iceberg's, so it has no quiet figure.

## From a commit until it is visible, and against plain loaders

These are from `integration/speed_bench_test.go`, on a quiet machine of 32 virtual cores. Each latency is one run of four seconds, at 1,000 transactions of two keys a second.

| `--interval` | PostgreSQL, p50 and p99 in ms | With `--history` | Kafka, with a broker that syncs each batch |
|---|---|---|---|
| 100 ms | 105 and 275, on an earlier and crowded machine | 106 and 266, likewise | 124 and 214 |
| 10 ms | 19 and 29 | 19 and 29 | 77 and 120 |
| 2 ms | 15 and 22 | 14 and 20 | Not run |

PostgreSQL's default is now 10 ms, which meets the target of 25. **Kafka misses it, and kept its 100 ms at first.** Its commit is a chain of about eight requests, each of which waits for the last, and most for a disk.
One of them is a durable write in control, so a short interval would also load control for every partition of every sink. Reaching 25 ms needs a commit with fewer steps, which we have not tried.

A plain table used to look each row up three times, twice for its tally. It now does so once, and the write returns the new row's share.
A million changes then went in at 62,000 a second in both of two runs, against 87,000 and 89,000 for a bare upsert: 0.7, where the target is 0.9. The sink's time includes its start and its exit.
That was before small chunks were sent to an idle server, and we did not measure it again. The statement takes 13 µs a change against the loader's 10, and the difference is the tally's two hashes of each value.

We changed nothing in the Kafka sink's rate. On crowded cores it took 136,000 and 187,000 changes a second, start included, against 270,000 and 727,000 for the client alone. Its profile was flat: 9% in copying and 8% in escaping.

### Where Kafka's time goes

A later run on the same quiet machine timed each step of a commit, at `--interval 10ms`. The broker was cold, and each figure is the median of one run of four seconds.

| Broker | Visible, p50 and p99 in ms | Records acknowledged | Offsets | Progress | Control | End | Markers |
|---|---|---|---|---|---|---|---|
| Syncs each batch | 62 and 93 | 15.1 | 0.9 | 4.5 | 2.1 | 2.0 | 18.4 |
| Syncs nothing | 66 and 99 | 16.9 | 1.2 | 4.4 | 2.5 | 1.3 | 18.6 |
| Syncs, and the sink looks at the markers from 0.4 ms on | 61 and 94 | 14.5 | 0.8 | 4.5 | 2.3 | 2.1 | 11.3 |
| Syncs nothing, likewise | 60 and 90 | 15.9 | 0.9 | 3.8 | 2.4 | 1.1 | 11.1 |

We concluded that neither the disk nor control is the cost, [which was half wrong](#a-shorter-interval-for-kafka). A transaction's first records and its markers take 26 of its 35 ms, inside the broker. A change waits for half of one transaction and for most of the next, so 25 ms needs a transaction of about 13.
Looking at the markers sooner gave too little to keep. The default stayed at 100 ms then, since every commit also puts a checkpoint and a marker into each partition of each topic, for good.

The rate was measured with 1.5 million changes, four times for each codec, against the client alone with the same codec:

| | The client alone, thousands a second | The sink, from start to exit | Once connected |
|---|---|---|---|
| No compression | 551 (cold), 1,121, 1,055, 1,122 | 322, 421, 362, 379 | 393, 510, 420, 446 |
| LZ4 | 1,247, 1,374, 1,440, 1,381 | 422, 454, 447, 463 | 496, 535, 533, 546 |
| PostgreSQL's plain table, once, with a million | 90 | 62 | 63 |

So Kafka is at 0.33 to 0.38 of the loader, and PostgreSQL still at 0.69. The second and fourth runs of each row let the producer buffer 128,000 records in place of 32,000, which gained 2 to 20% for 30 MB, and was not kept.
The sink spends 3 µs of CPU on a change, and about half of that on the one goroutine that encodes and produces, which so tops out near 700,000 a second. The loader neither reads a feed nor writes JSON. Reaching 0.8 needs several goroutines there.

One process with `--partitions 4` has such goroutines. In two runs with LZ4 it took 542,000 and 595,000 a second from start to exit, or 740,000 and 803,000 once connected, against 1,023,000 and 1,175,000 for the client: 0.52 in all, and 0.7 without the start. With no codec and a warm broker, that was 0.62 and 0.8, in one run on a noisier host.

### A shorter interval for Kafka

**The broker that "syncs nothing" above did sync.** The sink creates its topics with `flush.messages=1` whatever the broker's default is, and one broker syncs its partitions one after another, for the records and again for the markers. So the disk is most of the cost, and grows with the partitions.

The default is now 2 ms for each partition of the sink's topics, up to the old 100 ms. That bounds what short intervals cost: at most 500 checkpoints a second for a whole sink, and as many writes in control. Avro keeps 100 ms, for the registry's quota.
A short interval alone would have a busy sink spend most of its time in commits, and fall three seconds behind. So no sink now commits while more of the feed is already waiting, for up to 100 ms. We did not measure that rule by itself. PostgreSQL's row shows what it costs at a low rate.

These are three runs of `BenchmarkVisible` with each build in turn, on a quiet machine of 32 virtual cores, in ms at the median:

| | Before | After |
|---|---|---|
| PostgreSQL | 19.0, 19.4, 19.9 | 19.0, 20.3, 21.3 |
| Kafka, four synced partitions, a cold broker | 108.5, 107.7, 104.9 | 74.5, 66.4, 70.6 |
| Kafka, one synced partition | Not run | 40.2, 41.8, 40.9 |
| Kafka, four partitions that are not synced, a cold broker | Not run | 32.0, 33.0, 29.5 |
| Likewise, seven seconds later | Not run | 28.4, 28.7, 27.5 |

**Kafka still misses 25 ms.** Syncing is what keeps a confirmed record through a power cut, so it stays. What is left to try is to read the feed while the last commit's markers are written, and to add the topic of progress to the transaction together with the others.

### Producing on a second goroutine did not pay

The build of the column "After" also had [a queue](kafka-queue.patch), through which another goroutine gave the records to Kafka's client. A profile then showed that this is only 15% of the first goroutine's work, where we had guessed half. Encoding is 45%.
That build also asks only once whether a change is a dead letter, which had been 9%. We kept only that, and did not time the landed build again. The queue moves one call between goroutines, so it should not alter the delays above.

| 1.5 million changes with LZ4, thousands a second, two rounds in each of three runs | Before | With both |
|---|---|---|
| The sink, once connected | 317, 357, 438, 452, 440, 421 | 477, 536, 459, 472, 475, 374 |
| The sink, from start to exit | 263, 313, 352, 388, 349, 358 | 378, 444, 358, 406, 366, 327 |
| The client alone, in the second rounds | 859, 1,143, 1,255 | 1,317, 1,135, 1,263 |

The medians differ by a tenth or less, and the ranges overlap. So one partition is still at about a third of the loader, and the way to more is `--partitions`.

### Where a ledger's time goes

`pg_stat_statements`, for a backlog of a million changes on four crowded cores, gave 47% to the statement that writes a row and its history, 26% to reading the history back, 9% to moving the seals and about 9% to making them.
No plan was bad, and no function had more than 6% of PostgreSQL's samples. We found nothing that would give the 40% which 200,000 changes a second need, and changed nothing.

### A ledger's start

`BenchmarkStart/ledger` took 0.56 s with a million rows and 1.7 s with eight million, in one run each with eight workers on the quiet machine. A run with 24 million rows was stopped after 70 s, and does not say whether it was still filling its table. **A hundred million are not measured.**
We think that the larger table's start waited for the disk, which had just taken all those rows. On four other cores, starts with 400,000 and 4 million rows took 1.08 and 1.18 s. Their largest statement, which writes the new changes, touched 132,000 and 154,000 pages, and no other had over 5,000. So no statement of a start grows with the table.
