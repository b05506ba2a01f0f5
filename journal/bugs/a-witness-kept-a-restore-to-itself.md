# A witness kept a restore to itself

**Found by** a review of the tests. A wait of three seconds had been added to one, and hid this.

**Symptom.** Control restarted, recorded a consumer, and was set back to a snapshot before it had opened to writers. The capture node that had stayed up said that the consumer might be lost, but every other said that there was no such consumer.

**Cause.** A capture node tells control of a restore when it connects. Since [it began to send the lost timelines](a-witnessed-restore-declared-no-loss.md), it connected again only if it had some, and only a history that was open to writers counts. But control takes acknowledgements sooner.

**Fix.** It also connects again when it first sees any history set back, as it had done before. That costs one connection.

**Test.** `TestOtherNodesLearnOfARestoreFromACaptureNodeThatOutlivedIt`, which no longer waits. The test of the declared loss waits until writers have timestamps and the node has heard so.
At first it still failed in five runs of twenty under load. We guessed wrongly that control had yet to learn its version. The test's cluster had no store, so it stayed at version 1, where control keeps no such word, and it passed only if a loss was declared. It now has stores, which are down, so that it never opens.

**Left.** Two cases are open, and each has a marked test. Both need snapshots of all of control's disks, which is outside the fault model.

- That notice follows the opening by a moment. If control is killed and set back within it, the node reports the restore, but no loss is declared: `TestARestoreJustAfterControlHasOpenedDeclaresALoss`.
  The node has then heard just what it hears from old disks that the stores refuse, and a loss for those would be false. Control could open only once each capture node has confirmed the notice, but a dead one would then hold up every restart.
- Below cluster version 3, other nodes learn only of a restore that declares a loss, since control keeps no such word yet: `TestOtherNodesLearnOfARestoreBeforeTheUpgradeIsFinalized`.
