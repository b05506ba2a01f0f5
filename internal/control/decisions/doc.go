// Package decisions keeps the log of decisions: the stamps of logged transactions, and guards.
// journal/the-log-of-decisions.md says why it is built so.
//
// # How
//
// Each epoch of the oracle writes a segment of its own, which is numbered batches. Every control node has a [Keeper]
// with a [Copy] of all segments, in memory and in files. The oracle's [Writer] sends each copy what it lacks.
// A segment has one writer, so two copies differ only in how far they have come, and none is ever cut back.
//
// A transaction is stamped only by the epoch in which it began. So a new oracle stamps at once. Meanwhile it shuts out
// its predecessor, takes the longest copy of that one's segment, passes it on, and records in etcd where it ends.
// Only the questions about earlier transactions wait for that.
//
// # Invariants
//
//   - A batch is durable once most nodes have synced it, each before it knew of a later epoch.
//   - A segment ends at or after its last durable batch. Until that is certain it stays open, and gives no verdict.
//   - A node that has started may have an old disk. It bears witness to the end of an earlier segment only once that
//     segment's writer has brought it up to date, or together with all other nodes.
//   - A copy lacks none of a segment's batches below its head, unless they are settled.
//   - A verdict is sure only if the transaction began in this timeline, and nothing that could hold its stamp is missing.
//
// Copy and the functions on the record are pure.
//
// # What the log is for
//
// The checkpoint normally waits for the leader of every range. Among hundreds of stores on shared machines, some store is
// always slow, and every consumer waits for that store. With the log of decisions switched on, a slow store delays only its
// own transactions.
//
// Control switches the log on by itself in a cluster of 32 stores or more, and off again below 24.
//
// # Switch the log on or off
//
// You can switch at any time, and no node needs a restart. The log needs cluster version 4, so it stays off until you
// finalize an upgrade.
//
//		rangefeed decision-log shadow   # log and check, but leave the checkpoint as it is
//		rangefeed decision-log on       # let the log move the checkpoint
//		rangefeed decision-log off
//		rangefeed decision-log auto     # go by the number of stores again
//		rangefeed decision-log          # show the mode
//
//	  - Mode: off. Commits wait for control's disks: No. The checkpoint waits for every store: Yes.
//	  - Mode: shadow. Commits wait for control's disks: Yes. The checkpoint waits for every store: Yes.
//	  - Mode: on. Commits wait for control's disks: Yes. The checkpoint waits for every store: Only where the log cannot help.
//
// Transactions that begin about a second after a switch follow the new mode. "rangefeed status" shows the mode unless it is
// off. A mode that you have chosen stays, whatever the number of stores. After a rebuild of control, and in a standby or a
// cluster that was restored from a backup, the mode is auto again. A standby keeps the log off until it is promoted.
//
// A smaller cluster gains too if its stores share their machines with other tenants. Before you switch the log on there, see
// what it would gain in shadow. It gains little if your writers commit in two phases, as TiKV's clients do.
//
// # What the log costs
//
//   - A sequenced commit: It also waits for one round trip between control nodes, and for a sync on two of their three
//     disks. Give control quick disks.
//   - A two-phase commit: A range's first lock in a while waits for the oracle. That ends five seconds after the last
//     sequenced commit.
//   - Each capture node: It needs about half as much CPU again, and syncs about 16 bytes for each commit before it delivers
//     that. While its disk is slow, its checkpoint waits for the stores.
//   - Each control node: It writes about 32 bytes for each commit to the folder decisions of its directory, and keeps the
//     last few seconds of that in memory.
//   - The oracle's network: For each commit it sends about 32 bytes to each of the other control nodes. At 250,000 commits a
//     second, that is 16 MB/s.
//   - The other control nodes' network: For each commit, one of them sends 16 bytes to each capture node, or 8 in shadow. At
//     250,000 commits a second and with twelve capture nodes, each sends 24 MB/s.
//   - A change of oracle: Transactions that began before it are dropped once, and our own writers send them again. The
//     checkpoint goes on as soon as the new oracle has ended the old log.
//   - An outage of control: A part that has lost its leader stays locked until control is back.
//
// # How it works
//
// In a sequenced commit, each leader locks its part and votes, and the oracle answers with a stamp, which is the commit
// timestamp.
//
//  1. A store marks a part as logged if the transaction began while the log was not off. The mark is replicated with the
//     lock. If the parts of a transaction differ in that mark, the oracle drops the transaction.
//  2. The oracle puts its stamps into a batch, and two of the three control nodes sync the batch. Only then do the stores
//     and the capture nodes hear of it. From that moment the transaction will commit. The oracle sends a small batch to the
//     capture nodes itself. A batch of more than about 300 commits reaches them from the other two control nodes, and the
//     oracle only says that it is durable.
//  3. Capture joins the stamps with the parts, which it has had from the leaders since they were locked. It need not wait
//     until the stores have applied the commit.
//  4. The writer is answered once a store has replicated the commit, just as without the log. So no acknowledged commit
//     depends on control's disks.
//
// A logged part that loses its leader or its session asks the oracle for a verdict. The oracle first bars the transaction
// from getting a stamp, and then searches the log. The part commits if the log has a stamp, and otherwise rolls back. It
// does not wait for the transaction's other ranges.
//
// # Two-phase commits and guards
//
// Two-phase commits are not in the log. So before a range takes a two-phase lock, its leader has the oracle log a guard,
// which tells capture to wait for that range. A guard lasts for 250 ms at first, and is renewed for a second at a time while
// the range has such locks.
//
//   - Two-phase traffic: Any, while the log is off or nobody makes sequenced commits. What a prewrite waits for: Nothing.
//     What the checkpoint waits for: Every store.
//   - Two-phase traffic: Now and then on a range. What a prewrite waits for: One round trip to the oracle, with its sync.
//     What the checkpoint waits for: That range's leader, for 250 ms.
//   - Two-phase traffic: Steadily on up to about forty ranges of a store. What a prewrite waits for: Nothing, after the
//     first. What the checkpoint waits for: Those ranges' leaders.
//   - Two-phase traffic: On eight or more new ranges of one store within a second, or steadily on over a hundred. What a
//     prewrite waits for: Nothing. The store keeps one guard of all keys, until fewer than three new ranges a second need
//     one. What the checkpoint waits for: Every store.
//
// A guard never holds a range's resolved timestamp back. If a lock outlives its guards, as it may under a new leader, the
// store says so, and the checkpoint waits for every store for a second.
//
// The stores count their guards in rangefeed_store_guards_total, and the prewrites that waited for one in
// rangefeed_store_guard_waits_total. journal/guards.md has the reasons.
//
// # Faults
//
// What happens, and what the log does:
//
//   - One control node is down or slow: The other two sync the batches. A capture node that has waited about 40 ms for that
//     node's batches takes them from another, and misses none.
//   - A capture node is slow: Nobody waits for it. If it falls seconds behind, it misses batches, and its checkpoint waits
//     for the stores until it has caught up.
//   - The oracle changes: The new oracle stamps new transactions at once. Meanwhile it shuts out the old one, and takes the
//     longest copy of the log from the other nodes. Only verdicts on earlier transactions wait for that.
//   - A control node restarts, even with an old, empty or damaged copy: The oracle sends it what it lacks. Until then the
//     node does not count as up, so no permit is given for another.
//   - The oracle is lost before that node has caught up: The lost one may have the only copy of some stamps, so the parts
//     that were in doubt stay locked until it answers, and hold the checkpoint. All other transactions go on. After five
//     seconds "rangefeed status" names the node. If its disk is lost too, start it on an empty directory. The log then
//     ends without it, in a new timeline, so that consumers' positions are checked against the stores.
//   - All nodes lose power: The log is read from the disks, and every delivered transaction commits.
//   - A range has no quorum: Nothing is settled, so the log grows. At 512 MiB it is suspended: new transactions are not
//     logged until the range is back and the log has shrunk.
//   - Disks of control or of the stores are set back: A transaction from an earlier timeline also asks its other parts. It
//     commits if one of them has. If all are still locked, the part with the lowest key goes by the log, and the others
//     follow that part. So the transaction stays atomic, however often control is restored.
//   - Control's disks are lost: Each capture node syncs a stamp to its folder stamps before it delivers the change, and keeps
//     it until the stores have committed it. The rebuild takes the stamps from there, and waits for every such node.
//
// One case is worse than without the log. If control's disks are lost and a capture node loses its disk too, a transaction
// that it has delivered may roll back. Its writer was never told of a commit. A consumer that has taken it is refused with
// history_diverged, and must reload.
//
// # Metrics
//
// Each name begins with rangefeed_control_decision_log_. The join has metrics of its own.
//
// Metric, and meaning:
//
//   - mode: 1 for the present mode, which may also be suspended.
//   - bytes: The memory that this node's copy takes. At 250,000 commits a second it is about 30 MiB, and it grows while a
//     range has no quorum.
//   - sync_seconds: How long two nodes take to sync a batch, which is what the log adds to a commit. If it is long, look at
//     control's disks and at the oracle's network.
//   - batches_total: The batches that this node has taken.
//
// # Test with the log
//
//	rangefeed verify --decision-log switching    # or shadow, or on
//	rangefeed bench --decision-log on --stalls store=30ms
//	RANGEFEED_TEST_DECISION_LOG=shadow make test  # for every cluster of processes that a test starts
//
// The copies and their failover are in internal/control/decisions, the batches and bars in internal/sequence, and the
// verdicts' use in internal/store/parts. journal/the-log-of-decisions.md has the reasons and the measurements.
package decisions
