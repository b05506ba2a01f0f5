# The timers of pushes added up to over two seconds

**Symptom.** A slow commit among 95,000 old transactions held the checkpoint for 2.76 s, with about 1 MB locked.

**Cause.** Its primary trailed the fence by 1.2 s, its turn to be pushed came every 0.8 s, and a push that met its commit in flight gained nothing.

**Fix.** A holder that a push leaves over 750 ms behind is pushed again out of its turn. At first a store did that for at most 64 at a time, so 200 slow clients still made one wait for 2.8 s.
Now all such holders are in a queue of their own, the furthest behind first. With m of them a tick takes 16×√m, or 512 if that is more. So even if a whole store's transactions are that slow, each is pushed every 0.4 s,
and one whose commit is in flight at every tick. The pushes for which requests wait do not count towards that.

**Cost.** A store all of whose old transactions are that far behind makes up to three times as many pushes.

**Tests.** `TestASlowCommitAmongManyOldTransactionsIsPassedWithinTwoSeconds`, `TestASlowCommitAmongManyOthersAndManyOldTransactionsIsPassedWithinTwoSeconds`,
`TestAStoreFullOfSlowTransactionsHasNoneTwoSecondsBehind` and `TestRequestsThatWaitForPushesDoNotTakeThePlacesOfHoldersFarBehind`.
