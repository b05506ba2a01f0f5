# Webhooks

**Problem.** Every other sink keeps its progress in its destination, in the commit that has the data. An HTTP endpoint keeps nothing for us, cannot take a request back, and cannot fence a stale copy.
Users still want order, and a way to recognize a repeat.

| Option | |
|---|---|
| Keep only a named consumer, and derive a batch's id from its timestamps | A restarted sink cuts batches at other checkpoints, and a rolling snapshot's rows come in another order. A repeat would overlap the first in part, with another id. A paused copy could also post an old value after a newer one |
| Give each event an id of its timestamp and key | It is stable, but the receiver must keep a timestamp for every key, deleted ones too |
| Keep the progress in control | A progress with a load's position and dead letters is far larger than a sink's report, and all reports share one record |
| Store each commit's batches with its progress, and only then post them | **Chosen.** Any copy can post only what was committed, so a receiver needs one number for each stream |

Only the last was built. It costs two synced files for a small commit, and a place to keep them.

Old commits are removed, unlike Parquet's manifests, since there are two a second. That frees their numbers, so "create only if absent" alone would let a copy that was paused for long succeed.
A copy therefore lists the commits after it has created one, and posts nothing unless its own is the highest.

A batch that gets 413 is halved the same way each time. The limit that the sink learns applies only to batches that it has yet to store, so that a repeat keeps its ids.

Requests are sent one at a time, so a partition carries at most 1 MB for each round trip.
