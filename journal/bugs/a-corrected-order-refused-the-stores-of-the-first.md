# A corrected order refused the stores that the first had admitted

**Found by** a tester of the fixes.

**Symptom.** Four stores had stopped some seconds apart, and `--old-stores-from` was a little too early for one. The operator gave the order again with the right time, as the page and the error said. The other three then exited, and were told to use an old or an empty directory, although they might have the only copies.

**Cause.** The advice was wrong. The stores that the first order had admitted had gone on, so their disks were later than the right time too.

**Fix.** The first order has already shown which disks are later. The page and the error now say to stop every node and give the present for both times, and the page says to empty those that really are later first.
Control cannot spare the admitted stores by itself, since a second order may be meant to give up just what they have done.

**Cost.** None.

**Tests.** `TestTheAdviceAfterAMomentThatWasTooEarlyAdmitsEveryStore`.
