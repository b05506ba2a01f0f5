# An idle store kept a destroyed replica's keys

**Symptom.** While we traced another seed, a store was seen holding a key's versions long after its replica had
gone, and across restarts.

**Cause.** The replica's tombstone was committed, but the deletion of its keys waited for the store's next write. A
store that had just been drained has none, and if it stopped first the keys stayed for good. No reader could see
them, but nothing would ever collect them.

**Fix.** The deletion is committed at once. A power cut between the two groups can still leave the keys.

**Test.** `TestARemovedReplicaLeavesNoKeysEvenIfItsStoreNeverWritesAgain` in `internal/store/replica`.
