// Package iceberg keeps Iceberg tables equal to the store, through a REST catalog.
//
// Each partition of the sink keeps its share of a table as a few sorted runs, like a log-structured
// merge tree. A commit adds one run, with equality deletes for its keys, and the sink merges runs in the background.
//
// The catalog decides nothing. A commit stores its files, and then creates the next record of a log in the
// location of the table NAME_progress, only if that is absent. A record has the progress and the runs of every partition. It is
// then published, as one snapshot of each table. A snapshot lists all that its table has, so any copy may publish any record, and a later one mends a lost one.
//
//	NAME_progress/data/00000000000000000007.parquet
//	TABLE/data/RUN-N.parquet
//	TABLE/metadata/RUN-m0.avro for its data files, and RUN-m1.avro for its delete files
//	TABLE/metadata/snap-SNAPSHOT-1-UUID.avro
//
// # Columns
//
//   - Column: key. Type: string. Null unless the key is UTF-8, and with "key: bytes".
//   - Column: The file's columns. text and json are string, bigint is long, and timestamp is timestamptz. The other types
//     keep their names.
//   - Column: value. Type: string. The whole value, if it is JSON, or with "value: text".
//   - Column: value_text. Type: string. With "value: any", a value that is UTF-8 but not JSON.
//   - Column: key_bytes. Type: binary. The key, always. It is the table's identifier.
//   - Column: value_bytes. Type: binary. Any other value.
//   - Column: misfit. Type: string. Null unless the row is a dead letter.
//   - Column: ts, time. Type: long, timestamptz. When the row last changed, or was loaded.
//   - Column: _key_hex. Type: string. The key in hexadecimal. Deletes are matched by this column, because some readers lose
//     the deletes of a binary one.
//
// # Tables of an earlier release
//
// When the sink starts, it rewrites any table that an earlier release has left without the column _key_hex. Until then,
// Trino 434 and Spark with Iceberg below 1.10 count that table's deleted rows.
//
//  1. Tag any snapshot that you need, since the rewrite expires the others.
//  2. Restart every partition with the new release. Each rewrites its own rows once, while changes wait. If it is
//     interrupted, it begins the current table again.
//  3. Keep those readers away until the table has the column. The table gets no snapshot between the first partition's
//     rewrite and the last one's.
//  4. The sink then rewrites the deletes of each tag and branch, which keep their rows, columns and snapshot ids. Those
//     readers can use one once total-equality-deletes is 0 in its snapshot's summary. A branch that another program has
//     written to is not rewritten.
//
// If you go back to the earlier release, it takes the column out, and those readers count deleted rows again. Until you
// upgrade once more, Spark may fail to read a tag that has the column.
//
// # Snapshots and checkpoints
//
// Each commit adds a snapshot to every table, even if the table has not changed. The snapshot is the table's state at the
// rangefeed.checkpoint in its summary, so a transaction appears all at once.
//
//   - Queries fail until a table's first load is in, for lack of a file named this-table-is-still-being-loaded. "rangefeed
//     status" shows how far that is.
//   - Tables get their snapshots moments apart. Those of one commit have the same snapshot_id, so use "VERSION AS OF" with
//     one id to join tables at one checkpoint.
//   - With --partition, all partitions write the same tables. Partition I's keys are at rangefeed.checkpoint.I, and
//     rangefeed.checkpoint is the least of those. A transaction is then whole only within each partition.
//   - A table answers only once every partition has loaded it. After an edit of its columns it gets no snapshot until every
//     partition has been restarted with the new file, and old files stay meanwhile.
//
// The sink's progress is in the table NAME_progress, with a row for each partition. A commit is decided by creating the next
// numbered file of that table, which a stale copy cannot do, and is then shown in the catalog. If the sink dies in between,
// the next copy shows it. A catalog that has been set back by up to a week is mended by the next commit, since the sink
// keeps a table's metadata files that long. After a restore from an older backup, drop each table without PURGE, and
// register its newest metadata file again, as with Spark's register_table.
//
// # Compaction and expiry
//
// A commit writes its rows, and equality deletes for their keys, as one sorted run of files. In the background the sink
// merges about six runs of one size into one, and all runs once the deletes reach half of the table's rows. So each
// partition has about ten runs in a table, however many commits there have been. If compaction falls behind, commits wait
// for it.
//
//   - Flag: --retain. Default: 1h. How long a replaced snapshot and its files are kept. No query may take longer. Give all
//     partitions the same.
//   - Flag: --max-snapshots. Default: 100. The most snapshots that a table lists. The files of the others still stay for
//     --retain. Raise both for time travel.
//
// To keep one state for good, tag its snapshot, as with Spark's "ALTER TABLE freight.invoices CREATE TAG january".
// NAME_progress can be tagged too. The sink lists a tagged snapshot anew, with the same id and a later committed_at, if the
// tag has raced with its expiry, or if the catalog would show it for the time of expired snapshots.
//
// The sink also removes the files that a killed copy has left. It removes only files that bear its table's UUID or that its
// own commits have listed, so a renamed table that shares the location keeps its own.
//
// Let nothing else write to the tables or maintain them, and turn off any compaction, expiry or removal of orphan files that
// your catalog does by itself. The sink's next commit undoes another program's snapshot or schema, with a warning for a
// snapshot. If that program has deleted a file that the sink needs, the sink stops and names it.
//
// # Limits
//
//   - Not every reader can use the tables, unless they are without deletes.
//   - A sink that begins with --snapshot=false takes no snapshot, so its tables have only the keys that have changed since.
//     --resend brings the others.
//   - The tables are states, and not a log, so Spark's changes fails on them.
//   - The tests' catalogs are SeaweedFS 4.53 and 4.18. Logins with OAuth 2, --location, and keys that a catalog hands out,
//     are tested only against a fake. Remote signing is not supported.
//   - A busy sink takes about 500 MiB of memory. It holds 64 MiB of changes there, and the rest of a commit under $TMPDIR. A
//     compaction needs room there for two files of each run, with up to 512 MiB of rows in each before compression.
//   - A compaction starts again after the sink restarts or reconnects.
//   - The sink refuses a table that it did not create, and stops if one of its own is dropped or replaced. To start afresh,
//     use a new --name and namespace, and release the old name with "rangefeed consumer delete".
//
// journal/iceberg.md has the design's alternatives, and measured rates.
package iceberg
