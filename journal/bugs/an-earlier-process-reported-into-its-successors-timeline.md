# A store's earlier process reported into the timeline of its successor

**Found by** CI, in which `TestControlForgetsTheRangesThatARestoreOfTheStoresHasLost` failed once.

**Symptom.** A copy of a store's directory was started while the store's earlier process was still running. Control then kept a range that only the earlier process had, and never listed those of the copy.

**Cause.** Control begins a new timeline before it admits a start, and refuses the earlier process only once it has. Between those two writes the earlier process could be told of the new timeline, and report into it.

**Fix.** The write that admits a start looks at whether the earlier process has entered the timeline. If so, control begins one more. A process is checked again after its entry has been recorded, so one of the two always sees the other.

**Cost.** One more timeline in that case.

**Tests.** `TestAStoresEarlierProcessHasNoSayInTheTimelineOfItsSuccessor`, which failed in six runs of six without the fix. The test that showed it is unchanged.
