// Package parquet loads the feed into typed Parquet files, by table and hour, exactly once.
//
// Each partition's manifests are numbered without gaps and created only if
// absent, and each holds the sink's progress. So of two copies that try the same
// number only one goes on.
//
// A commit stages its files, and then its manifest, which decides it. The files
// are then moved into their tables' directories, and the manifest comes last. So a
// reader that knows nothing of staging finds each change once, and finds all that
// a manifest promises. A copy finishes the last commit before it begins the next.
//
//	sink.json
//	manifests/NAME.PARTITION/00000000000000000001.json
//	_staged/NAME.PARTITION/MANIFEST-RANDOM
//	_staged/NAME.PARTITION/MANIFEST-manifest
//	tables/TABLE/this-table-is-unfinished.PARTITION.MANIFEST.parquet, and in the directories below
//	tables/TABLE/snapshot/NAME.PARTITION-MANIFEST-RANDOM.parquet
//	tables/TABLE/changes/2027-01-01/04/NAME.PARTITION-MANIFEST-RANDOM.parquet
//
// The files hold every change with its exact key and value, even one that does
// not fit its table's columns. So the manifests' sums always equal an audit's.
//
// # What DuckDB's macros refuse
//
// An answer that might be incomplete is an error. Both fail while a snapshot is unfinished or only some files have a new
// column, and if a partition, a manifest or a file is missing, or the columns have changed since the macros were read. Both
// fail for a misfit among their rows. They also fail if the cluster has restarted between two partitions' commits and no
// sink has since found that it holds both, since it may have been restored. If the sink began without a snapshot, state
// fails until each partition has had --resend, and all have passed the checkpoints at which they did. If the partitions
// began a table at different checkpoints, changes begins at the last of them, since a transaction before that may lack a
// partition's writes. It gives the state at that time as its snapshot, if every partition had one by then.
//
// # Keys that match no pattern
//
// A key that matches no pattern is written to the table whose prefix it has, with a misfit that begins with "no table", as
// is its delete. state and changes fail until it has been deleted or has a table of its own. Its rows stay where they are,
// and the macros and the query above leave them out. The commit that adds its table also gives it a last delete in the old
// one, under snapshot/, which is no change of the store.
//
// # Page indexes
//
// Files from builds that wrote a page index are written anew in the same way, at each partition's first start. That index
// was false, so until then Spark, DataFusion and ClickHouse miss rows when they filter on text, JSON or bytes. Files now
// have statistics for their row groups, and no page index. If a file or manifest is missing, the sink reports it and goes
// on, and mends the file at the first start after it is back. A damaged file must be put back or removed first.
//
// # Files
//
//	sink.json
//	manifests/warehouse.0/00000000000000000001.json
//	_staged/warehouse.0/4-<random>
//	_staged/warehouse.0/4-manifest
//	tables/invoices/snapshot/warehouse.0-2-<random>.parquet
//	tables/invoices/changes/2027-01-01/04/warehouse.0-3-<random>.parquet
//
// A file holds one table's changes of one hour (UTC, by commit timestamp), in commit order. Every --interval (a minute) each
// partition adds its next manifest, which moves all tables at once:
//
//   - id, follows: The first is random, and the second is the id of the manifest before. If it is not, the two are of
//     different histories, and DuckDB's macros fail.
//   - from, progress.checkpoint: The manifest adds all changes above the first and at or below the second.
//   - count, digest: Of those changes. "rangefeed audit" over the same interval and keys gives the same.
//   - files: Each with table, path, hour, first_ts, last_ts, count, digest and bytes. The first manifest lists an empty one
//     for each table.
//   - rewritten: Files with new columns. Each takes the place of the earlier one of its path, and has the same rows, count
//     and digest.
//   - tables: For each table, a hash of the columns that all its files have. Absent while they differ.
//   - progress.loading: True while a snapshot is incomplete, be it the first or that of a table that is added or sent again.
//   - progress.timeline, progress.all_held: With several partitions: the run of the cluster that this one last saw, and up
//     to where that run held the changes of all.
//   - fence: Only in a manifest that another partition has written, without files. It has that one's timeline.
//   - progress.since: For each table, where its changes begin. count and digest cover a table only from there.
//
// An hour is complete once every partition's last manifest has a checkpoint at or past its end. If their progress.timelines
// differ, some progress.all_held must be past it too. For a table, the hour must also begin after every partition's
// progress.since. A manifest appears only after all its files have.
//
// A location belongs to one sink, which sink.json names. Another is refused, since its snapshot could not say which of the
// first one's keys had been deleted.
//
// # Exactly once
//
// Manifests are numbered without gaps and created only if absent: by a hard link in a directory, and with "If-None-Match: *"
// on S3. A new copy of the sink begins by taking the next number, so the old copy's next commit fails. After a restart of
// the cluster, a partition does the same once to each other that has not committed since, so that none can still commit what
// a restore has lost. Those only connect again.
//
// A commit creates its files in _staged/, and then its manifest there, which decides it. The files are then moved into
// tables/, and the manifest into manifests/. If the sink dies in between, its next start finishes that, and removes the
// files that were never committed. Until then, DuckDB's macros answer as of the commit before. A sink whose last manifest
// has vanished under it commits nothing on top of the gap, and none writes a manifest in the place of one that is missing
// before later ones. Stop the sink while you restore its location. It also refuses files that have outlasted their
// manifests, as in a copy that was taken while it ran, since it would write their rows again. It says which to delete.
//
// After each start, and beside its other work, the sink looks for every manifest of its partition and every file that those
// list. If one is missing, a manifest is damaged, or a file has another size than its latest entry, it goes on, but logs
// that, shows it in "rangefeed status", and exits with code 1 at --until. It does not read the files. A file that you put
// back from before its columns changed has the old ones. A start with "--resend TABLE" writes it anew.
//
// # S3
//
// If the bucket or the link has, and then:
//
//   - Versions: Allow s3:DeleteObjectVersion, or the bucket keeps each staged file too. A lifecycle rule that expires
//     noncurrent versions under _staged/ also removes the staged manifests.
//   - Object Lock: The sink works, since each upload has a checksum. Staged files are retained like any other, which doubles
//     the bytes until their retention ends.
//   - A rule that archives old objects: The sink goes on, but does not look for the files of an archived manifest. It needs
//     each partition's last manifest, and for a new column all manifests and that table's files. If one of those is
//     archived, it stops and names it. DuckDB's macros need every manifest.
//   - A limit on the size of an upload: Files get smaller. A record that is too large for a file of its own stops the sink,
//     even with --dead-letter. A manifest, or a file that is rewritten for a new column, cannot be split.
//   - A low rate: A transfer may take any time. It is given up and tried again only after 90 seconds without progress.
//   - Keys that expire: They are renewed from the credentials file or the role. While that fails, the sink waits and tries
//     again.
//   - The type "directory bucket" (S3 Express): It is refused, because it cannot list objects in order.
package parquet
