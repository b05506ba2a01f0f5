# The OpenSearch sink went on over a shard that had lost documents

**Found by** a tester of the sinks, on an OpenSearch cluster of three nodes.

**Symptom.** Run a sink with two tables, and give the second index its primary and its replica on two nodes. Kill one of them. Change one key, delete another, add a third, and let the sink pass those.
Kill the other node, start the first, and use OpenSearch's remedy for the red index, `allocate_stale_primary`. The sink goes on, and exits with 0 at `--until`. The index has the old value and the deleted key, and lacks the new one.
After `--resend` the deleted key is still there. If the second node comes back instead, the index is right.

The operator has told OpenSearch to accept a loss. But we promise that every document is at least as new as the checkpoint, and the sink does stop at an index that was restored, and at a Kafka topic after an unclean election.

**Cause.** `identify` knows an index by the settings `index.uuid` and `index.history.uuid`, and only a restore from a snapshot changes the second. A shard that is set back leaves both as they were. Only the one shard that holds the progress takes that along,
so any other shard of the same index is open to this too. By the code, so is one that is replaced by `allocate_empty_primary`.

**Fix.** Each commit stores every primary's `history_uuid` and global checkpoint with the progress. A forced allocation changes the first, and old files have a highest sequence number below the second.
Each start and commit checks both, and treats such an index as one that was restored. The highest sequence number itself is not stored, since a sound failover may drop writes that were never confirmed.

**Cost.** One more request for each index at each commit, which needs the right to read its statistics. No commit is made while any index lacks a primary. Progress of the earlier format knows no shards, so a loss before the first start of this build goes unnoticed.

**Tests.** `TestOpenSearchSinkStopsAtAShardThatWasSetBack` has one node, and puts back an old copy of the shard's files. `TestShardHasLostWritesOnlyIfItLacksWhatEveryCopyHad` has the other cases.
