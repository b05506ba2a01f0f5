# A store that was given up just as it stopped began no timeline

**Symptom.** The test of [two old disks in turn](two-old-disks-in-turn-began-no-timeline.md) failed now and then: `store lost` succeeded though a peer had yet to catch up from that store, and the timeline went on.
A consumer that had read a commit which went with the store could then be let back in, against promise 13.

**Cause.** The call asked twice whether the store was running. If it was the first time, the timeline was not looked at, since the call was going to be refused. If it had stopped by the second time, the call was granted.

**Fix.** Only a call that has looked at the timeline can give a store up. Any other is told to try again.

**Cost.** One more request, if the store stops during the first.

**Test.** `TestATimelineBeginsIfAStoreIsGivenUpJustAsItStops`, which failed in seven runs of ten.
