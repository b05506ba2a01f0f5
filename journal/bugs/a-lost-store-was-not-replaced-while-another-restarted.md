# A lost store was not replaced while another restarted

This bug is open.

**Symptom.** One store of a range is lost for good, and another restarts before the first has been replaced. `--repair-after` passes, the range has no leader, and the checkpoint waits. `status` names both stores.
[The check of the promises](../checking-the-promises.md) saw that in six of seven rounds.

**Cause.** A store that restarts cannot know whether its disk is an old copy, so it takes no part in a range until it has heard from both of its peers. The range then has no quorum, and a repair needs one.

**Why it stays.** The lost store may be the only one to know that [the disk is old](an-old-disk-voted.md). To give it up after a time would risk lost commits without anybody having chosen that, so we leave the choice to an operator.

**What to do.** Start the store that is away or, if its disk is gone, run `rangefeed store lost`, as [the runbook](../../docs/runbook.md#rangefeedstoreawaited) says. The checkpoint then goes on.

**Test.** `TestAStoreThatIsLostWhileAnotherRestartsIsReplacedUnasked`, which is marked as expected to fail.

**A peer's backup in the place of a store's disk** leads to the same wait. If the copy is fresh enough to be admitted, the peer joins again, which is a restart. The copy retires, and becomes a new store at the first one's address.
That one is then displaced, but not lost. We looked at taking it for lost, as an empty directory at its address would make it, and did not. Control gets the same requests if two stores have exchanged addresses and one has an old disk.
The other's disk is then intact, and a third store that stopped waiting for it could undo commits from an old disk of its own. That the peer still seems up does not tell the cases apart, since control takes seconds to miss a store.
`TestADiskOfAPeerAtAStoresAddressDoesNotMakeThatStoreLost` holds control to that.
