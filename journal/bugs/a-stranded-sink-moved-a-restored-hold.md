# A stranded sink moved the hold of a restored destination

**Found by** a tester of the fixes.

**Symptom.** A database died, and its sink went on trying to reach it. A backup was restored at another address, and a new sink set the hold back. A second later the hold was where it had been, and once the retention had passed, the new sink exited with 3.

**Cause.** A sink acknowledges its stored checkpoint every second. It did so even when control had just told it of a later owner, and it could not reach its destination to find out more.

**Fix.** A sink that has heard of a later owner acknowledges nothing, until it has found that its destination is still its own. A new owner reports itself before it sets the holds back.
An acknowledgement that was already on its way could still arrive afterwards. So each now names its sink's destination and start, and control passes over one that has been superseded.
It judges that within the write of the holds, and setting them back always changes their record, so the two cannot cross.

**Cost.** The first report of a start now comes before its first row. A cluster of an earlier build ignores what an acknowledgement names.

**Tests.** `TestStrandedSinkLeavesTheHoldOfARestoredDestination`, `TestAcknowledgementThatIsOnItsWayLeavesTheHoldOfARestoredDestination` and `TestLateAcknowledgementOfASupersededSinkMovesNoHold`.
