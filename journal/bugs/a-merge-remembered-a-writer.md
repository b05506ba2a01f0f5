# A merge remembered a lock's writer, who then committed below a watermark

**Symptom.** In one of some 23,000 seeds with churn, a client that breaks the protocol committed a secondary 283 ms below a watermark that had covered its key. The feed would have skipped that change.

**Cause.** A leader takes a writer's word for its own secondary only while it knows all that was promised of the lock, so it forgets the writers whenever it inherits locks. At a merge it did so just before
it took over the right range's. A store that had taken a lock, lost the lead, and got the key back by a merge thus still trusted the writer, and knew nothing of the other leader's watermarks.

**Fix.** A merge takes over the locks first, and inherits then.

**Cost.** After a merge, the commit of a secondary in the right range waits for its primary's word, as one in the left did already.

**Test.** `TestALeaderThatAbsorbsALockThatItOnceTookDoesNotTakeItsWritersWord`.
