// Package capture is the role that turns the stores' streams into the feed.
//
// A change passes through its packages in this order:
//
//	subscriber  one stream per store, and the checkpoint that they add up to
//	join        a fresher checkpoint, from the log of decisions
//	pending     changes that wait for the checkpoint, in memory or spilled
//	log         changes in the feed's order, in segments on disk
//	shard       those two under one budget, and the sealing between them
//	cursor      one reader's place in the log, the pending set or the stores
//	previous    the values that changes replaced, kept once for all readers
//	serve       HTTP and gRPC, and the merging of shards
//
// The feed is a function of the stores' history alone, so capture nodes know
// nothing of each other's state, and a node's directory may be lost at any time.
//
// # The parts
//
// A capture node follows every store, puts their changes in order, and serves the feed. This comment is about what happens
// between the streams and the socket, and what that means for running one.
//
//	stores ──► subscriber ──► pending set ──── seal ────► log ──► cursor ──► HTTP, gRPC
//	                          memory, spill               tail, segments ▲ ▲
//	                                └── key filters and order=key ───────┘ │
//	stores' history ────────────── wherever the log has a gap ─────────────┘
//
// The feed is a function of the stores' history alone. So a node's directory is only a cache, nothing in it is ever synced,
// and every trouble has the same cure: what capture does not have is a gap, and a gap is read from the stores.
//
// # Running one
//
//		rangefeed capture --data DIR --listen H:P --control H:P,... [--memory 512MiB] [--disk 20GiB] [--shard I/N]
//
//	  - Flag: --disk. What it decides: How far behind a reader can be and still cost the stores nothing. A change takes its
//	    key, its value and 17 bytes. Up to half holds changes that wait for a stuck checkpoint, and up to 3/8 holds spools:
//	    history that was read from the stores and sorted, for readers that the log no longer reaches. Previous values take up
//	    to half of the rest, while feeds ask for them. When it runs out: The oldest part is dropped, and read from the stores
//	    if anyone wants it. The node takes less if the disk has less room, so as to leave a quarter of that, or 3 GiB.
//	  - Flag: --memory. What it decides: How soon changes spill to disk, how large the reads from the stores are, and how
//	    often Go collects garbage. When it runs out: Changes spill to disk, and readers of old history take turns.
//	  - Flag: "--shard I/N". What it decides: Only the keys with "XXH64(key) mod N = I".
//
// Seven eighths of --memory, less 48 MiB for the program, is the heap: 400 MiB by default. It is divided like this, and the
// rest is for connections, the frontier and garbage.
//
// Use, and share:
//
//   - Changes that wait for the checkpoint: 1/10 starts a spill; intake waits at 3/20.
//   - The streams' flow-control windows: 1/8, but at least 64 KiB a store.
//   - Slices of history read from the stores: 1/4.
//   - The join, while the log of decisions is not off: 1/8.
//   - The one spool that is being filled, and the index of all spools: 1/16 each.
//   - The log's tail, the spill's index, and what order=key has sent early: 1/32 each.
//   - Previous values, while feeds ask for them: those that wait for the checkpoint, and the tail of their log: 1/32 each.
//
// Four things are not bounded by it, so allow for them:
//
//   - The frontier takes some hundreds of bytes for each range, and a waiting stream holds a frame of up to 256 KiB. Our
//     benchmarks used "--memory 1GiB" for 400 simulated stores, and 2 GiB for 1,000. A scan asks all the stores at
//     once, and up to 512 of their answers take 128 KiB each.
//   - A feed that is not being read holds one batch: 64 KiB, or one change if that is larger. A narrow feed also holds up to
//     128 KiB of notes on where its changes lie. One that shares its changes with others holds up to about 300 KiB of those.
//     Up to eight feeds that are behind the log's end read, and may hold, three times as much. With before=true a feed also
//     holds up to 1 MiB of previous values, and up to eight feeds that ask the stores for those hold a 512th of the heap in
//     changes, which is at least 512 KiB and at most 8 MiB, and up to twice that in values. Four of those may hold a second
//     batch. Rolling snapshots together read up to 64 MiB ahead, and each holds 1 MiB of changes while it catches up. They
//     share 32 MiB more for lookups that overlap.
//   - A feed that merges shards holds up to two batches for each and three more, which are charged to its connection. In key
//     order it also takes 256 KiB for each shard and 512 KiB more, and some tens of bytes for every 16,384 changes above its
//     checkpoint.
//   - The program itself has some 50 MiB resident, so a budget under 128 MiB is only a hint.
//
// You can change the number of shards while readers go on. A directory that belonged to another shard is emptied and used
// again.
//
// # How long a deleted value stays
//
// A capture node removes changes from its disk 10 to 20 seconds after the horizon has passed them, as long as it runs and
// reaches control. That covers the log, the previous values, the spill and the spools. So a value that you delete leaves capture soon
// after the stores may collect it, which is after --gc-ttl unless a consumer holds the horizon back.
//
// A log that was set aside after a recovery of ranges stays until you delete it, since it may be the last copy of lost
// commits. Files are deleted in the ordinary way, and are not overwritten.
//
// # What happens when
//
//   - Event: A reader stalls. Capture: Keeps its position and nothing else. Readers: It goes on from the log, or from the
//     stores, with checkpoints all the way.
//   - Event: A range has no quorum. Capture: Waiting changes spill to sorted runs. Readers: Those with other keys keep their
//     checkpoints, and order=key keeps delivering. The rest get heartbeats that name the range.
//   - Event: The spill is full too. Capture: Gives up its oldest runs, which becomes a gap. Readers: The same. An order=key
//     reader that had not read those runs takes a detour, and may first have to resume.
//   - Event: A restart while a range has no quorum. Capture: Starts from the present. Readers: Other keys go on. An
//     order=key reader that resumes from before the restart takes a detour.
//   - Event: A transaction is larger than memory. Capture: Spills it, and seals it by a streaming merge. Readers: It comes
//     in batches, with no checkpoint inside it.
//   - Event: A restart within 10 s of the last seal. Capture: Resumes from that seal. Readers: Resume as usual.
//   - Event: A later restart, or an empty disk. Capture: Starts from the present, and keeps any old log. Readers: Fresh
//     checkpoints at once; the time between is a gap.
//   - Event: All control nodes, or two replicas of a range, restart together, which begins a timeline. Capture: Cannot tell
//     that from a restore. So, running or at its next start, it drops the waiting changes, the spools and the log above what
//     was settled, and reads those from the stores again. It serves no keys from the rest of its log until their ranges have
//     answered. Readers: A feed at a checkpoint has its position checked, and goes on or gets history_diverged. Any other
//     closes, and is resumed.
//   - Event: Control is out of reach, or has no quorum. Capture: May have missed a restore. So it hands out no checkpoint
//     over two seconds beyond the oracle's mark as it last heard it, and after half a second nothing at all. Readers: Get
//     heartbeats. The clients move to another node.
//   - Event: Control answers slowly. Capture: Sends each change once control has confirmed that no restore came before it.
//     Readers: Their lag grows by less than control takes to answer, if that is under three seconds.
//   - Event: A torn, corrupt or unreadable file, or one from another log. Capture: Cuts the segment short where it first
//     fails a read or a checksum, and logs a warning. Readers: The rest of the segment is a gap.
//   - Event: The horizon passes the node's checkpoint. Capture: Starts again from the present. Readers: Those below the
//     horizon get resume_too_old.
//   - Event: The horizon passes a reader. Readers: It goes on while the log has its changes, which is for ten seconds or a
//     little more. If it is still below the horizon then, it gets resume_too_old.
//   - Event: A reader wants history of a range that has no quorum. Capture: Gives its turn to others within a second, and
//     tries again when the range has a leader, or after 20 s. Readers: Those of other keys go on.
//   - Event: Many readers want the stores at once. Capture: Serves in turn the reader that has waited longest, the one that
//     has read most, and the newest. Readers: All slow down; none starves.
//   - Event: A write to the disk fails. Capture: Exits, saying so. If the disk is full, its next start drops the oldest
//     part of the cache. Readers: Fail over.
//
// # When a capture node is slow
//
// Run at least two capture nodes for each shard. A reader then does not wait for a node that is slow, stalled or silent, and
// it needs no setting for that. The Go client, the sinks and a capture node that merges shards for an HTTP reader all take
// these steps.
//
//  1. The reader follows each shard on one node.
//  2. When a checkpoint is overdue, which in a busy cluster takes about 50 ms, the reader asks the shard's other nodes how
//     far they are.
//  3. If one of them is further on, the reader opens a second stream there. It takes each change and checkpoint from
//     whichever node brings it first.
//  4. The reader closes a stream that has not been well ahead of the other for ten seconds, or within its first two. So it
//     goes back to one stream when the trouble is over, and it leaves a node that stays slow.
//
// Each change is still handed out once and in order, and each checkpoint's count, digest and history hold. The reader takes
// something from a node only if that node has sent exactly the changes that were handed out before. While both streams are
// open, the shard's traffic to that reader doubles, and "rangefeed status" shows the reader on both nodes.
//
// In Go, Config.Hedge chooses when to open the second stream. "rangefeed bench --hedge" takes the same values.
//
//   - Value: late, the default. The second stream is open: While it helps.
//   - Value: always. The second stream is open: All the time. Use it if: Even the first stall after a quiet time must not
//     show.
//   - Value: never. The second stream is open: Never. The reader leaves a node after a second of silence, or once that node
//     trails another by 200 ms. Use it if: Traffic between zones costs you more than lag does.
//
// Snapshots, readers that are more than five seconds behind, and a capture node that merges a feed in key order use one node
// at a time, as with never. A feed with previous values opens a second stream only after half a second of silence, or once
// its node trails by 200 ms. A reader that is more than five seconds behind its node leaves it only if that node falls silent
// or stands still, or if the reader has gained nothing for 30 s. Another node would have to begin the stores' scans again.
//
// The Python and Java clients read from one node, which merges the shards for them. When that node's bytes are overdue, they
// ask the other nodes and then their own whether they answer. If only another does, they resume there, which takes about a
// third of a second in all. For that, give them the addresses of at least two nodes.
//
// journal/reading-two-nodes.md has the measurements.
//
// # How it works
//
// The pending set (internal/capture/pending) keeps the changes that wait for the checkpoint, in unsorted chunks. When memory
// runs short, it spills them to sorted runs on disk. A seal moves the changes at or below the checkpoint to the log: it
// radix-sorts them, drops repeats, and merges them with the spilled runs. Nothing that is in the set is ever modified, so
// readers, the spiller and the sealer each work on a view of it with no lock held. Seals are at least 0.1 ms apart for each
// feed that reads whole frames, divided by the cores, so a crowd of such readers
// (journal/bugs/a-crowd-of-readers-held-the-checkpoint.md) gets fewer checkpoints: with 2,048 on one core, five a second.
//
// The log (internal/capture/log) is a sequence of frames. A frame is up to 64 KiB of changes in the encoding that the stores
// made and the gRPC client reads, with their count and digest and a checkpoint. Frames end between transactions where they
// can, so a replay gets a checkpoint with nearly every batch. A frame is readable from memory as soon as it is sealed, and
// is written afterwards. Segments are at most 8 MiB.
//
//   - Segment header: RFLG, CRC-32C of the rest (4 bytes), version (4), timeline (8), shard I and N (4 each), offset of the
//     first frame (8), the timestamp that it starts above (8). Then, outside that checksum, a salt that is drawn at each
//     start (8).
//   - Frame: CRC-32C of the rest, seeded with the frame's offset plus the salt (4), length of the changes (4), checkpoint or
//     0 (8), count (8), digest (8), changes.
//
// A cursor (internal/capture/cursor) is a reader's place: a timestamp, and a key if it is inside a transaction. At each step
// it asks the log what follows.
//
//   - With no filter, a frame goes to the socket as it is, and its count and digest are added to the checkpoint's.
//   - In a gap it reads a slice of time from the stores, sorts it in memory and sizes the next slice by how full that was. A
//     slice that holds too much keeps its earliest part. A reader that holds a slice for half a second while others wait
//     loses it, and asks again later.
//   - Every slice is a scan of every range. So once a reader's slices are full, it scans a long stretch of time into a
//     spool, which is sorted runs on disk, and takes its slices from there while the next one fills. The log makes way for
//     spools. Readers of the same keys share a spool. If partitions or a group's workers have begun it, it keeps their
//     changes apart, and serves only readers that divide the keys in the same way. One is deleted when they have all read
//     it, or have stalled for a minute or two. If there is no room for a spool, slices come straight from the stores. So do
//     small slices while a spool is slow to fill.
//   - At the log's end, a cursor limited to a span asks how far that span is resolved, and picks its changes out of the
//     pending set.
//   - An order=key cursor also sends arrivals while it would otherwise wait, and remembers for each key what it sent.
//     Checkpoints, counts and digests still come from the ordered walk, which skips what went early.
//   - If such a cursor has waited in a gap for 5 s while some of its ranges are stuck, and not just for a slow scan, it
//     takes a detour. It goes on with the other keys alone, and gives no checkpoints. When one of those ranges moves again
//     the feed closes, and its reader resumes from the last checkpoint.
//
// Narrow feeds cost about what they deliver. A feed counts as narrow while it wants less than about a third of the log,
// whether by prefix or by partition.
//
//   - At the log's end, one router reads each frame for all narrow feeds in commit order. It notes for each feed where its
//     changes lie, and wakes only the feeds that have some. These feeds do not slow the seals.
//   - Feeds of the same keys share those notes. From four such feeds on, the router also copies their changes out of the log
//     once, and every feed sends that copy. They then follow the router however much of the log they want.
//   - The workers of a group count as feeds of the same keys. The router notes each change's slot, so a worker copies only
//     its own changes, and asks the stores only for their previous values. A worker that is further back in the log reads
//     all of the group's changes. In a gap it reads only its own, and 16 bytes for each of the others.
//   - Further back, a narrow feed looks its keys up in each segment's index, and reads only its own changes. An index takes
//     about 40 bytes for each change, within --disk. Once a node has had a narrow feed, it indexes each segment as that
//     ends. An older segment is indexed by the first feed that needs it. A restart deletes all indexes.
//   - A feed that wants over 2,048 changes of one segment reads that segment whole.
//   - Only half of the cores read for narrow feeds that are behind. So a thousand that go back at once leave the other half
//     for the stores' streams and the live readers.
//   - When a range is stuck, the feeds of other keys look for their own checkpoints every 20 ms. With over 20 narrow feeds
//     they look less often, down to every 200 ms.
//
// Previous values (internal/capture/previous). While a feed of all keys, or of a partition, is open with before=true in
// commit order, the node asks the stores to send the previous value of each commit. It sorts them as the checkpoint passes,
// and keeps them in a second log of the same format, under feed/previous. With no such feed it asks for and writes nothing.
//
//   - A feed matches that log's records to its changes by timestamp and key, so a replay of what was asked for live costs
//     the stores nothing.
//   - That log waits for values that a store still owes, until the checkpoint is a second past them. Feeds without before
//     never wait for it.
//   - What the log lacks, the feed asks the stores for itself, in one lookup for all the batches that its cursor has ready.
//     A feed that is far behind begins the next lookup before it sends the last. That is the case for history that nobody
//     asked for at the time, for what a new leader or a restarted node catches up on, for order=key, and mostly for a live
//     feed of some prefixes.
//   - A feed in commit order that has looked up 8,192 values in a row, and is five seconds behind, has the stores scan for
//     the rest. They come through slices and spools of their own, as the changes of a gap do. If the scan brings nothing
//     for five seconds, the feed goes back to lookups.
//   - With order=key, a change whose range does not answer is postponed, with its key's later changes and the checkpoints,
//     and other keys go on. A feed that has postponed 1 MiB waits for 5 s, and then drops that range's changes and goes on.
//     It closes once the range answers, to be resumed. A feed still waits for a store that leads the range and is only slow.
//   - A store answers such lookups for changes of the last 10 s in eight slots of their own. Older ones share the budget of
//     its scans.
//
// The reasons are in the journal: the log (journal/capture-log.md), narrow feeds (journal/fan-out.md), previous values
// (journal/previous-values.md), order=key (journal/key-order.md), replay from the stores (journal/replay-from-stores.md),
// long replays (journal/long-replays.md), intake (journal/capture-intake.md) and sharding (journal/sharding.md).
//
// # Metrics
//
// All begin with rangefeed_capture_.
//
// Metric, and watch for:
//
//   - checkpoint_timestamp_seconds: Its age. "rangefeed status" says what holds it.
//   - checkpoint_lag_seconds: A histogram of the time from each change's commit to its checkpoint.
//   - frontier_timestamp_seconds: How far all stores are resolved. The join can take the checkpoint up to five seconds
//     further.
//   - checkpoint_wait_seconds_total, checkpoint_store_wait_seconds_total, checkpoint_long_wait_seconds_total: Which step,
//     and which store, the lag comes from.
//   - log_oldest_timestamp_seconds, log_bytes: A log that is shorter than your consumers' outages.
//   - pending_bytes, spill_bytes: A spill means a stuck checkpoint or a very large transaction.
//   - replayed_bytes_total, replay_waiting_cursors: Readers that the stores have to serve.
//   - previous_log_bytes, feed_previous_values_total: With source="stores", feeds that ask the stores for previous values
//     themselves.
//   - cache_losses_total: A damaged disk, or a spill that outgrew half of --disk.
//   - sealed_changes_total, sealed_bytes_total, cursors: Load.
package capture
