// Package client reads Rangefeed's feed of committed changes.
//
//	c, err := client.New(client.Config{Addresses: []string{"127.0.0.1:7500"}})
//	...
//	r, err := c.Read(ctx, client.Options{Consumer: "dispatch", IfNew: client.BeginWithSnapshot})
//	...
//	defer r.Close()
//	for b, err := range r.Batches(ctx) {
//		...
//		for change := range b.All() {
//			apply(change)
//		}
//		if b.Checkpoint != nil {
//			err = r.Ack(ctx)
//		}
//	}
//
// The first run gets a row for each live key, and then the changes. Later runs resume from the last Ack.
//
// Ack does not wait for the cluster, so call it at every checkpoint. You may also save every checkpoint in
// a database, however slow: the checkpoints that arrive meanwhile are handed out as one.
//
// To share a feed among several processes, see [Client.Join].
//
// # The promise
//
// A [Reader] hands out each change once, whatever happens to the capture nodes.
// It leaves a node that fails, falls silent or falls behind, resumes on another
// from the last checkpoint, and drops what it has already handed out. It hands
// out a checkpoint only if the count and digest agree with the changes that it
// handed out. When capture is sharded it reads the shards directly, and merges
// them into one order under one checkpoint.
//
// A Reader ends only for a reason that trying again cannot cure: a bad request,
// a [*ResumeTooOldError], a [*HistoryDivergedError], a [*DataLostError] or a [*BrokenFeedError].
//
// A named consumer gets the changes since its last Ack again. To see each change
// once across restarts of your own process too, store [Reader.Checkpoint] and
// [Reader.History] atomically with the effects of all that you have been given,
// and pass them as Options.From and Options.History. That holds in either order,
// in every kind of loop, and amid a snapshot. Never store them after an item that
// you have failed to apply, since they cover it.
package client
