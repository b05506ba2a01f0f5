# An older copy of a sink took over

**Symptom.** The newest copy exited as fenced, when an earlier one that had been paused as it started woke up.

**Cause.** Whichever copy claimed the progress last won, whenever it had started.

**Fix.** A copy first takes a timestamp from the cluster, stores it with its claim, and yields to a later one. If it was held up before it got the timestamp, it takes that time off. A prompt copy does not use its clock, so no clock can lock a restart out.

**Cost.** A sink waits for the cluster before it connects to its destination, so it reports a wrong password only then. A pause before the process has read its command line cannot be counted.

**Test.** `TestCopyThatStartedLastWinsWhereverEitherIsPaused` and `TestStartByAnotherClustersTimestampsTurnsNoCopyAway`.
