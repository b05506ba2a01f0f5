# Shards merged no feed after a restore

**Symptom.** A sharded capture node that was left running through `restore --copied` ended every merged feed with `history_diverged`, even a new one, until it was restarted.

**Cause.** The node followed the restore, but the Go client with which it reads the other shards stayed bound to the first cluster id that it had met.

**Fix.** That client takes the id from its node. `TestShardsThatAreLeftRunningThroughARestoreStillMergeFeeds` checks that.
