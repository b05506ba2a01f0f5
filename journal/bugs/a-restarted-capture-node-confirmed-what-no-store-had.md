# A restarted capture node confirmed what no store had, and a confirmed feed waited for other ranges

**Found by** an outside test of the join.

**Symptoms.** A range lost its quorum, the join ran on, and the capture node restarted. A reader with `Options.Confirmed`, as a backup's log is, then got changes from two seconds after the range had stopped. And without a restart, a narrow feed with previous values had no checkpoint for five seconds while a range of other keys had no quorum.

**Causes.** Both were in the ceiling of a confirmed cursor, which is the later of the shard's frontier and its own keys' resolved timestamp. A new subscription began at the log's head, which the join may have taken beyond the stores, and that start counted as both. And a cursor in a crowd set its keys' timestamp to zero when passing the log gained little, which also lowered its ceiling.

**Fix.** A log that is opened is confirmed only as far as it is settled, and the start of a subscription confirms nothing. The cursor keeps the timestamp for its ceiling apart from the one that lets it pass the log.

**Cost.** After a restart, a confirmed reader of the log's last seconds waits until a store has spoken for its keys.

**Tests.** `TestWhatTheJoinHasSealedIsNotConfirmedByARestart` and `TestAConfirmedReaderInACrowdKeepsItsOwnCeiling`.
