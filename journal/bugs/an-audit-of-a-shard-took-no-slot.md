# An audit of a shard took no slot

**Symptom.** Found by reading. A consumer could have any number of audits under way, if they named a shard over gRPC. Each may read the stores.

**Cause.** Those are counted from capture's log, by a path that was thought to cost nothing.

**Fix.** They take one of their caller's eight slots. An audit gives it up, with its cursor, while the checkpoint of its keys is stuck, and goes on from where it was.

**Cost.** A caller's audits of shards beyond eight wait their turn, together with its snapshots.

**Test.** `TestAuditsOfAShardTakeTheirCallersSlotsButNotWhileARangeIsStuck`.
