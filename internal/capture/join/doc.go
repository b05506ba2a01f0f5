// Package join works out a checkpoint that is ahead of the frontier. It joins the parts that leaders
// send as they lock them with the oracle's log of decisions, so no single store can hold it back.
//
// Whatever the join lacks, it waits until the frontier has passed. So it needs no catch-up, and
// knows nothing of ranges or their leaders.
//
// # Invariants
//
//   - Every change at or below the position has been joined, or has arrived from a store.
//   - Changes are joined in order of their timestamps, and only up to the position that comes with them.
//   - The position is at most MaxLead ahead of the frontier.
//   - Each change above the frontier and at or below the position is compared with what the stores send.
//
// The package has no goroutines, clock or I/O, and is not safe for concurrent use.
//
// # The join and the frontier
//
// The join is how a capture node uses the log of decisions to give a checkpoint that waits for no single store. It runs only
// while that log's mode is shadow or on.
//
//	leaders ── parts, as their locks are proposed ──┐
//	                                                ├─► join ─────┐
//	oracle ─── stamps and guards, once durable ─────┘             ├─► checkpoint = the later of the two
//	leaders ── commits and watermarks ────────────────► frontier ─┘
//
// The frontier remains the foundation. Whenever the join lacks something, it waits until the frontier has passed that point.
// So a fault can take the gain away for a few seconds, but the checkpoint is never later than it would be without the join.
//
// # How a change is joined
//
//  1. A leader proposes the locks of a transaction's part, and gives the part the next serial number of that store's present
//     start.
//  2. The leader sends the part's changes to every capture node, each of which gets the keys of its own shard. The vote to
//     the oracle waits until the store has sent the part, unless it is the capture node that is slow to read.
//  3. The oracle stamps the transaction with its commit timestamp, and logs the stamp with the store, the incarnation and
//     the serial of each part.
//  4. Capture reads the log in order. It gives each stamped part its timestamp, delivers the changes, and moves the
//     checkpoint to the end of the log.
//
// When the oracle changes, capture asks the new oracle for the last batches of the old one, and goes on without a gap. That
// works if the old oracle was logging to the end, and if the new oracle is its direct successor. For that purpose, an oracle
// that stops logging first writes that into the log.
//
// A part is named by its serial, and not by its transaction, because a writer can send two different parts under one name.
//
// # What holds the join back
//
// The metric rangefeed_capture_join_held_seconds_total counts the time for each cause.
//
//   - Cause: log. The join waits: For the log's next batch. This is the healthy state. Until: The batch comes.
//   - Cause: part. The join waits: For a part that has been stamped, but has not arrived. Until: The part comes, or the
//     frontier passes its stamp.
//   - Cause: guard. The join waits: For a range that has two-phase locks. Such commits are not in the log, so the join goes
//     only as far as that range is resolved. Until: The range is resolved to the end of its guard, which lasts a second at
//     most.
//   - Cause: lead. The join waits: Because it is five seconds ahead of the frontier. Until: The frontier moves.
//   - Cause: blind. The join waits: Because it may have missed a guard or has run out of memory. That follows a start of the
//     node, a gap in the log, and a catch-up of over 30 seconds. Until: The frontier is a second past that point.
//
// The limit of five seconds means that the feed still stops while a range has no quorum. Without the limit, the stores would
// have to count everything that consumers took during the outage before those consumers could go on.
//
// # What still waits for the stores
//
// These keep to the frontier, and because:
//
//   - Feeds with before=true in commit order, and so sinks with row filters or Debezium's format: Only a store that has
//     applied a commit knows which value the commit replaced.
//   - A backup's log, and any Go reader that sets Options.Confirmed: A change that no store has applied yet is lost if all
//     control nodes lose their disks. Its writer has not been answered either.
//   - Snapshots, audits and replays from the stores: They read the stores.
//   - The horizon, the settled timestamp and placement: They are about the stores.
//
// In mode on, "rangefeed status" gives both ages for each capture node, as in "12ms (stores 840ms)". In its JSON, checkpoint
// is the frontier, and joined is present while the join is further.
//
// # The comparison
//
// The stores still send every commit. In both modes, capture compares each change that the join has passed with what the
// stores send later, by timestamp, key and value. A change that only one side has is a broken promise. The capture node then
// does the following, and goes on serving from the stores alone.
//
//  1. It logs an error, adds a line to the file broken-promises in its directory, and raises
//     rangefeed_capture_broken_promise. "rangefeed status" shows BROKEN, and bench and verify fail.
//  2. It turns its join off. The join stays off until you delete that file and restart the node.
//  3. If the join had moved the checkpoint, it drops its log of changes up to that checkpoint, so that readers get those
//     changes from the stores.
//
// The node first asks control whether the timeline has ended, which takes half a second. A restore or a recovery may undo a
// stamp, and that is no broken promise. Consumers that took such a change get history_diverged, as after any other loss.
//
// A node that restarts does not compare the changes that it had joined in the last moments before the restart.
//
// # See the gain before you switch it on
//
//  1. Run "rangefeed decision-log shadow", and leave it under your real load.
//
//  2. Compare the age that the checkpoint would have had with the age that it has:
//
//     histogram_quantile(0.99, sum by (le) (rate(rangefeed_capture_join_age_seconds_bucket[10m])))
//     histogram_quantile(0.99, sum by (le) (rate(rangefeed_capture_join_frontier_age_seconds_bucket[10m])))
//
//  3. If the two are close, look at rangefeed_capture_join_held_seconds_total. Writers that commit in two phases show as
//     guard.
//
//  4. If rangefeed_capture_join_shed_total rises, the join has given up something that it needed, for want of memory. Raise
//     --memory.
//
// The other metrics of the join also begin with rangefeed_capture_join_.
//
// Metric, and meaning:
//
//   - lead_seconds: How far the join is ahead of the frontier.
//   - changes_total, differences_total: The changes that were joined and compared, and the differences, of which there must
//     be none.
//   - decisions_total, late_parts_total, part_frames_total: The stamps read, the parts that came after their stamps, and the
//     frames of parts.
//   - bytes: The join's memory.
//
// # Limits
//
//   - For each: capture node. Limit: An eighth of the heap, of which a quarter is for parts that have no stamp yet. When it
//     is reached: The older frames keep only those parts. If that is not enough, the oldest are given up, and the join
//     waits for the frontier to pass them.
//   - For each: part. Limit: Fifteen seconds without a stamp. When it is reached: The part is given up.
//   - For each: stream of parts. Limit: 4 MiB unsent on the store. When it is reached: The store discards the oldest, and
//     counts them in rangefeed_store_discarded_parts_total. No commit waits for capture.
//
// Every capture node reads every decision, however many shards there are. At 250,000 commits a second from 400 stores, the
// join takes about 0.1 cores for that, and 0.2 cores in all with six shards, not counting the network. "go test
// ./internal/capture/join -run - -bench FullLoad" measures it, here on a 2.8 GHz Xeon.
//
// The core is internal/capture/join, and journal/the-join.md has the measurements and the designs that lost.
package join
