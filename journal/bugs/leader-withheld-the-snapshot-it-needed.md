# A leader withheld the snapshot that it needed in order to commit

**Symptom.** Seed 37 of the simulation, as it was then, never recovered: a range had a leader, which never began to
serve.

**Cause.** Only a serving leader sent snapshots, and a leader serves once it has committed an entry of its own
term. Its one live follower was too far behind for entries, so each waited for the other.

**Fix.** Any leader sends snapshots. One that has just restarted may have versions in its engine ahead of what it
has applied, so the snapshot says how far, and the receiver collects no garbage until it has applied that much.

**Test.** `TestALeaderSendsTheSnapshotThatItNeedsInOrderToCommit` in `internal/store/replica`.
