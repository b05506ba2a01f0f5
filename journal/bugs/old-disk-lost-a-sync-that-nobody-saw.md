# A leader's disk was set back by one sync, which no witness had seen

**Symptom.** An acknowledged commit was undone, and a watermark passed it. One of 420,000 seeds (593896, at `8688cd3`).

**Cause.** A follower's acknowledgement shows its count of synced writes, so whoever relies on it is a witness. A leader's
acknowledgement to itself shows nobody anything. It committed an entry with one follower, and its disk was set back to just before
that sync while the next frames were still on their way. Every peer was reachable, and none could tell. It then won an
election with the vote of the follower that lacked the entry.

**Fix.** A replica that was the leader when its store stopped neither votes nor stands while all the other voters are alive,
for up to 2 s. They elect one of themselves, and the one with the entry wins. If one of them is silent, or they cannot elect in that
time, we are back at the known limit: a disk set back a moment while its witness is out of reach.

We rejected counting the leader's own sync only once a peer has seen it. Every commit would wait for the slower follower.

**Test.** `TestALeaderWhoseDiskLostASyncThatNobodySawCannotUndoItsCommit`.
