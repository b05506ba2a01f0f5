# An oracle with a slow disk kept its place

**Found by** a tester of the operator's tools.

**Symptom.** Each sync of the oracle's node took 250 ms. For as long as that lasted, 9 transactions committed in a second where 68 had, and checkpoints paused too. The same disk under another control node cost nothing.

**Cause.** A raise of the mark waited for several syncs, and so took about as long as the second by which the mark is put ahead. The oracle resigned only if one raise took three seconds, and etcd's heartbeats still arrived in time.

**Fix.** Each node times the saves of its identity, of which there are two a second with two syncs each, and its hello gives the slowest of the last six. A node makes way if each of its last six took 200 ms,
and four times as long as any of either peer's. Both peers must serve, and hear as many stores. It first passes on etcd's lead, also if it is not the oracle, and gives up its epoch only once another node leads.

The time that a raise takes would not have told whose disk is slow. With all three slow, or on a crowded machine, the place would have gone round, and each failover would have added a pause.

**Cost.** One failover, at most once in two minutes for each node. A hand-over that fails is tried again after ten seconds. The hello has one more field, and a peer that lacks it is never made way for.
With two slow disks, or one slow and another node down, every write of control needs a slow disk, and nothing changes hands.

**Tests.** `TestAnOracleWhoseDiskAloneIsSlowGivesUpTheLeadAndItsEpoch` and `TestANodeIsOutpacedOnlyIfItsDiskAloneIsSlow`.
