# The timers of pushes added up to over two seconds

**Symptom.** A slow commit among 95,000 old transactions held the checkpoint for 2.76 s, with about 1 MB locked.

**Cause.** Its primary trailed the fence by 1.2 s, its turn to be pushed came every 0.8 s, and a push that met its commit in flight gained nothing.

**Fix.** A holder that a push leaves over 750 ms behind is pushed again at the next tick. A store does that for at most 64 at a time, so that an overload gets little more work from it.
At first the pushes for which requests wait counted towards those, so a busy store without certificates had none to spare.

**Left.** A writer that keeps more than 64 transactions that slow, among tens of thousands, can still make one of them wait for its turn.
`TestASlowCommitAmongManyOthersAndManyOldTransactionsIsPassedWithinTwoSeconds` shows that, as an expected failure.

**Tests.** `TestASlowCommitAmongManyOldTransactionsIsPassedWithinTwoSeconds` and `TestRequestsThatWaitForPushesDoNotTakeThePlacesOfHoldersFarBehind`.
