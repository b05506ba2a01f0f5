// Package postgres keeps PostgreSQL tables equal to the store, exactly once.
//
// Whole transactions, in all tables, their count and digest by period, and the
// sink's progress are written in one database transaction, which commits only
// if the progress row is still the one that this copy last saw. A period gets a
// row among the closed periods once every partition has passed its boundary, and
// what the tables hold for it adds up to what the stores compute by themselves,
// and no dead letter up to its end is outstanding. So a closed period is complete,
// and nothing is ever added to it.
//
// # What a closed period vouches for
//
//  1. Every partition's checkpoint has passed the period's exact end, and no dead letter up to then is outstanding.
//  2. The period's rows in the _changes tables, read back at the close, have the count and digest that the stores compute
//     from their own data. Each change that they lack has been discarded on your order, and is in billing_discards.
//  3. The books balance: the state at the last close, plus the new values since, less the previous ones, is the state at
//     this close. That covers previous values, typed columns and the rows of the tables themselves.
//  4. The typed columns of the period's changes are what their values give, and no field has vanished.
//
// The close of a small ledger reads the period's changes and every row, so it also finds a row that the disk has damaged. A
// large ledger does that work in the background. The sink goes on writing meanwhile. Turn on PostgreSQL's data checksums
// too, so that no query reads a damaged row between two closes.
//
// If any of that fails, somebody or some trigger has altered the tables. The period stays open, and the sink exits and says
// what differs. Undo the change and start it again. "--resend TABLE" puts back a table's current rows from the store. Until
// a period closes again, the states of earlier ones are errors too.
//
//   - The checks are made at the close. Afterwards each answer sums again the changes that it reads, up to the last close,
//     and fails if some are gone, repeated or altered. Nobody but the sink may alter the rows.
//   - Without --history there are no changes to read, and a closed period says only that the sink applied what the stores
//     count.
//   - In the first period after a column has been added or changed, its table's typed columns are left out of the third
//     check.
//   - Empty periods are closed too. The one in which the sink began is not, since the sink saw only part of it.
//   - The consumer NAME.periods holds back the history that the next audit needs, so a period may be longer than the
//     retention. A period is audited a minute at a time, so it may be longer than --max-hold too. If that history is lost
//     all the same, the sink leaves those periods open and goes on. Its log and status name them, and with --until it exits
//     with code 1.
//
// # Large ledgers
//
// Once a table has 100,000 rows, or the open periods have 100,000 changes, the sink no longer leaves the work to the close.
// There is nothing to turn on.
//
//   - Changes are read back as they arrive. Each partition reads its share on a second connection, and keeps the sums in
//     billing_readback_lanes. The close reads only the last few seconds' changes, on one more connection for each partition,
//     up to 16.
//   - Each row of a large table has a seal, which is a hash of the row in a table named billing_seals_.... Every previous
//     value is compared with its seal, so a damaged or lost row cannot get into a bill.
//   - The rows that have not changed are read after each close, a slice at a time. The sink's log and "rangefeed status"
//     show how far that pass is. If the pass finds an altered row, the sink stops as it does at a close. Until the pass has
//     ended, each call of invoices_as_of for that period sums the whole state itself, and fails if a row has been altered. A
//     sink with --until finishes the pass before it exits.
//
// A change may be altered after the sink has read it back, so the sink sums each period's changes once more. If a table has
// up to a million changes in the period, the close does that, and an altered change keeps the period open. A longer period
// is summed just after its close. An altered change then stops the sink, and the period's bill is an error until you undo
// the edit.
//
// With eight partitions on a machine of 32 cores, a period of two million changes closed 8 s after its end
// (journal/closing-as-changes-arrive.md), at 97,000 changes a second.
//
// The sink makes the lanes and the seals again if they are lost, so a backup can leave them out. It also does so after a
// restore, a rewrite of the table or an edit of its columns. A close reads every row until the seals are complete, and so
// does the first close after an edit of the columns, or after --resend has put a row back.
//
// The sink's role needs the right to create tables in the schema of billing_progress. Without that right the sink logs a
// warning, and each close reads everything. The sink finds the latest changes by an index on the history's ts. If you create
// the history yourself, give it that index.
//
// # When a field vanishes
//
// A further source must leave closed periods as they are. If it would give one of their rows another value, the sink refuses
// the edit and changes nothing. Put the new source last, or add a column with a new name.
//
// # Discards
//
// --discard and --discard-until also apply to a change that is only now refused, so they get a sink past more letters than
// it may hold, or a value too large for one. They give up only what the store had corrected when the sink started: the key
// must be gone, or have a value that the table would take and that is no letter itself. A standby's "--discard KEY" covers
// no version from after its process started. Each value that they are about to give up is logged. Its version is then in a
// line of the log that says "discarding a refused change", and in billing_discards.
//
// A key that fits no table has a letter for each of its versions, its deletes too. Add a table for it under the prefix that
// the sink already reads, and the replay fills that table from the beginning, with bills for all its periods. Beside a table
// that withholds something, such a key stops the sink instead. A table that would begin after one of its letters is refused:
// one with a wider prefix, or one that is added during a load or together with a "--drop TABLE".
//
// # Tables
//
// The tables are created at the first start. A name may be SCHEMA.TABLE, and otherwise goes to the first schema of the
// search path. It must not be one character, or excluded, missing, noted, put, recorded or updated, which the sink's own SQL
// uses.
//
//   - Table: invoices. Columns: key, value, ts, committed_at, and the typed ones. Each live key.
//   - Table: invoices_changes. Columns: The same; op (put or delete); before, before_ts and before_amount and so on;
//     replayed. With --history: every change after the snapshot, with its previous value, which is null for a new key.
//   - Table: invoices_in_period(time). Columns: Those of invoices_changes. With --history: a function that gives the changes
//     of the closed period that ends then.
//   - Table: invoices_as_of(time). Columns: key, value, ts, and the typed ones. With --history: a function, as above, and
//     the type of its rows.
//   - Table: billing_closed_periods. Columns: sink, period_start, period_end, from_ts, until_ts, count, digest, refused,
//     closed_at.
//   - Table: billing_verify(time). Columns: table, column, digest. With --history: a function that checks a closed period.
//   - Table: billing_period_losses. Columns: period_end; the loss, with its from_ts, until_ts and cause. The periods that
//     may lack commits. Back it up with the rest.
//   - Table: billing_dead_letters. Columns: partition, table, key, ts, committed_at, op, value, reason. A view. value is
//     there with --history.
//   - Table: billing_discards. Columns: key, ts, snapshot, ... The versions that were given up. Back it up with the rest.
//   - Table: billing_progress. Columns: sink, partition, checkpoint, ... The sink's own. checkpoint is null while a snapshot
//     is loaded.
//   - Table: billing_period_sums, billing_state_sums, billing_audits. The sink's own.
//   - Table: billing_readback_lanes, billing_seals_.... The sink's own, in a large ledger.
//
// The last eight rows are named after the sink, in lower case and with _ for -, and go to the schema of the table that is
// first in the file at the first start.
//
// value: in the file, and the column value:
//
//   - any, and without a file: json. A value that is not JSON is in value_bytes instead.
//   - json, the default: jsonb. In _changes it is json, which keeps the store's exact bytes.
//   - text: text.
//   - bytes: bytea.
//
// Previous values come from the table itself, which spares the stores a read for each change. So --history always begins
// with a snapshot, and refuses --snapshot=false.
//
// With "--period 0", keep the changes that are later than a dead letter. If its key's next change has been pruned, the
// letter has no place in the history. It stays and says so, and can only be discarded.
//
// # During the first load
//
// Until every partition has loaded a table, the table has another name: invoices is "unready:invoices". A query or a COPY of
// invoices therefore fails with "relation does not exist", and never returns a part of the rows. "rangefeed status" shows
// how far the load has come. To see the rows so far, or to add an index, a grant or a constraint, use the other name. A
// backup from amid the load restores like any other, and the sink goes on from it.
//
// When the load has ended, the sink waits for the queries and transactions in that database that took their snapshots
// earlier, since those would still see only a part. Then it renames the table. The partition that waits writes nothing
// meanwhile, and says so in its log every ten seconds. On a server with standbys, the sink waits as it does for a new
// column. If the sink is stopped before the rename, the next start of any partition finishes the job.
//
// If you create the table yourself, the sink renames your table in the same way, so its indexes, grants and constraints
// stay. Mind these points:
//
//   - The table's partitions, and the views that read it, get the prefix unready: too. The sink's role must own them, and
//     their names may have up to 55 bytes. Otherwise the sink refuses to start, and you can create the view after the load.
//   - A materialized view of the table is also emptied. Refresh it after the load.
//   - A trigger cannot find the table by its name during the load. Use TG_RELID, or add the trigger afterwards.
//   - Add the table to a publication only after the load. Under a publication of all tables, each subscriber needs a table
//     "unready:invoices" to take the load's rows, and must then copy the loaded table afresh.
//   - A function with a "BEGIN ATOMIC" or RETURN body that reads the table would show the rows so far, and so would a parent
//     of which your table is a partition. The sink refuses to start until you have removed those. Create the function, or
//     attach the table, after the load.
//   - Whatever you create on "unready:invoices" shows the rows so far.
//
// A table that you give up with --drop keeps its unready: name, and so do its views. Drop or rename them yourself.
//
// # Only the sink writes
//
// A trigger named rangefeed refuses every INSERT, UPDATE and DELETE of the rows, the changes and the closed periods that is
// not the sink's, even a superuser's. It lets you update columns of your own, prune as above (with "--period 0", as you
// like), and TRUNCATE, which is noticed. Of the closed periods only the oldest can be deleted, and never the last. Each
// start puts back a trigger that has been dropped or disabled, on your partitions too. Tables that an earlier release has
// written also have a trigger rangefeed_witness, which you may drop.
//
// To put rows back from a backup, say "SET rangefeed.writing = on" in that session. A restore into a new database does not
// need it. A session that says so, like one that disables the trigger, is trusted as the sink is: a row of invoices that it
// alters shows in past states until the next close. If it alters or deletes a change of a closed period, that period's bill
// and all earlier states are errors until you undo the edit. A sink that closes no books finds an altered value or typed
// column after it next connects, and stops until you undo that or run --resend. That cannot send a key that has a dead
// letter. If such keys have rows, and the table does not get its earlier sum back, the resend stops before its last commit.
// Put those rows back, or delete them, and run it again. With --history, a key whose row you delete has no previous value in
// its next change.
//
// # Receipts
//
// A closed period has two digests. The column digest of billing_closed_periods covers the keys, timestamps and values of its
// changes, and equals what "rangefeed audit" prints for as long as the cluster has that history. The close also stores a sum
// over every column of those changes, typed amounts and previous values included. Each bill is compared with that sum as you
// read it, so an edited period gives an error and no bill.
//
//   - From cluster version 5 on, the cluster has each receipt before its close commits. At version 4 the sink sends it just
//     afterwards, and compares none. A period that an early release closed has no receipt.
//   - Receipts belong to one ledger, with its backups and splits, and not to its name.
//   - Backups, their logs and standbys of the cluster carry the receipts. If a restored cluster lacks the latest ones, the
//     sink sends them again from its own copies.
//   - The cluster keeps at least the last 128 receipts whole, and one digest for each 128 before them. The sink's copies are
//     in billing_state_sums, so never prune that table. Only the last 131,072 periods can be proved, which is fifteen years
//     of hours.
//   - The cluster has room for all receipts of about 25 ledgers. Beyond that it drops those of deleted sinks, and then the
//     oldest of the largest ledger. It keeps the definitions of about 1,500 columns for each.
//
// # Changing the file
//
// The file may only grow. The first partition to start with the new one makes the whole change, for all partitions, in one
// transaction: it adds or widens the columns, and fills new ones in, in the history too, so that they show in closed
// periods. If any value there does not fit, nothing is changed. A second, short transaction gives the new columns their
// names, as is described below. Partitions that run with the old file stop at their next commit; restart them with the new
// one.
//
// Every edit of a table's columns reads the table and its history, to check the closed periods' sums and take them anew.
// Readers of the table wait for that transaction, since they must not see a column half filled. It took four minutes
// (journal/billing.md) for ten million rows and as many changes. A query or a transaction that began before a column was
// added would find it null, so on the plain tables too it fails with SQLSTATE 40001. The statistics object TABLE_guard makes
// that check, as does one on each partition if you have partitioned the table; leave them there.
//
// COPY of a table passes that check by. So a new column gets its name only once every transaction that began before it was
// filled in has ended, in that database and on standbys with hot_standby_feedback. Other standbys cancel theirs, as after
// any VACUUM. Until then the sink writes nothing, closes no period, and says in its log what it waits for. An abandoned
// replication slot or prepared transaction holds it up too, until you remove that, and so can a transaction that has written
// to another database of the server. Closed periods answer meanwhile, without the new column. The tables show it as
// unready:NAME, after a column unready: that keeps a COPY of all columns from passing for the new shape. Leave those alone:
// if the sink is stopped, the next start of any partition finishes the edit. The sink's role must own billing_progress too,
// or the database. A subscriber to the tables by logical replication needs a text column unready: beside the new ones.
//
// No widening rewrites a table, which would then be empty to those transactions, and to a backup. So a decimal that gains
// digits after the point becomes a numeric without limits, and a bigint that is to become a decimal needs a new name. Views
// and grants on the two functions survive a new or wider column. PostgreSQL will not change a column's type under a view on
// the table itself, and the sink then says which view to set aside.
//
// A table that is added under a prefix that the sink already reads begins where that prefix did. Any other has a state from
// the end of the period in which its last partition took it on, and a bill from the next period. For earlier ones its
// functions fail. With --history, a key that matches no pattern or a value of the wrong format among its first records stops
// the sink even with --dead-letter. Those settings are fixed from then on, so such letters could hold every period open for
// ever. Drop the table and describe it anew, or if the record is at fault, correct it and use --discard.
//
// # Restoring
//
// Back up and restore all of a sink's tables together, and stop the sink for the restore. It then goes on from the progress
// among them, fills in any column that is newer than the backup, and closes again whatever periods were lost. To put a
// backup into tables that are there, empty them with TRUNCATE, and not with DELETE.
//
// If the backup is from before a discard, the sink repeats the discard by itself.
//
// The progress names the last row that each partition has written to each table, the last that it has deleted, one old row,
// and its last change. A table that lacks one of those has been emptied, restored alone, or not restored yet. The two
// functions then fail, and the sink stops before it writes. To mend a table of rows, empty it and start each partition once
// with "--resend TABLE"; its states are errors until all have finished, or if it was not emptied, until the next close. If
// the sink's hold lapses amid the resend of a table that lacked none of those rows, its next start gives the resend up, so
// that the states answer as they did before it, and exits with code 3. A key that has a dead letter, or whose version at the
// checkpoint was discarded, is not sent, since the store no longer has the version that the table should. The table's states
// are then errors until the next close, and a row that such a key has lost must come from a backup. A table of changes can
// only come from a backup, and the sink passes it only if it has the sum of each closed period's bill. A progress that is
// older than the closed periods or the history, if only by a replay, stops the sink too, and a period that ends above it has
// no answers. The marks do not find other rows that somebody has altered, which a close does.
//
// A table from another backup may happen to have all of those marks. So once a table or its history is in another file than
// at the last close, as after any restore, TRUNCATE or "VACUUM FULL", each state is given only if that close's state still
// adds up. That costs each call a scan of the table, until the next close. The sink then works out every typed column from
// the values again, once, and stops if one differs. It writes nothing meanwhile. If a column that it once filled values into
// is null in every row, both functions fail until it has looked. Until then each answer is also held to a sum of all its
// columns, which its close took, or the last edit of the file. So a sound backup answers without a sink, at the cost of one
// more scan, and one with an earlier column of the same name does not. A backup from an earlier release has no such sums,
// and answers once the sink has run.
//
// A sink without --history, or with "--period 0", has no closes to go by. It keeps sums over the timestamps, values and
// typed columns of each table's rows instead, and stops if a table does not have them. It reads each table for that whenever
// it connects, which takes some seconds for a million rows. A table of 100,000 rows or more is read in the background, while
// the sink writes, and a sink with --until exits only once that is done. After a TRUNCATE, a rewrite or an edit of the
// columns, the sink reads the table before it writes.
//
// # The user's own constraints and columns
//
// You may create the tables yourself, empty and owned by the sink's role (give key the collation "C"), and add indexes,
// triggers, and columns that have defaults or are generated. The sink looks at the tables whenever it connects, and refuses
// with the reason what could not work.
//
//   - CHECK, "NOT NULL", a trigger that raises, a foreign key to or from a table of your own: A change that breaks it is
//     refused, with its key. An exception in another language than SQL or PL/pgSQL (class 38) may pass, so the sink first
//     tries again for a minute.
//   - A trigger, rule or policy that skips a write, or alters one of the sink's columns: The sink reads back what it wrote,
//     and refuses that change with its key. If that befalls a new column's filling in, the edit is refused.
//   - A trigger that writes to the sink's tables: It may update columns of your own, and prune. Anything else is refused by
//     the guard, and so is the change that fired it.
//   - UNIQUE or EXCLUDE: Must be DEFERRABLE, unless it includes key: a transaction may swap two rows' values, and PostgreSQL
//     otherwise checks row by row.
//   - A foreign key between the sink's tables: Must be DEFERRABLE, and added once the snapshot is in. It is refused with
//     --dead-letter.
//   - Either of those two, with --partition: Refused, because each partition moves at its own pace.
//   - A table that inherits from one of the sink's: Refused, and the two functions fail, because no guard reaches its rows.
//     Use declarative partitions.
//   - Row-level security: The two functions fail for a role that it applies to, since a past row comes from a later change
//     that the policy may hide. Give such roles a "SECURITY DEFINER" function that filters the answer.
//   - Another type for a typed column, or a column that you drop and add again: The sink gives it its type back and fills it
//     in: for a new type at its next transaction, and otherwise at its next start. Until then the table has what you left
//     there, and a bill that it would alter is an error.
//   - A publication of the history: The sink updates that table for a new column or a replay, and stops if it has no replica
//     identity. Make a unique index on "(ts, key)", and name it in "REPLICA IDENTITY USING INDEX".
//   - A foreign key that cascades into the sink's tables: Refused.
//   - A nondeterministic collation on key, or on a unique index of it: Refused, at each commit too, because two keys could
//     share a row.
//
// The sink defers every deferrable constraint to its commit, when the tables are in a state that the store has had. If the
// store's data breaks one there, the sink stops, even with --dead-letter, because no one change is at fault. It names the
// keys for UNIQUE and for a foreign key of its tables, and otherwise gives PostgreSQL's detail. A table that has a
// constraint, an index, a default or a trigger of yours is offered every version of a key, so what it refuses does not
// depend on how far the sink was behind. That costs a round trip for each further version of a key among those that are
// applied together. With --history, a letter whose key has changed since is tried on the table too, over the key's present
// row, and rolled back. So a trigger that turns older versions away must be disabled for that replay.
//
// PostgreSQL also refuses a zero byte in text, \u0000 in jsonb, and a key too long for an index (about 2,700 bytes after
// compression). A database in SQL_ASCII refuses JSON with an escape such as \u00e9. Since jsonb writes numbers out in full,
// the sink refuses JSON for it whose exponents add up to more than 8,388,608.
//
// # Limits
//
//   - Under a statement_timeout, the sink makes its statements smaller. It lifts the timeout for the jobs that cover whole
//     tables and cannot be split: the check of the tables as it connects, closing a period, and a change of the tables file.
//     That change holds up readers, so the timeout still bounds its waits for locks.
//   - A row has room for about 8,000 bytes, a typed column takes up to 24, and a history has each column twice. So 150
//     columns always fit, or 300 without a history. A new table, or a new or wider column, is refused if a change might not
//     fit the history. Without a history, a row that is too wide is refused: take some columns out of the file then, and
//     start the sink with --drop for each.
//   - The files that the URL names, such as sslrootcert, are read for each connection.
//   - PostgreSQL has no year 0, so a date in that year is stored as 1 BC, which is the same day.
//   - A new copy of the sink ends the old one's sessions, which may hold row locks. Run all copies as one role, and connect
//     directly or through a pooler in session mode.
//   - If the server falls silent, the sink asks every few seconds where its URL now leads, on a second connection, and
//     follows a standby that has been promoted. It also connects again, after about ten seconds, if its session is there and
//     waits for the sink, as when a firewall has forgotten the connection. Each time that befalls a statement of over 8 KiB,
//     the next such gets twice as long, since the link may only be slow.
//   - The acknowledged checkpoint is as durable as your commits. If a failover loses some, the sink reads them again and
//     closes their periods again, provided that they are still within the retention. What the running copy has discarded, it
//     discards again. If it loses even the start of the running copy, that one exits, and the next does so.
package postgres
