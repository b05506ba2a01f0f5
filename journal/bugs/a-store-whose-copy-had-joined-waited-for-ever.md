# A store whose copy had joined waited for ever, and could keep its ranges leaderless

**Symptom.** [The check of the promises](../checking-the-promises.md) started a copy of a running store's disk at another address, and then stopped it. The original ran on, "waiting for a control node".
Seven of fifteen ranges had no leader for as long as we watched, although two sound voters were up, and `--repair-after` did nothing. No commit was lost.

**Cause.** Control admitted the copy as a later start of that store, and from then on refused the original, which only tried again. The peers had refused the copy, and addressed their frames to it to say so.
So the original could confirm nothing, while its own frames kept them from missing it. A very late copy of an earlier start's request to join could have done the same.

**Fix.** A store that hears from control that another process has joined under its id stops, and joins again. That is a start like any other: it waits for its witnesses, and if its disk is behind, it retires that and gets a new id.
Of two that both run, one is behind as soon as the other has written. If both have written, both may be retired, which is the loss of one disk.
This fix alone let [two equal disks take turns](two-copies-of-a-store-took-turns.md), and did nothing for [an original that cannot reach control](peers-kept-sending-to-a-superseded-store.md).

**Cost.** Control's refusal has a code of its own.

**Test.** `TestAStoreWhoseCopyHasTakenItsIdJoinsAgain`, in which the original was never heard of again without the fix.
