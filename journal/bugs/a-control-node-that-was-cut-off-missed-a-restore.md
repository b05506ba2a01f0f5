# A control node that was cut off or paused missed a restore of the stores

**Found by** a tester of replication.

**Symptom.** The feed served a commit that the restored stores had lost, and a position from after it was accepted.

**Cause.** A control node began no timeline for a store that it had not itself told of the current one. But the store may have served all of it through the other two.

**Fix.** The roster records a timeline before a store is told of it, and the decision is made from that.

**Cost.** One write of the roster for each store that runs on into a new timeline. An entry is 9 bytes longer.

**Tests.** `TestARestartThroughANodeThatDidNotHearTheStoreEndsTheTimeline`.
