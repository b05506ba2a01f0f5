# A PostgreSQL sink that was paused in its first commit held up the next copy

**Found by** a tester of the fixes.

**Symptom.** Pause a new sink at the end of its first commit, and start another copy. That one waited, and stored nothing, though the copy that started last should win.

**Cause.** A first commit takes the lock on the schema. While no progress is stored, a new copy takes the same lock before it ends any earlier session.

**Fix.** The server ends a session that is idle for ten seconds with that lock, as it already did after three while the tables are created.

**Cost.** A copy that is paused there for longer does its first commit again.

**Tests.** `TestAPostgresSinkThatFallsSilentInItsFirstCommitDoesNotHoldUpTheNextCopy`.
