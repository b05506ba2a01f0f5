# What readers of OpenSearch, Parquet and Iceberg must still do themselves

We looked for a safe default in place of each of these caveats, and found none. The options were reasoned about, and not run.

## A `GET` by id returns a tombstone

A `GET` ignores an alias's filter, so only a real delete would hide the key. The tombstone says `"deleted": true`, and has no value.

| Option | Why not |
|---|---|
| Delete, with a very long `index.gc_deletes` | OpenSearch keeps those versions in its heap, and a restart forgets them. A late write would then revive the row in every search |
| Delete each tombstone once the checkpoint has passed it | A `GET` would still find it until then, so a reader would need the same check, and would notice its lack only rarely |
| Keep tombstones under another id, or in another index | A version turns away only writes to the same document |
| Put a second index behind the alias, so that a `GET` fails | Every documented `GET` of a live row would fail too |

## Spark and Trino make no checks on Parquet's files

They list a directory and read what is there. Nothing in a Parquet file can require another, and neither S3 nor a listing of several directories is atomic.
An unreadable file that stood there during each commit would fail only the listings that saw it, and could not show a file that is deleted later.
Manifests that an engine does check are a table format, and that is [the Iceberg sink](iceberg.md).

## A plain join of Iceberg tables can see half of a transaction

Some catalogs commit several tables at once. But an engine loads each table by a request of its own, so even such a commit can fall between two. Only the query can ask for one moment, with `VERSION AS OF`.

## Other programs must leave Iceberg's tables alone, and a query must end within `--retain`

The protocol has no lock against a program with the same rights, and no record of readers. A query whose files have gone fails, and so does the sink. Neither answers wrongly.

## Two partitions that begin together and differ

Each stores its progress and then looks for the other's, so at least one is refused before it writes a row.
To go on in that destination, the refused one would have to remove its progress. But the other may have read it by then, and could not tell that from a progress that was lost. So we kept the refusal.
