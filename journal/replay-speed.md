# Replay: speed, and the memory of stalled readers

The goals: 3,000,000 changes a second to one Go reader, 1,000,000 over HTTP, and 1,000 stalled readers in
512 MiB. All figures are from a shared 32-core machine with other work on it, so compare only within a line.
Values are 250 bytes.

## To Go

With the log in memory (`BenchmarkReplayToGo`), the first version did 1.9 million a second. The profile was all
copying: `memmove` 18%, clearing fresh buffers 13%, system calls 20%. The digest, which we had expected to
matter, was 4%.

| Change | Millions a second |
|---|---|
| Pooled buffers to send; one copy to receive, into memory that is not cleared first | 1.9 → 2.2 |
| Receiving and checking on separate goroutines | no gain that the noise let us see |
| Messages and gRPC's write buffer, three alternating runs: both 32 KiB | 1.45–1.53 |
| … whole batches, 32 KiB buffer | 1.29–1.82 |
| … 32 KiB messages, 128 KiB buffer | 1.36–1.82 |
| … whole batches, 128 KiB buffer (kept) | 1.90–2.46 |

From a real capture node, the reader's own garbage showed: 1.5–1.7 million with Go's default collector and
1.9–2.3 with `GOGC=3000`, at 1.6 times the CPU. Batches that are valid only until the next call would avoid
that, but are easy to misuse. So they are the caller's to keep, and `Batch.Release` is optional.

With all of that, the benchmark in memory did 2.8–2.9 million at a load average near 200. From a real node
(`BenchmarkReaders` in `internal/lab/conformance`) it was 0.9–1.5 million at that load. The last section has a quiet machine's figures.
The busiest goroutine in the last profile was gRPC's one writer for a connection, at about 300 ns a change; beyond
that, read shards in parallel.

## Over HTTP

The encoder is written by hand, and tests eight bytes at a time for anything to escape. Values that are JSON
themselves, with three quotes in every ten bytes, ran at 0.56 million a second, because each quote ended a run and
cost a copy. Always writing a backslash and keeping it only if needed gave 1.36 million. Plain text is 3.6 million
and base64 1.6 (`BenchmarkWrite`). From a real node, plain text was 1.2–1.5 million.

## Previous values and snapshots

From a single range, on a busy machine: 34,000 changes a second with `before`, and 206,000 rows a second. Both
wait for the store's budget for such reads, a batch at a time. A feed with `before` therefore has little room above
the reference load's 40,000 unless its keys are spread over stores; [previous-values](previous-values.md) has what was done about that.

## Stalled readers

Large messages replay faster, but gRPC keeps up to two for a stalled reader beyond its 64 KiB, and its own pool
rounds anything over 32 KiB up to a megabyte. So batches have a pool in steps of 8 KiB, and messages are cut to
16 KiB once a node has over 64 feeds. A snapshot reads ahead on 16 ranges, so it gives that up, with its slot, after
waiting a second for its reader, and later starts again from its last row.

Peak resident memory of a real node with `--memory 512MiB`, ten seconds after the last of 1,000 readers had
connected and read nothing (`BenchmarkReaders/stalled`, one run):

| HTTP | gRPC | With `before` | Snapshot |
|---|---|---|---|
| 255 MiB | 288 MiB | 401 MiB | 317 MiB |

A stalled reader holds at least the change that it stopped at, so 1,000 of them stopped at 4 MiB values would
exceed the budget.

## Reaching the goals

A profile of a real node replaying the reference traffic showed two things that the benchmarks had hidden.

- The busiest goroutine was the feed's own, not gRPC's writer. Two thirds of it was reading the log: an open, a read and
  a close for each 64 KiB. That size is set by the 1,000 stalled readers, so it stays, but eight cursors at a time may
  borrow a buffer three times as large while they are behind.
- Over HTTP, 40% was the escaping loop. The traffic's values are JSON whose quotes all come early, and after the first
  quote the encoder went byte by byte. It now returns to eight at a time.

Then the client's stages, which had one batch between each pair, got four. Millions of changes a second from
`rangefeed bench --scenario replay --ranges 300`, on a 32-core machine that ran nothing else; the median and range of
three runs, alternating within each pair of rows:

| | `--duration` | To Go | Over HTTP |
|---|---|---|---|
| Before (`3502ee7`) | 14s | 2.52 (2.46–2.75) | 0.99 (0.91–1.14) |
| Wider reads, faster escaping (`acfba81`) | 14s | 2.94 (2.79–3.34) | 1.27 (1.12–1.41) |
| The same (`3e7fc01`) | 25s | 3.27 (2.95–3.34) | 1.36 (1.24–1.36) |
| Four batches ahead (`bc67487`) | 25s | **3.49** (3.39–3.53) | **1.40** (1.31–1.64) |

Both goals are met, with the log in the page cache and without TLS. A replay here lasts a third of a second, connecting
included, which may be why the longer one is faster. The last step's gain is small: HTTP, which it cannot affect, moved by
half as much.
