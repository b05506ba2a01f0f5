# A restore that a capture node had witnessed declared no loss

**Found by** [the review of the fault model](../review-of-the-fault-model.md).

**Symptom.** All disks were set back to snapshots while a capture node stayed up. A consumer that had not read the lost commits went on across the gap.

**Cause.** The capture node told control only that something had been set back. [We had judged](../unnoticed-restores.md) that too little to act on.

**Fix.** It now sends the timelines that it knew, and control compares them with its own. It declares a loss from the last point that both had settled, unless one covers that already.
The false alarm that we had feared comes from old disks of control that are started by mistake, and then replaced by the latest. Such a control never passes its cold start. So notices say when it has, and only a history that was open to writers counts.

**Our wrong guesses,** which a tester of the fix showed:

- We first told that history by its settled timestamp. But one that serves for seconds, or with a range down, commits and never settles.
- The node's repeated word declared a false loss after a standby's promotion. We had it speak only once, and so it forgot what it had told a control that was then set back again. Now control sees that the promotion has answered for it.
- A standby dated its loss by when the word came, and not by where the histories parted.

**Cost.** Readers must accept the loss, as after any restore. One that passes the gap before the capture node has reached control is stopped only then. A capture node that is restarted has no timelines to show.

**Test.** `TestSnapshotsThatACaptureNodeHasOutlivedHideNoGap`, `TestARestoreThatACaptureNodeHasOutlivedDeclaresALoss`, `TestACaptureNodeWitnessesOnlyTheHistoriesThatWereOpenToWriters`, `TestAChainLacksOnlyAHistoryThatMayHaveCommitted` and `TestTwoHistoriesShareWhatBothHadSettled`.
The fault runs of promise 13 now accept that one loss in their audits and replays, and only where the capture nodes were left running. They check its cause and both its ends, and present positions as before.
