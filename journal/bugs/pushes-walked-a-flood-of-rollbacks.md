# Pushes walked a flood of rollbacks

**Symptom.** A client rolled one key back 10,000 times, left 4,000 small locks that named it as their primary, and went away. The checkpoint
stood still, through restarts too.

**Cause.** Rollback records lay among a key's commits, and a transaction's fate was found by walking them. Each push did so, and a call of
pushes is given up after a second, so none was ever answered.

**Fix.** Rollback records have a part of the engine to themselves, where a transaction's own is found by one seek. The limit on the walk
went with it, as did the special cases for reaching that limit and for a scan that stopped at a rollback.

**Tests.** `TestNoSmallRequestCostsMoreForWhatWasBuiltUpBefore`, and on real processes `TestLocksThatNameAFloodedPrimaryDoNotStopTheCheckpoint`.
