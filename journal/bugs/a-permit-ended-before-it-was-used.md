# A permit ended before it was used

**Found by** an outside tester, by reading.

**Symptom.** A node was restarting without a permit, and somebody took one for it. That ended once the node had caught up. A peer then got its own, and both holders could stop their nodes together, which pauses their ranges.

**Cause.** A permit names its node's run, and ends when another run has caught up. It was granted for a run that had already ended, or for none if control had not heard of the node since its own start. In that case even a return from a crash ended it.

**Fix.** Control refuses a node whose run may have ended: a store that has said that it is stopping, one whose run it does not know, and a control or capture node that is down.
The refusal says to start it, and `--wait` gets the permit once the node is back. A holder may still ask again for a node that it has stopped, and a store that has crashed still gets a permit.

**Another cure** was to grant the permit for whichever run came next. But control cannot tell the holder's start of a stopped node from a reboot. A script that starts a node, takes a permit and restarts it at once could then leave that permit standing, and block every peer.

**Cost.** A rack with a stopped store gets no permit until that store is back or has been replaced. Nor can a permit be taken after the stop, to put off repair.

**Still open.** A store that is stopped while control cannot hear it looks like one that has crashed. To refuse those too would keep a rack with a dead store from being restarted.

**Tests.** `TestANodeThatHasBeenStoppedGetsAPermitOnlyOnceItIsBack` and `TestOnlyItsHolderMayAskForANodeThatHasBeenStopped`. `TestAStopThatControlMissedDoesNotUseUpALaterPermit` is marked as expected to fail.
