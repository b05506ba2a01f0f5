# Typed Parquet, and what a new column does to old files

## The problem

The warehouse got a binary `key` and a binary `value`. In DuckDB, `value->>'carrier'` on those was null, with no error.
The files are also the one complete record of the store outside it, so whatever we added had to leave the exact bytes, and the
manifests' counts and digests, as they were.

## Keys and values

A Parquet column has one type, and a table's values need not. So each key is in exactly one of two columns (text or bytes), and
each value in one of three (JSON, text or bytes). Parquet's JSON type is the text as given, so no second copy is needed to keep the bytes.
Checking that each value is JSON costs about 0.9 µs a change.

## A new column

| Option | |
|---|---|
| Only new files have it | What most lakes do. But the state of a key that has not changed since is then null, with no error: the fault that we set out to fix |
| A view computes it from `value` for old files | Nothing to rewrite. But it serves only DuckDB, and a cast rounds 12.505 where the sink would refuse it |
| **Write the old files again, from their own keys and values** | Chosen. Every reader sees the same exact column, and the cluster is not read |

We built only the last, since the others give wrong answers at any speed. Its price is a pass over the table's history, during which the
sink does not follow the feed, and a second copy of the files.

A rewritten file is listed under `rewritten`, not `files`, and is checked against the original's digest. So a reader that only wants the
changes can add up `files` as before. Each file records a hash of its columns, which is all that a backfill needs to resume.

## A misfit stays in the file

Other sinks leave a dead letter out. Here that would make the manifests disagree with the audit, lose the change from the record, and leave the key's previous
version standing as its state. So the row is written with a null and the reason, and widening the column fills it in.

## What we got wrong

- **Rows kept the feed's batches alive.** With one table that was harmless. A quiet table beside a busy one would have pinned a
  batch for each of its rows for an hour, so a row group now copies its bytes.
- **Four row groups at once were no longer enough.** With the parsing in them, the sink did 804,000 to 914,000 changes a second beside the old
  build's 972,000 to 1,325,000 (load 60). Eight of half the size brought it level, for about 100 MiB more.
- **Eight for each of 64 tables took 1,307 MiB.** Tables now share the groups, down to two each: 807 MiB, in one run.

[The rates](sink-rates.md#with-tables-and-schemas) have the final figures.
