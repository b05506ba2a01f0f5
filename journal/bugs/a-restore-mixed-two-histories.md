# A restore mixed two histories

**Symptom.** A cluster was set back to snapshots of its disks. Its log stopped, and said to start another under a new name. We did, and the next
restore succeeded with a commit of the lost history beside those of the new one. The cluster had never been in that state.

**Cause.** The new log began at the latest backup, by a bare timestamp. A restore passes from one log to the next, so it followed the lost log to its end
and then the new one. A log that had been down since before the snapshots could likewise be joined to a lost backup, or to the lost end of another partition.

**Fix.** The files alone cannot tell a set-back from a restart, but the cluster can. So before a sink writes its first segment, and its first in each later timeline, it presents
the position of every backup and every partition's end that lies at or above that segment's start. If the cluster refuses one, a running log stops, and a new log begins beyond it.
With N partitions, that costs up to N² empty feeds at each restart of the cluster. The check of the files at restore time stays, as a second defence.

**Test.** `TestALogIsNeverJoinedToAHistoryThatTheClusterHasLost`.
