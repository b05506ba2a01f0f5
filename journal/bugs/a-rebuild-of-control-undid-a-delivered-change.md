# A rebuild of control undid a delivered change, although no capture node had lost its disk

**Found by** an outside review of the log of decisions, which then ran the cases.

**Symptom.** The feed had delivered a transaction that no store had applied, and all of control's disks were lost. The rebuild rolled it back if the capture node had been killed together with control, or was started only after `--confirm`. The plan said that commits were lost only if the stores' disks were old.

**Causes.** Capture kept the open stamps in memory, and saved them only once the oracle had been silent for half a second. It dropped those beyond its budget, and joined them all the same. And nothing checked the manual's step that the capture nodes must be running.

**Fix.**

1. The join gets a batch only once that is synced in the folder `stamps`. A batch that cannot be kept, for want of memory or of a disk, is a gap, so the checkpoint falls back on the stores. The batches that arrive during one sync share the next. The earlier release's file is taken over at the start.
2. Each store notes the capture nodes that run while the log is on, and keeps one that has gone until all that it could have delivered is settled. A rebuild refuses until each has made an offer, which may be empty, or is given up with `--lost-captures`.

**Options that lost.** The review asked for the operator to state the number of capture nodes. That would have broken every script for a rebuild, even where the log was never on, and an operator can be wrong. Having all sinks wait for the stores would have given them their seconds of lag back.

**What remains** needs the loss of control's disks and of a capture node's too. It is a declared loss, and is in the guarantees.

**Cost.** A joined checkpoint waits for one sync on the capture node. It is never later than the stores' own.

**Tests.** `TestEveryStampThatTheJoinHasHadOutlivesAPowerCut` replaces a test which demanded that stamps stay off the disk. `TestABatchThatCannotBeKeptIsNotJoined` and `TestARebuildOfControlGoesOnWithoutACaptureNodeThatIsGivenUp` are new. `TestATransactionThatOnlyCaptureHasHeardOfOutlivesTheLossOfControl` no longer waits for a file before it kills the capture node, and first confirms without that node.
