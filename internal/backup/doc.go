// Package backup drives a cluster's stores through a backup or a restore. It runs in the operator's command.
//
// The stores move the rows themselves, and keep nothing between calls. So a split, a merge or a failure only
// means that the rest of a span is sent to its new leader. Package archive owns the files.
//
// # Backups and the log
//
// A backup without a manifest is unfinished, and is never restored. The command gives up after ten minutes without progress.
// A backup takes at least three seconds, for its timestamp to be settled.
//
// A new log begins at the location's latest backup, if the cluster still has that history. Otherwise it begins now, and is
// of use from the next backup on. Partition 0 also keeps the ids of all transactions, which it gets from the stores. If
// those do not answer within three seconds, it commits the changes, and adds their ids to a later segment. The sink
// acknowledges a segment only once it has found it beside its data and the segment before. If the directory is unmounted,
// the sink exits, and goes on when you start it with the directory back. A log whose partitions are over a minute and a
// whole segment apart fails "backup check", and needs "restore --at". prune removes an unfinished backup only once its
// command has been silent for an hour.
//
// # Restores
//
// The command first checks that every file is there, and refuses a cluster that has ever been written to, or whose horizon
// has passed the backup. A backup may have any age. But a cluster's horizon starts to move once that cluster is as old as
// control's --gc-ttl (4h), so begin the restore before then. Until the restore has ended, the cluster refuses transactions,
// feeds and audits, and status is not ready. Each replica builds tables from the backup's files, so each file is read three
// times. Then the log's changes are loaded. Finally each replica counts every version that it holds, and the cluster serves
// only if the counts and digests equal the files'.
//
//   - While one of a range's replicas is away, full or being moved, that range's rows go through Raft's log instead, which
//     is slower. The command warns of that. It does not end until every replica has counted its versions, so start a store
//     that is down, or add one to replace it.
//   - If the original was set back to snapshots of its disks, its id stays the same, and the location keeps the backups and
//     the log of the lost history. Those can still be restored, but are never joined to a later log.
//
// # A switchover
//
//  1. demote waits until a standby is up to date, and has the history that each named consumer needs. It also waits for the
//     sinks' loads and named rolling snapshots that began before the standby's backup. Until then it changes nothing.
//  2. It ends the primary's history at a final timestamp, about three seconds ahead. Transactions in flight commit at or
//     below that, or not at all.
//  3. It waits for the log, or a backup, to reach the final timestamp, and records the demotion in the location, with the
//     transactions' ids and what control knows of the sinks.
//  4. promote loads the rest of the log, has the stores count it again, records the promotion in the location, and opens the
//     standby. "rangefeed standby" then exits with 0.
//
// The demoted cluster refuses reads and writes, through restarts and failovers too. Its feeds deliver every commit and a
// checkpoint at the final timestamp. They then send only heartbeats, with the cause demoted, and it refuses audits beyond
// that timestamp, which is also what /v1/now answers. So a consumer that is left on it cannot close a period short. After
// step 3 it lets no Kafka or webhook sink commit, no sink make a new discard, and no existing name begin a snapshot, since
// the standby would not know of those. Step 3 gives such sinks five seconds to reach the end. One that has not done so goes
// on with the new cluster.
package backup
