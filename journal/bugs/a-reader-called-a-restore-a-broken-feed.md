# A reader called a restore a broken feed

**Symptom.** An OpenSearch sink had been sent changes ahead of its checkpoint while a range had no quorum, and the cluster was then restored to before them.
The sink ended with code 1 and "the feed broke a promise", where it should have ended with 4. Any reader of either client could do so, in either order. None went on.

**Cause.** The reader's position was good, since a position does not cover what lies above it. The next checkpoint then lacked changes that the reader had handed out, and any mismatch counted as a broken feed.

**Fix.** A mismatch is another history if the new connection has not repeated what the old one had sent at or below that checkpoint. Any other mismatch is still a broken feed.

**Tests.** `TestChangesThatARestoreHasLostAboveTheCheckpointAreAnotherHistory`, and its like in the Python package.

**Cost.** A bug that made a repeat differ would now be reported as another history. The message says to report it if no disk was set back.
