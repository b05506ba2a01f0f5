# The commit call in Python and Java

Two-phase locks hold the checkpoint, so one Python or Java writer set the lag for everybody, however the Go writers committed.
Java's writer was also a file that users copied, which got no fixes, and Java had no reader of the feed.

## What the call gained

`BenchmarkCommits` in `integration/writers` has one writer commit transactions one after another, each across three ranges.
These are mean times in ms, as the median and range of three runs, with the protocols in turn. The cluster had three stores with
their data in memory, and every link went through the test's proxy. All of it shared four cores of a crowded AMD EPYC, so only the ratios mean much.

| | Python, two-phase | Python, sequenced | Java, two-phase | Java, sequenced |
|---|---|---|---|---|
| Blind write of 3 keys | 17.8 (16.5–18.7) | 8.0 (7.0–10.3) | 18.1 (15.0–20.0) | 8.4 (8.0–9.5) |
| Read 2 keys, write 3 | 21.1 (21.0–22.2) | 13.0 (11.9–15.8) | 21.9 (19.4–24.1) | 13.6 (13.6–14.1) |
| Blind write of 300 keys | 27.2 (20.9–27.8) | 13.1 (12.9–14.2) | 26.2 (24.2–27.8) | 13.1 (11.0–15.2) |
| Blind write of 6,000 keys | 199 (138–273) | 196 (180–234) | 151 (131–160) | 200 (136–202) |

The last row is too large for one call, and takes two phases under both settings. Its ranges overlap, and we did not look into Java's worse median.

## Decisions

- **A thread for each part, with no limit.** No store answers a part until all are locked. In a bounded pool, parts that wait could keep out the ones that they wait for.
  Python starts plain threads, since an executor refuses work once the main thread has ended.
- **A second `commit()` resolves an unknown outcome,** as it always has in these writers. The attempt is recorded before anything is sent, so after an interrupt too the
  next call sends cancels, whatever the cluster advises by then. `Unknown` carries its transaction, since the callers of `update` and `write` have no other handle.
- **`begin()` never makes a blind transaction,** even if it reads nothing. Its caller may have read elsewhere, and may rely on the conflict. Only `write` is blind.
- **No spare timestamps.** Go's blind writes save a round trip with those. These writers would need a background request for each, which was not tried.
- **Java keeps TiKV's client for its stubs and its `ByteString`.** A program that used the copied file then needs only a dependency and an import.
- **Java's feed has only commit order,** in which a reader needs to remember one change to drop repeats.

## What went wrong

- The first draft took every gRPC error for a lost copy, as the specification said. A transaction that began below the horizon would then have stayed unknown for ever,
  since its cancels get the same `OUT_OF_RANGE`. That answer comes only to a copy that has locked nothing, and the specification now says so.
- With TLS, the Java example never ended. The connection pool of TiKV's client left a thread that is no daemon, even after it was closed. `Database.connect` now has its own small pool.
- Stores refuse deletes from `grpc-java` unless `min_commit_ts` is above the start, and that applies to parts too. Java's parts set it.
- `TestOurJavaWriterGetsRoundABrokenLink` took the answer "aborted" for a success. It now needs each commit to succeed at its first call, and ee6a5eae's writer fails it
  where the oracle does not hear a leader. A broken link between uneven racks no longer tells the two writers apart, because the oracle now moves.
