# A moved standby declared a loss

**Found by** a tester of the restores.

**Symptom.** After all of a standby's directories had moved, a lossless switchover refused a consumer with `data_lost`.

**Cause.** `declareLossOfCopies` treats a standby like a cluster that has commits of its own. To exempt every standby would hide a real loss, since its directories may be a backup from before its promotion.

**First fix.** A standby declared nothing as it moved, and its promotion declared a loss only if the location already named it as promoted.
That traded a false loss for a silent one. An offline promotion leaves no record there, so putting a backup back after one gave up its commits with no word.

**Why no rule can decide.** Take copies of a stopped standby. In one world the originals are deleted. In the other they are started, promoted with the location out of reach, written to, and then deleted.
The copies, the location and the primary have the same bytes in both. These were considered, and dropped:

- The offline promotion could write to the location when it can. That still hides the loss when it cannot, which is the case that the flag is for.
- An offline promotion could wait a minute after a cold start, so that a quicker move is proved harmless. No real move is that quick.

**Fix.** Control records that the standby has gone on from copies, and how far it had come. Such a standby no longer answers any roll call, not even its own.
`promote` refuses before it changes anything, and offers `--not-promoted ID`, as for any standby that cannot answer, or `--force`. Without the operator's word control declares the loss, whatever command asks.
That loss begins where the copy ends, since the lost commits may lie below the end of the parent's history. The first fix had missed that, and also that the standby's answer let `demote --undo` give those commits up.

**Cost.** One more flag at the switchover, for a standby that was moved whole. A promotion of it that is interrupted just after the location has recorded it declares a needless loss.

**Test.** `TestAMovedStandbyNeitherHidesNorInventsALoss` and `TestAStandbyThatIsSetBackAcrossAnOfflinePromotionDeclaresTheLoss`.
