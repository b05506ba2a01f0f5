# The Iceberg sink

**Problem.** The Parquet sink writes a log, and no table. A sum over its current state took 5.2 s at three million rows, against 0.05 s on a flat copy, and engines other than DuckDB could see half a commit.

## What decides a commit

The first plan was the usual one: keep the progress in each snapshot, and let the catalog's `assert-ref-snapshot-id` fence a stale copy. A writer that comes late is indeed refused.
But when six updates of one snapshot were sent to SeaweedFS 4.18 at once, five times over, it took 2, 1, 6, 3 and 1 of them. Its `If-None-Match` took exactly one of eight uploads, 25 times out of 25.

| Option | |
|---|---|
| The progress in each table's snapshot | It loses commits on that catalog. Tables would also have different checkpoints after a crash, and a rolling load cannot be resumed from two places |
| The catalog's transactions over several tables | The protocol makes them optional |
| A log of numbered files decides, and the catalog only shows the result | **Chosen,** as for Parquet and webhooks |

All partitions share the log. A commit that loses a number reads the winner's record and tries the next, so it always sees a sibling from another timeline, and needs no fences like Parquet's.
Each snapshot lists the whole table from one record. So showing a record twice is harmless, and a lost update is mended by the next. The price is that no other program may compact the tables.

A record is a Parquet file, and the last is the only data file of `NAME_progress`. That lets users query their dead letters, and the catalog then shows if the log has lost its end.

Old records are removed, which frees their numbers. The first guard was to read the record before one's own after creating it. Record 1 has none before it, and the contract test found that:
one of three new partitions reported a commit that the log then lacked. A commit now reads the last record, which is never removed, and fails unless that has it.

## Deletes and compaction

Position deletes suit more readers, PyIceberg among them. But they need an index from each key to its file and row, which a standby would have to rebuild from the whole table. Rewriting files at each commit costs the whole table under scattered updates.
Neither was built. Equality deletes need no state, and Flink writes them too.

With equality deletes, a table is a log-structured merge tree whose levels Iceberg orders by sequence number. Runs are sorted, so a merge streams in bounded memory, and a reader applies only the delete files whose keys overlap its data file.
The identifier is `key_bytes`, since an identifier may not be null, and `key` is for keys that are not UTF-8. Deletes are [matched by another column](iceberg-readers.md).

In a simulation of 100,000 small commits to ten million rows, a table has ten runs on average, and each change causes 6.1 rows to be rewritten. Large commits cause fewer.
After 2,000 real commits, a table of about 90,000 rows had 21 files and 100 snapshots. Spark summed it in 0.56 and 0.64 s, and after 300 commits in 0.59 and 0.51 s. The run of 2,000 had the earlier policy of the next table's first row.

    go test -tags integration -v ./integration/iceberg -run Spark/ManyCommits -commits 2000

## Speed

These ran on three cores of a crowded AMD EPYC, against SeaweedFS, and ClickHouse checked each result.
`BenchmarkChanges` in `integration/iceberg` makes 40 commits of 100,000 changes to rows of 210 bytes with five typed columns and uneven keys. It counts compaction, but not reading the feed.

| | Changes for each second of CPU |
|---|---|
| At first. A merge parsed each row's JSON again, and all runs were merged as soon as there were three with enough deletes | 74,000 |
| A merge copies the typed columns, the sort compares eight cached bytes first, and batches are copied less as they grow. These were measured together | 96,000 |
| A full merge waits for six runs, and a merge that it would soon rewrite is skipped | 123,000 under the profiler, then 140,000 twice |

The machine was less busy for the last row, with a load of 40 to 60 on 32 cores, so the table overstates the gains. At loads of 110 to 310, six runs of the final code gave 85,000 to 98,000.

Zstd is now the largest cost. Snappy for short-lived runs is untried.

`BenchmarkBacklog/iceberg` in `integration` times a whole sink process, on two million changes of 250 bytes without typed columns, too briefly for any compaction. It took 3.8, 3.5 and 5.0 µs a change, and 500 MiB.

## Why not iceberg-go

A program that only imports the REST catalog of `apache/iceberg-go` v0.7.0 is 81 MB, and spends 135 ms and allocates 33 MB as it starts, in a package for Substrait. Rangefeed is one binary, so every store and every command would pay that.
The sink needs five calls and two Avro schemas, and writes its data files with the Parquet sink's encoder. So it uses `twmb/avro`, `x/oauth2` and Amazon's signer.

Besides the tests, three partitions and an edit of columns ran once against the `CatalogHandlers` of Iceberg 1.12's Java library, and PyIceberg read the snapshots that had no deletes.

## What real servers and readers refused

- SeaweedFS takes only manifests with the names that Iceberg's library makes. So a file's partition and record, which sweeps need, are packed into a UUID.
- When one client hangs up amid a request, SeaweedFS answers others with a 500. That failed a test of the standby, so the tests' own calls now try again, and Spark's stories run in turn.
- In 150 s of kills, pauses and added columns, with three partitions and a `--retain` of 200 ms, the catalog lost one of 26 tags that it had accepted. Spark read the right rows from all the others.
  We did not find whether that was its race between updates, or the expiry of the tag's snapshot. The protocol cannot make an update depend on there being no new tag.
- PyIceberg cannot read manifests in Snappy without an extra package, so they are deflated.
