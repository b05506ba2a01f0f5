# Iceberg tables without deletes

Snowflake refuses equality deletes, PyIceberg and Polars fail on them, and Databricks supports no deletes of format 2. So the large warehouses could not read the sink's tables.

| Option | Verdict |
|---|---|
| **Merge each share's runs at every commit** | Built, as `--deletes none`. A merge of all runs had no deletes already, so it needs no index |
| Publish only when a background merge ends | A snapshot would no longer be the state of a commit, and two tables would never be at one checkpoint |
| A second table beside the first | It doubles the tables that users must tell apart, and the rewrite is the same |
| Position deletes | Fresh to the minute, but each commit must find its keys in the older runs, and each merge must translate the deletes that came meanwhile. Not built |

It is not the default, since a commit then costs a rewrite of every table that has changed. The commit writes its own run first and merges that too, which costs little beside the rewrite and keeps one way to write a run.

The commit log records the choice. With a plain flag, one restart without it would have shown deleted rows to a reader that ignores deletes.

Each snapshot still lists one empty manifest of deletes, which makes Spark refuse to give the table's changes, since it would get those wrong. We could not try whether Snowflake or Databricks mind that.
