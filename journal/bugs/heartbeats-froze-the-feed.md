# One writer could freeze the feed with heartbeats, rollbacks or reads

**Symptom.** 64 loops of heartbeats on one lock, or 200 of rollbacks on its key, held the checkpoint for as long as they ran. A commit that readers overtook five times held it for 31 s.

**Cause.** A push waited for the key's latch, and gave up. And each refusal of a commit quadrupled its leeway, which never lapsed.

**Fix.** A push takes no latch, and leeway is at most a second and lapses. See [pushing](../pushing.md#the-third-design).

**Tests.** `txn/testdata/contention.txt`, the simulation's siege, and `verify --hostile flood,overtaken`.
