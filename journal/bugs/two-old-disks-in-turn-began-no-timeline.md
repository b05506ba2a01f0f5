# Two disks that were set back one after the other began no timeline

**Symptom.** Found by reading. Stores 1 and 2 commit without 3. Store 2 returns from an old disk, and before it has caught up, store 1 is set back too, or is given up. The commit is gone, which two bad
disks excuse. But no timeline began, so a consumer that had read the commit was let back in, against promise 13.

**Cause.** Control counted store 2 as having stayed up unless its last report said that it waited for store 1. It says that only once it suspects store 1, and a report can be half a second old.
`store lost` did not look at timelines at all.

**Fix.** A store says of each peer whether it is *independent* of it: none of its replicas has yet to get back anything that the peer's log showed. That only ever becomes true, so an old report errs
on the safe side. Only such a store keeps the timeline going, and `store lost` makes the same check as a join.

**Cost.** A store that restarts just after a peer can be held for up to 1.5 s, and then begins a timeline if the peer is still behind. Capture nodes then read their last seconds again.

**Tests.** `TestATimelineBeginsIfAStoreRestartsOrIsGivenUpBeforeAPeerHasCaughtUpFromIt` and `TestAStoreSaysWhichPeerHasWhatItsOldDiskStillLacks`.
