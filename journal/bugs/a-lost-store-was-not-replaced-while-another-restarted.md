# A lost store was not replaced while another restarted

This bug is open.

**Symptom.** One store of a range is lost for good, and another restarts before the first has been replaced. `--repair-after` passes, the range has no leader, and the checkpoint waits. `status` names both stores.
[The check of the promises](../checking-the-promises.md) saw that in six of seven rounds.

**Cause.** A store that restarts cannot know whether its disk is an old copy, so it takes no part in a range until it has heard from both of its peers. The range then has no quorum, and a repair needs one.

**Why it stays.** The lost store may be the only one to know that [the disk is old](an-old-disk-voted.md). To give it up after a time would risk lost commits without anybody having chosen that, so we leave the choice to an operator.

**What to do.** Start the store that is away or, if its disk is gone, run `rangefeed store lost`, as [the runbook](../../docs/runbook.md#rangefeedstoreawaited) says. The checkpoint then goes on.

**Test.** `TestAStoreThatIsLostWhileAnotherRestartsIsReplacedUnasked`, which is marked as expected to fail.
