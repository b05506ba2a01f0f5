// Package publisher streams the changes of the ranges that a store leads.
//
// # Promises
//
//   - A subscription sends each key's versions above its start oldest first,
//     and skips none.
//   - A watermark follows every change that it covers, of every live subscription.
//   - Writers never wait. A subscriber that stops reading costs a fixed amount.
//   - Every catch-up that finishes moves its subscriber on, even if the
//     subscription is dropped or the range is lost straight afterwards.
//
// A commit costs a map lookup and a copy per subscriber, and a watermark costs
// nothing per range unless the range lags. On the stream it has a fixed size.
//
// Core is the logic, with no goroutine, clock or I/O. Server is its shell.
//
// # From store to capture
//
// This is the path between a commit on a range's leader and capture's checkpoint. The wire format is proto/stream.proto.
//
//	store                                                  capture
//	replica ─► publisher ── one stream: frames ──────────► subscriber ─► changes
//	              │      ◄─ subscribe(span, from) ───────      │
//	             scan                                       frontier ──► checkpoint
//	              │
//	           history ◄─── bounded calls ───────────────── backfill ──► replays, snapshots, `before`, audits
//
// Package, and job:
//
//   - internal/store/publisher: Turns what a store leads and commits into frames, and runs catch-ups.
//   - internal/capture/subscriber: Subscribes to what the stores claim, and checks what they send.
//   - internal/frontier: Maps keys to resolved timestamps. Control uses it too, for the horizon.
//   - internal/capture/join: Runs the checkpoint ahead of the frontier, from a second stream, while the log of decisions is
//     on.
//   - internal/store/recent: Keeps each replica's last few seconds of changes in memory.
//   - internal/store/scan: Reads old changes in bounded steps, under one budget per store.
//   - internal/store/history, internal/backfill: Server and client for reads that bypass the stream.
//
// # The stream
//
// A watermark is a store's promise that the ranges which it leads will have no more commits at or below a timestamp.
// Capture's frontier maps each span of keys to the latest such timestamp, and the least of those is the checkpoint.
//
// A capture node has one stream to each store. A frame holds changes, then events, then perhaps a watermark, and is read in
// that order. Frames are numbered; after a gap, or an end of any kind, capture reconnects. A range's life on the stream:
//
//   - Event: GAINED. Meaning: The store leads the range. Capture then: subscribes from the frontier of its keys, under a new
//     generation.
//   - Event: PROGRESS. Meaning: A slice of the catch-up is complete. Capture then: moves those keys to the slice's end.
//   - Event: LAGGING. Meaning: The range is far behind the store's others, and watermarks no longer cover it. Repeated as it
//     advances. Capture then: moves those keys only as far as these events say.
//   - Event: LIVE. Meaning: The catch-up or the lag is over. Capture then: moves those keys to where the range was resolved,
//     and puts them under the store's later watermarks.
//   - Event: SPLIT. Meaning: The parts have inherited the subscription, even in mid-scan. Capture then: follows the parts.
//     There is no scan.
//   - Event: MERGED. Meaning: If both halves were live here, the whole is. Capture then: follows it, or else subscribes
//     again.
//   - Event: DROPPED. Meaning: Capture read too slowly. Capture then: subscribes again, once it has read this far.
//   - Event: TOO_OLD. Meaning: The horizon has passed the catch-up. Capture then: stops with an error; it never skips.
//   - Event: LOST. Meaning: The store no longer leads the range. Capture then: leaves those keys where they are.
//
// Why it is safe. Everything a store sends is a fact, even after it is deposed: a change was committed, and a watermark was
// confirmed by a quorum. Each subscription starts at or below what capture already has, and sends each key oldest first with
// nothing skipped. Any interleaving of such sequences has its first arrivals in order, so capture never has to cancel a
// subscription or sort out which one a change came from. The highest (version, term) decides only whose watermark a span
// follows.
//
// The one check on each change is a comparison with the store's last watermark. Only a change at or below that is looked up
// in the frontier. If its span was already resolved past it, capture stops with a broken promise.
//
// Messages. A watermark is one timestamp, however many ranges lag (journal/laggards.md). Changes wait for the next
// watermark, so a calm store sends one frame per watermark. While a capture node has an order=key reader it asks for them at
// once, at most every 2 ms. A store with nothing to say sends an empty frame every 300 ms, however busy its loop is. Capture
// redials, and logs it, after three seconds of silence. Time for which capture itself was paused does not count.
//
// # The stream of parts
//
// While the log of decisions is not off, a capture node opens a second stream on the same connection, for the join. The
// stream begins at the present, and has no catch-up. A frame holds parts with consecutive serials. It has the changes that
// are in the node's shard, and one size for every part, so a part with no key in the shard costs one byte.
//
// A store sends a frame just before a message to the oracle, so frames come at the pace of votes. Most parts have left by
// the time that their locks are replicated. If a part has not, its vote waits for a millisecond. Otherwise a store that
// stalled between the vote and the part would hold the join.
//
// # Previous values
//
// While a capture node asks for them, a leader notes the key and timestamp of each commit in that node's shard. At the next
// watermark, or once 2 KiB of keys have gathered, a lookup reads the values that they replaced, from a snapshot and beside
// the loop. One read serves all the nodes that ask, and nothing is noted while none does. A lookup reads its keys one by one
// while they are in memory. When one has to wait for the disk, it starts more readers, called lanes, so that their waits
// overlap. The lookups that feeds ask for do the same.
//
// The values follow their changes in a later frame. No watermark waits for them, so a slow disk delays only feeds with
// before=true. Instead a frame says what is owed: the lowest timestamp whose value is still being read. Capture's log of
// previous values stays below that.
//
// A value is sent only if the snapshot has the change itself, above the horizon. Then it has the version before it too,
// whatever has happened to the range since. So splits, merges and elections need no care here. Any value may be left out,
// and catch-ups have none: a feed looks up what it lacks. See journal/previous-values.md.
//
// # Catch-up
//
// A catch-up sends a new subscription the changes that it has missed. A range with no write above the subscription's start
// is live at once, with no read.
//
// From memory. Every replica, follower or leader, keeps the changes that it has applied in the last ten seconds, in up to 64
// MiB for the whole store. It knows exactly from which timestamp that is complete, through splits and merges. A subscription
// from there or later is sent what it has missed and is live in the same turn. That covers a new leader, a dropped range and
// a short break in a stream. It does not reach back past a restart, a snapshot, or a change of over 128 KiB. See
// journal/recent-changes.md.
//
// From disk. The others wait for a scan: one step of at most 1 MiB of work over up to 64 ranges, with a snapshot of its own,
// against which it checks the horizon. Scans alternate between the shortest gaps and the longest, and take only the longest
// while the stream has a backlog. Neither subscriptions nor the steps of a scan queue behind a busy store's other input.
//
// A gap over 30 seconds is cut into at most about eight slices of time, each ending in PROGRESS. The last slice has no end
// and hands over key by key: a commit to a key that the scan has passed is sent at once, and one to a key ahead is left for
// a later step's snapshot. So nothing is held for a slow reader, neither a snapshot nor a slot nor a backlog of commits.
//
// Each block on disk records when its versions were written, so a scan reads about one block per change whatever the size of
// the range. journal/catch-up.md (journal/catch-up.md) has the measurements.
//
// # Limits
//
//   - For each: subscriber. Limit: 16 MiB of live changes. When it is reached: a range that commits is dropped; one that is
//     behind already, only at 32 MiB.
//   - For each: subscriber. Limit: 2 MiB of unsent catch-up from disk, and as much from memory; or as much as it has of live
//     changes, up to 16 MiB each. When it is reached: it gets no more of that kind.
//   - For each: subscription. Limit: 8 MiB from memory. When it is reached: it gets a scan.
//   - For each: turn of the loop. Limit: 1 MiB of catch-up from memory, and the rest of one subscription. When it is
//     reached: the others wait for the next turn.
//   - For each: subscriber. Limit: 65,536 unread events, plus two per range. When it is reached: its stream ends.
//   - For each: subscriber. Limit: as much of unsent previous values as of one kind of catch-up. When it is reached: further
//     ones are left out.
//   - For each: store. Limit: 8 lookups of previous values at once, and 4 MiB of keys waiting for them. When it is reached:
//     further commits go without.
//   - For each: store. Limit: 64 more lanes for lookups of recent changes, and 32 for older ones. When it is reached: a
//     lookup goes on with the lanes that it has.
//   - For each: store. Limit: 256 subscribers. When it is reached: further streams are refused.
//   - For each: store. Limit: 2 catch-up scans at once. When it is reached: the rest wait, in memory that does not grow with
//     the gap.
//   - For each: store. Limit: 8 reads of history at once, which together get one core (half of one below four cores).
//     Waiting for the disk does not count as work. When it is reached: calls wait.
//
// # What holds the checkpoint
//
// The runbook lists the causes that capture reports. catching_up also covers frames that are still queued, and stalled means
// that a store is heard but its watermark stands still.
//
// A capture node cannot tell a dead leader from one that it is cut off from, so it asks control. A leader that cannot
// confirm its quorum gives no_quorum, and capture says the same of one that it does not hear, until a control node that
// hears the leader has answered, which takes a second or two.
//
// A capture node logs "the checkpoint is behind" when it is two seconds old by the oracle's clock, and every ten seconds
// until it has caught up. The line gives the cause, the range, the store, and a sentence that tells more cases apart than
// the cause does. It also counts the streams opened, and the ranges claimed and dropped, since the trouble began or the last
// line.
//
// # What each checkpoint waited for
//
// A capture node charges the time from each checkpoint to the next to the store that was last, and divides it among that
// store's steps.
//
// Step, and the wait was for:
//
//   - fence: The store's next fence. This is nearly all of an idle cluster's time.
//   - stamps: The oracle's answers to the store's votes on sequenced commits.
//   - quorum: The followers' confirmation that the store still leads.
//   - lock: A lock, a write that was being replicated, or a merge.
//   - stream: The watermark's way to capture, as far as that took longer than for the watermark before.
//   - leader: A range's new leader, or a catch-up. The store that is named is the old leader.
//
// The status and the page show the last 10 to 20 seconds, and bench shows each window. The metric
// checkpoint_long_wait_seconds_total names the store of each wait of 100 ms or more, not counting the first 250 ms for a
// fence.
//
// Three more metrics tell you whether the whole cluster is slow, or only a few of its stores:
//
// Metric, and what it shows:
//
//   - rangefeed_capture_stores_behind_seconds: How far the watermarks of 50%, 90% and 100% of the stores are behind the
//     newest one. If only the figure for 100% is large, a few stores hold the checkpoint.
//   - rangefeed_capture_usual_store_wait_seconds: The steps for which the quickest 90% of the stores wait.
//   - rangefeed_node_stall_seconds: How late a node of any role wakes from a timer. For example, if a tenth of its wakings
//     are over 30 ms late, then its machine is short of CPU for about a tenth of the time.
//
// # Reads of history
//
// backfill sends each store the parts of a span that the directory says it leads. The store reads only ranges that are
// resolved far enough, does one step, and lists what it left: unread, unresolved or led elsewhere. The client asks again for
// exactly those parts. An answer is taken whole or not at all, so through any splits, moves and failures each change is read
// once, and counts and digests add up.
//
// A rolling snapshot sweeps the stores: it asks many at once for the rows that have not changed between the snapshot's
// timestamp and the feed's checkpoint. The row of a key that has changed is the value that its first change replaced, which
// the feed looks up.
//
// # Tests
//
// internal/lab/streamtest joins both ends over a model of the stores. It checks order and completeness after every frame,
// under seeded splits, merges, elections, broken streams, collection and limits of a few bytes:
//
//	go test ./internal/lab/streamtest -run Random -seeds 2000
package publisher
