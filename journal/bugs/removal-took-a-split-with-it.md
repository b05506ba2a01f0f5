# A removed replica took an unapplied split with it

**Symptom.** One lost disk took a whole range with it. Two of the first 4,000 seeds after the simulation began to
[make followers sleep through splits](snapshot-skipped-a-split.md) on purpose.

**Cause.** A follower acknowledged a split and never heard that it was committed. The third replica got a snapshot of the shrunken parent.
The follower was then removed from the parent, and destroyed all of its old span, although the new range still counted on it. Until that
range had sent a snapshot, it lived on the leader's disk alone.

**Fix.** A dismissed replica with a split still in its log asks control about the split's keys before it goes. If it hears of one of the
new ranges, it applies the split first. It goes without doing so only when other, later ranges hold all of those keys.

That left a case which we had written down and judged out of reach: a new range that needs this very store for its quorum, so that control
never hears of it. Seed 9016189 of `75fa390` reached it, and the checkpoint stood for ever. The new range's leader was offering snapshots all along, and
their range id proves the split just as well. The replica now applies it on that word. Seed 467 then showed that a replica which had applied the split
so was never asked about again, since all the keys in doubt had left it. Its own first key is now among them.

We rejected holding up the removal until the new ranges have a quorum, because a leader that skipped the split cannot tell when they do.

**Tests.** `TestARemovedReplicaDoesNotTakeASplitThatIsInItsLogWithIt`, `TestARemovedReplicaGoesOnceTheSplitInItsLogProvesVoid`,
`TestANewRangeThatNeedsARemovedReplicaOfItsParentGetsItWithoutControl`, `TestARemovedReplicaGoesOnceASnapshotHasProvedTheSplitInItsLog`.
