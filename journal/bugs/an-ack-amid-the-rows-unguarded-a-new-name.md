# An acknowledgement amid the rows unguarded a new name

**Found by** a tester of the clients.

**Symptom.** A Go program with a new name looped over a snapshot, and acknowledged `Reader.Checkpoint` now and then. After a crash it came back by name, was served, and had 1,600 of 20,000 rows for good.

**Cause.** `Checkpoint` is the feed's start until a checkpoint has passed, and the checkpoint that ends a snapshot has that same timestamp. So the cluster took the acknowledgement for the end of the rows.
We had fixed that in Python's `feed.ack()` alone. Its `Client.ack` had the fault too. Java gives no position amid a snapshot.
Go also noted a snapshot as whole when its last batch arrived, and not when the loop had been given that batch's rows.

**Fix.** A client never acknowledges the start of its own unfinished snapshot. The name is held there already.
We weighed having the cluster ask for a proof, as it does of old names. That would refuse every earlier program which loads a snapshot and acknowledges its bare timestamp.
Our first fix in Go covered only new names. But one that the horizon has passed reloads from the present, and so had the same fault.

**What the fix broke.** A tester of the fix deleted a name amid its snapshot, and acknowledged that start. It was still held back, so the name was not created again. A client now forgets the snapshot of a name that it deletes.
`TestANameThatIsDeletedAmidItsSnapshotIsCreatedAgainByAnAcknowledgement` and `test_the_client_forgets_the_snapshot_of_a_name_that_it_deletes` show it. Another client's deletion is not noticed, and then a later checkpoint creates the name.

With asyncio, a later `read` of the name dropped the guard before it had connected. Only a feed that a node has accepted now replaces it, as `test_a_feed_that_has_not_connected_leaves_an_unfinished_snapshot_guarded` shows.
Python also compared spellings, so the start got through as a `datetime`. It now holds back any time that may be at or below the start, as `test_a_snapshots_start_is_held_back_as_a_datetime_too` shows.

**Cost.** A Python client keeps the place of each name's last snapshot in memory.

**Test.** `TestAcknowledgingTheReadersCheckpointAmidASnapshotDoesNotLetANewNameResume`, `TestAcknowledgingAmidAReloadDoesNotLetAPassedNameResume`, and `test_the_client_does_not_acknowledge_the_start_of_its_unfinished_snapshot` for both Python clients.
