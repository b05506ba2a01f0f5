# Iceberg tables that old readers get right

**Problem.** A tester read a table with older readers, after 400 updates and 100 deletes. The store had 1,000 invoices that came to 140,000.
Spark 3.5 with Iceberg 1.5.2, 1.7.1 and 1.9.2 answered 1,499 and 189,900, and Trino 434 answered 1,500 and 190,000, with no error. ClickHouse 25.8 counted 1,500. Our tests had used only the newest readers.

Deletes were matched by `key_bytes`. Iceberg's Java reader before 1.10 keeps all binary keys of a delete file in one buffer (apache/iceberg issue 11239), so about one key of each file was deleted.

## What to match by

| Option | |
|---|---|
| `key`, if every key in the file is UTF-8 | Ten lines, and it mends the tester's table. But one other key spoils a whole file, and `key: bytes` is never mended |
| Escape other keys into `key` | No escape can differ from every UTF-8 key without changing some of those |
| `key_base64`, a name that is already reserved | Base64 does not keep the order of keys, so the bounds of a delete file would overlap data files that it has nothing to do with |
| Position deletes | They need an index, as [before](iceberg.md#deletes-and-compaction) |
| A new text column with the key in hexadecimal | **Chosen.** It keeps the order, is never null, and is ASCII, so that Java's UTF-16 and Parquet's bytes sort it alike |

The column is `_key_hex`. A tables file cannot begin a name with an underscore, so no stored table can have it already.
It costs twice the key's length in each row and each delete before compression, and in a reader's memory for deletes. Its cost in time was not measured.
Delete files still have `key_bytes` too. An earlier build that takes over reads them by that column, and would otherwise merge empty keys without noticing.

ClickHouse 25.8 had another fault. It answers `count()` from the snapshot's `total-records`, or else from the manifests' counts of values, and subtracts only position deletes.
Both statistics are optional, so we tried leaving them out. It then counted 42 of 90 rows, which were those of the files without deletes, and its sums were right either way.
We cannot write the true count without an index, so the statistics are back, and the guide rules that release out.

Spark 3.5.6 with Iceberg 1.5.2 then crashed its JVM on a table of 20,000 rows. We suspected the annotation that our library gives to integers, and were wrong.
Spark from 3.5.4 frees each batch's memory, which Iceberg before 1.7.2 uses again (apache/iceberg pull request 11731). Spark 3.5.3 reads the same table rightly.

## Tables that exist

The rewrite is that of an edit of columns, so it is one commit for each table and partition, and a kill loses only work. It copies the typed columns, and so cannot meet a new misfit.

We first meant to keep the fact in a new field of the record, so that snapshots could go on while some partitions were still old. But an old build drops fields that it does not know, and takes a snapshot's schema from partition 0.
It would have published deletes of a column that the schema lacks. So the fact is a suffix of the hash of columns, and every build takes a half-upgraded table for one amid an edit.

Earlier snapshots would stay wrong for those readers, so the rewrite expires them. Tags cannot expire, and their files must keep the columns that they had.
So a tag keeps its data files, and its equality deletes become position deletes. That needs no index, since it is one merge of runs that no longer change. It takes a byte of memory for each row.

A rollback to the real c8955f36 then destroyed a tag that had been made just before the upgrade. That build's sweep does not look into a recent snapshot, so it removed the position deletes, which bore its partition's number and were in no record.
Naming them as a snapshot's own files would let another partition sweep them during a long rewrite, and a name without the table's stamp would never be swept. So they have the partition's number with one more bit, which the earlier build takes for another partition's.

Killing the sink at each step of the rewrite found an older bug. The first snapshot after a restart gave its empty manifest of deletes the schema's id 0, whatever the columns were, so ClickHouse refused an edited table until the next commit.

**Tests.** `TestOldReaders` in `integration/iceberg`. Its archives were written by the real c8955f36 and d2c6d7c4, and it first checks that the old Spark misreads them.
