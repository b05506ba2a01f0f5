// Package serve is the front of a capture node: the feed over HTTP and gRPC,
// and the calls on named consumers.
//
// A request is checked against the oracle and the horizon, and then answered
// from up to three places: a snapshot's rows from the stores, this shard's
// changes from a cursor, and a request that spans shards from package client,
// which merges them exactly as it does for any consumer. Previous values come
// from the node's log of them, and from the stores where that lacks them.
//
// # Invariants
//
//   - Nothing is queued for a reader. One that stalls blocks its own goroutine,
//     which then holds one batch and nothing that another reader needs.
//   - A feed that stops for a reason that resuming can cure just closes. Only
//     a final refusal is reported in the stream.
//   - A feed sends only under a lease from a quorum of control, of the timeline in which
//     its position was last checked. The lease ends before any restored store serves.
//
// # Declared losses
//
// Commits of any keys may be missing above from and at or below until. That interval begins a few seconds before the backup
// and ends at the restore, by the new cluster's clocks. If the original's were ahead by up to two hours, "restore --from"
// and "promote --force" do not end before the latest time that the backup location shows. They wait for a minute at most,
// and otherwise say how long to wait. No later commit of such an original is covered. A recovery declares a loss too. After
// "recover ranges" the loss begins at 0, and accepting it also accepts a position whose last changes the cluster has lost.
// After "store accept-copy" it begins at 0 too, but such a position is refused. A feed from before a recovery of ranges has
// the header "Rangefeed-Lost-Ranges: true". Changes that you had above your checkpoint may then not come again. Our readers
// still count those in the next checkpoint that they give you.
//
// Every feed and audit that overlaps it gets 409 data_lost, unless its accept_loss has the id. A feed is refused as it
// starts, and one that is open gets the error as its last line.
//
// # Shards
//
// With "--shard I/N", a capture node holds the keys of partition I/N. Any node still answers any request, by merging from
// one replica of each shard that it needs. A partition whose count is a multiple of N lies within one shard, and touches no
// other. While a shard has no live node that the merging one can reach, feeds that need it get heartbeats. The Go client
// reads from each shard itself.
//
// # Key order while the checkpoint is stuck
//
//   - After waiting at least 5 s for a stuck range's changes, the node may leave them out. The feed then closes when the
//     range returns. Resume it from its last checkpoint.
//   - A feed that merges shards, and has sent over 16,384 changes above its checkpoint, closes if it loses a shard's node.
//   - The clients remember each change above the checkpoint, to drop repeats. Beyond 16 million in Go, or 2 million in
//     Python, they wait for the checkpoint.
//
// # Acknowledging a snapshot
//
// With order=key, changes come in commit order until the last row has been sent.
//
// Acknowledge partial checkpoints as you would others, which lets the cluster collect history while you load. The cluster
// does not remember which rows you have had. So a consumer that comes back with only its name gets 409 conflict, until it
// has acknowledged a checkpoint without partial. So does a feed without a snapshot that gives the history of a partial
// checkpoint or of a progress. If the name existed before the snapshot, and the checkpoint is older than the request for it,
// the acknowledgement could be an earlier reader's. It then counts only with the checkpoint's history. Python's and Java's
// feed.ack() send that, and so does Ack of the Go client that has read the snapshot. Plain snapshots have the same rule.
// Among the rows, from is no checkpoint yet, so do not acknowledge it over HTTP. The client that reads the snapshot holds
// such an acknowledgement back. If a consumer comes back with snapshot=rolling and no position, it gets every row again as
// of its acknowledged checkpoint, which is right but slow.
//
// # Resuming a rolling snapshot
//
// A reader that resumes may raise until. One that is not above the changes which the last progress has announced is refused,
// and the error gives the least that will do.
//
// No row comes twice. Changes above from come again, as after any break. If you leave out snapshot_after, the rows since the
// last progress or checkpoint come again too, identical.
//
// resume is opaque and safe in a URL. It lists at most 128 unfinished spans however many ranges there are. With keys of 20
// bytes that is about 7 KB, and with the longest keys it stays under 64 KiB. rows counts over all connections, and may miss
// a few at each break. fraction is an estimate from the ranges' sizes, which include old versions and the keys of other
// prefixes, so it tends to be low.
//
// A snapshot keeps up to 96 calls of 512 KiB in flight, and at most four on one store. It reads ahead only as far as its
// reader keeps up. Each change to a key that has not been read yet costs one lookup on its store.
package serve
