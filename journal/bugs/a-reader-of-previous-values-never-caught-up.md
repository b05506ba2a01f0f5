# A reader of previous values never caught up

**Symptom.** The Python client read a backlog of 21,000 changes with `before=True`, over a link of 2 Mbit/s. After 45 s and seven connections its checkpoints had covered 70 changes.
`curl` needed 10 s for all of them. The Java client has the same rule for leaving a node. The Go client leaves only for a node that is further on, and was not affected.

**Cause.** Capture joins up to 512 KiB of changes for one lookup of previous values, and sends only the last checkpoint of such a batch. If the link or the stores take over two seconds for it,
two heartbeats come before that checkpoint, and the client leaves the node. It would wait twice as long the next time. But each connection began with one small batch, whose checkpoint set that patience back.

**Fix.** A joined batch is no larger than 32 KiB, or than all earlier batches of its connection together. So a reader that hangs up keeps at least about half of what it was sent.
The fix is in the node, so it also helps released clients and readers that users have written. It costs a connection four more round trips to the stores.

The Python client then needed 14 s. But on starved cores, with two shards, even a small batch took over two seconds. A reader with `order=key` then fell 98 s behind, with one checkpoint for each connection.
So the Python and Java clients now keep their doubled patience until 16 checkpoints or rows have come with no heartbeat among them.

**Tests.** `TestBatchesGrowOnlyAsFarAsEarlierCheckpointsHaveCovered`, and Python's `test_one_checkpoint_at_the_start_of_a_slow_replay_does_not_undo_its_patience`. Java's rule has no test of its own.
