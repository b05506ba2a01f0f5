// Package sink copies the feed into an outside system. The packages below it
// are the destinations; this one is the loop that they share.
//
// # The promise
//
// A sink's progress lives in its destination, and is stored together with the
// data that it covers, only at a checkpoint whose digest has been checked. So a
// sink has no state of its own, and its answer to any failure is the same:
// connect again, read the progress, and resume from there.
//
// The instance of a sink that started last owns the progress. Any earlier instance,
// however long it was paused, can store nothing more, and ends with ErrFenced.
//
// Nothing is skipped silently. A change that the destination refuses ends the
// sink, or becomes a dead letter in the same commit that passes it.
//
// What has been answered stays answered. A tables file may only grow, unless an admin
// has ordered a reload, and any other is refused before anything is written. See Schema and reload.go.
//
// # The parts
//
// A destination implements what destination.go describes. Connection.go has the
// steps of one connection in their order, and pump.go moves the data. The type
// runner lists the parts that those steps call.
//
// # Adding a kind of destination
//
//  1. Write a package under internal/sink that implements Destination and Writer of destination.go. It stores the progress
//     together with the data, and fails a commit if another instance has committed since it connected. It may keep state of
//     its own in Progress.Private. Sending through sink.Send or Session.Upload makes it adapt to limits.
//  2. Give it a verb with sinkVerb, in cmd/rangefeed. That brings all the flags above.
//  3. Add a line to systems in system_test.go, with a type that starts the system and reads it as its users would. "go test
//     -tags integration ./integration -run 'Test(Contract|Destination)$/NAME'" then runs the shared contract against it.
//
// # Names, holds and copies
//
// A sink is a named consumer. About once a second it acknowledges the stored checkpoint as --name, which keeps the history
// that it still needs from being collected. "rangefeed consumer list" shows its lag. When you retire a sink, "rangefeed sink
// delete" releases that hold. Give each sink a name of its own: one that takes the name of another destination's sink is
// refused, even if that one has stopped or finished, until "consumer delete" has released the name. So is one that takes a
// reader's name, and a reader that takes a sink's. A name that has only been acknowledged counts as a reader's, unless the
// sink already has progress.
//
// A restored destination takes its hold back with it, as its sink starts. Until then only the retention keeps the history
// that the backup needs. The sink of the destination that was lost moves no hold from then on, but stop it all the same. If
// that destination comes back, it counts as the original below. A copy of a destination, as for staging, has the original's
// name. If sinks run into both, the one that started first keeps the name, and the other exits with code 1 and is refused
// from then on. So are the backups from before, until "consumer delete". A copy whose sink starts while the original's is
// stopped looks like a restore, and takes the name. To take it back, stop the copy's sink and start the original's, after
// "consumer delete NAME" if it is refused. Better, load staging under a name of its own. A webhook's outbox is the
// exception: the copy keeps the name, and the original's sink exits.
//
// A destination in a new place leaves a hold behind for the old one. It is the consumer NAME.at- and eight digits, one for
// each partition, so that an original loses no history to its copy. It goes once a sink runs into that place again. If the
// place is gone for good, as after a restore or a move, release it with "rangefeed consumer delete", or it raises alerts and
// keeps history for --max-hold. A place is PostgreSQL's hosts, server and database, OpenSearch's address, Parquet's
// location, Iceberg's catalog and namespace, or Kafka's cluster. A copy that has all of those in common with its original,
// as a copy of a whole machine may, shares its hold.
//
// The copy that started last wins. An earlier one can store nothing more, however long it was paused, and exits with code 1.
// The cluster's timestamps give the order, so a copy waits for the cluster before it connects to its destination. Of two
// that start within a quarter of a second, either may win. Two supervised copies would take turns, unless they stand by. A
// copy checks its settings before it takes over. If another copy is running, it also tries any new column on the table's
// rows: in PostgreSQL on those in the database, and elsewhere, unless it has --dead-letter, on the store's.
//
// One for each partition. "--partition I/N" copies only the keys whose hash is I mod N, as consumer NAME.I. A transaction is
// then whole within each partition, and a time is complete once all N have passed it. Before each commit a partition makes
// sure that the cluster holds the positions of all. If a restore has lost one, or it is another cluster's, every partition
// exits with 4. One that is paused after that check is fenced by the others in Kafka, Parquet, OpenSearch, Iceberg and
// PostgreSQL. All partitions must have one destination, the same settings, and a snapshot or none. One that does not find in
// its destination every partition that the cluster knows is refused. Of two that begin at the same moment and differ, at
// least one is refused before it writes a row. Except in PostgreSQL both may have stored their progress by then, and the
// destination must be begun anew. If they differ only in the snapshot, each start is refused until the one that lacks it has
// had --resend. If the cluster has restarted and one lies below the horizon, that cannot be checked, and they exit with 3.
//
// # Loads
//
// A load copies a rolling snapshot of some tables. Its rows come from all stores at once, in no order, and all have the
// timestamp at which the load began. "rangefeed status" and the sink's log show the rows so far, the rate and an estimate of
// the time left.
//
// A table's first load may take any length of time. Every 15 minutes, or eighth of --max-hold if that is less, the sink
// copies the changes that have gathered, and its hold moves on. Those have commits of their own, with whole transactions,
// and each comes after its key's row. Queries, bills, states and checkpoints still wait until the last row is in. The table
// then has the same contents as if all rows had come first, and PostgreSQL closes every period since the load began. Once
// changes have passed, the table may still grow. But only PostgreSQL can then correct its columns, and only the other kinds
// can drop it.
//
// Some loads keep one checkpoint to the end, and so must finish within --max-hold: a table that is sent again, a load with
// another waiting behind it, one that repeats discards after a restore, and one that an earlier release began. That last
// kind also stays in key order, at the earlier speed. An earlier release refuses a destination while a load that this one
// began is unfinished.
//
// # Resends
//
// Add the table to the file, and start the sink again; the new copy takes over from the running one. It loads a snapshot of
// that table at the checkpoint that it already has, and then goes on with all tables from there. So the rows and the changes
// meet with no gap and no overlap. The other tables wait meanwhile, but for those catch-ups, and a load that is killed
// resumes part-way. With partitions, restart each.
//
// Once a sink has accepted the loss of a "recover ranges", its tables may have changes that the store lacks. PostgreSQL with
// --history, Kafka and webhooks then refuse to send those tables again, whether for --resend or for a new column, and go on
// if you take that back. The other kinds put the store's rows in the place of theirs, and keep the keys that only they have.
// That holds for a resend that was under way too. PostgreSQL gives it up if its tables are whole without it, exits, and goes
// on at its next start.
//
// If a load of a table has been interrupted, a resend finishes that, and then sends all of the table.
//
// # Dead letters
//
// In a letter, a percent sign, a zero or a byte that is not UTF-8 is written as %XX, and so are the bytes of U+2028 and
// U+2029.
//
// Every start replays them, as does every new connection to the destination. So cure the cause, by widening a column, say,
// or dropping a constraint, and restart the sink. What now fits is written, in one commit with the removal of its letter.
// What does not is logged and stays, with or without --dead-letter. That comes before the load of an added table, but after
// their own table's load, or a resend, unless that runs out of room for letters. In OpenSearch, Parquet and Iceberg it
// always comes after a new column has been filled in. A letter leaves only when its key is written, replaced or discarded,
// whatever tables are added or dropped meanwhile. The one exception is a key that the sink no longer reads, because its
// table was dropped.
//
// Each partition holds at most 1,000 letters, in 384 KiB, or 16 MiB in PostgreSQL with --history. At the next one it stops,
// as it would without the flag, unless the store has been corrected. So correct or delete the keys there, and start it
// again. Changes whose keys the store has replaced then share one letter for each table, which has no key, and which stays
// until the sink has reached the corrections. If a restore of the cluster may have lost those, the sink exits with code 4
// there. PostgreSQL with --history must be told to give them up.
//
// # A destination's limits
//
// A sink adapts to its destination's limits of size, time and rate, and needs no flag for them. When a request or a commit
// is too large or too slow, the sink halves it, logs that, and tries again. It grows back as soon as attempts have time to
// spare, and otherwise after 30 seconds, or 20 times as long as the failure took if that is longer. A transaction of the
// store may be spread over many requests or files, but never over two commits.
//
//   - Kind: PostgreSQL. Limit: statement_timeout, temp_file_limit or memory. What shrinks: Statements, and commits if
//     deferred constraints or triggers time out.
//   - Kind: PostgreSQL. Limit: transaction_timeout or idle_in_transaction_session_timeout. What shrinks: Commits.
//   - Kind: OpenSearch. Limit: The size, memory or time that it or a proxy allows a request. What shrinks: Bulk requests.
//   - Kind: Parquet, Iceberg. Limit: The size or time that S3 or a proxy allows an upload. What shrinks: Files.
//   - Kind: Kafka. Limit: A quota or a slow link, under --transaction-timeout. What shrinks: Commits. They start small, and
//     aim at a third of the timeout.
//
// If one record can never fit, the error names its key and the setting. A record that is too large stops the sink, or
// becomes a dead letter where the destination can do without it. A record or transaction that is too slow is tried again,
// since it may only be waiting for a lock, and "rangefeed status" shows the error meanwhile.
//
// Certificates and authorities are read for each connection, from PostgreSQL's URL and from every --tls-ca. So renewing one
// needs no restart.
//
// # From an earlier release
//
// The progress has format 3. A destination of format 2 is taken over at its first start, with its rows, letters and closed
// periods, and the earlier release refuses it from then on. Upgrade all of a sink's partitions together. If the destination
// has a copy, start the original's sink first. A hold of an earlier release has no place, so the first sink that runs takes
// it without leaving one behind. In PostgreSQL with --history, that start creates the table NAME_discards, and needs the
// right to. Format 2 did not record discards, or whether there was a snapshot. So the periods that had begun by then close
// without the check of discards, and --snapshot gets only a warning. If the earlier release has dropped a table, it may have
// passed over keys without a letter. With --history, a table that you add then gets a snapshot, and if its keys have
// letters, it is refused until those that share its prefix have had --resend. Do not use --resend until the checkpoint has
// passed the corrections of what the earlier release discarded.
//
// # After a recovery of ranges
//
// "recover ranges" can take changes that the destination already has. The next change of such a key makes the two equal
// again, and until then the sink does not take the store's value for the destination's.
//
// An earlier release recorded no such loss, and a cluster forgets one when it is restored, promoted or has another loss. So
// if any of those came between a sink's beginning and its first start with this release, nobody can know whether the sink
// has passed a loss. A switchover usually counts only for the sinks that began before the standby's first backup. It then
// logs a warning, and the rules below apply as if it had. To be rid of them, start a sink with a new name and destination.
//
//   - Resends and new columns are refused in ledgers, Kafka and webhooks. "--drop TABLE" works, and sends no row again
//     there.
//   - A dead letter whose value the store no longer has stays until you write or delete its key there. In Parquet, so does
//     one that a new column makes for any version from before the loss. A letter without a key stays until its table is
//     loaded again. PostgreSQL with --history keeps its letters' values, and replays them as usual.
//   - If the correction of a discarded change is lost, the sink exits with code 1 before it writes, and logs the keys.
//     Correct or delete them in the store again, and start it.
//   - A table with where asks the destination before it leaves a change out, and deletes the row if that has one. PostgreSQL
//     and OpenSearch look up each such key. Kafka, Parquet and Iceberg read the table at each connection, and take up to 600
//     MiB for its keys. A webhook cannot be asked, and nor can a topic that has dropped its first records, a Parquet table
//     that lacks files, or a partition with over 14 million keys. Such a sink warns as it starts, and exits at the first
//     change that it cannot decide. Give it --delete-unmatched from then on, and it sends a delete for each such change,
//     which shows the keys of rows that never matched. If those are secret, start a sink with a new name and destination or,
//     in Kafka, delete the table's topics and give "--resend TABLE".
//   - A first load that was under way goes on, and leaves out the rows that it has sent. Kafka, Parquet and Iceberg read the
//     table for that at each connection. If the load has let changes pass, a destination that has dropped some of them needs
//     the same new start, and a webhook gets history_diverged. If its endpoint replaces rows by their keys, start it once
//     with --repeat-rows. A key whose change was lost then gets a second row, with the store's value.
//   - An OpenSearch sink exits with code 4 if its index has a lost change above its checkpoint. Load a new index.
//   - A previous value is the store's, in envelopes and in webhooks, so readers must replace rows by their keys. Every
//     delete gets an envelope. vouched may stay false until the topic is loaded again.
//
// # Discards
//
//   - The sink stores each discard in the cluster before it commits the discard in PostgreSQL. From then on the discard
//     stands: if the sink is killed before its commit, the next start makes the discard.
//   - The cluster has the version's key and timestamp, but no value. Only a certificate that may use the sink's name and
//     read the key can see them.
//   - The discards outlast "rangefeed consumer delete". They apply to the database and to its backups and copies, and not to
//     a new database under the same name.
//   - Backups, their log and standbys carry the discards.
//   - The sink cannot discard anything new until "rangefeed upgrade finalize" has given the cluster version 4. The cluster
//     then takes the earlier discards over from the table NAME_discards.
//
// The cluster keeps 256 KiB of discards for one sink, and 512 KiB for all sinks. A discard takes the length of its key and
// 32 bytes, so one sink has room for about 5,000 with keys of 20 bytes. The discards of deleted names and replaced databases
// make way first.
//
// The sink refuses to start, and names a timestamp, if the database may lack a discard that the cluster lacks too. That
// happens in these cases:
//
//   - The cluster was restored without a log that goes on after its latest backup, from a log with a damaged end, or from
//     copied directories. Or its control nodes were rebuilt.
//   - The cluster was promoted by force, and the standby could not read the log to its end, or the log has several
//     partitions.
//   - The database's backup is from before a discard that the cluster has forgotten, or has never taken over. After
//     --forget-discards, the first start in a restored cluster is refused too.
//
// # Details of a repeated discard
//
//   - A repeated discard needs only some later version of its key, whatever the store has by now. If a restore of the
//     cluster has lost that correction, the version is refused until you write or delete the key again and restart the sink.
//   - A table that was added after the backup is loaded as of an earlier time than it was the first time. So the discard of
//     a row of its snapshot gives up all of the key's versions up to that row, since none of them had counted.
//   - If the restored sink passes a discarded change while the change's table is missing from the tables file, the sink
//     refuses to add that table later. Restore the backup again, and start with the newest file.
//   - A row that --discard has left out of a resend has counted, and is not repeated. It has another line in the log, and ts
//     0 in NAME_discards.
//   - If a sink from before cluster version 4 died between a commit and its lines, also repeat what that start last logged
//     as "will be given up".
//   - The oldest releases log no row. There, a row's ts is the from of the line copying before its table's snapshot. Leave
//     out what such a release discarded during a resend, and what it logged in a start that stopped before its commit.
package sink
