# Control's old disks outgrew the stores' memory

**Symptom.** Control's disks were copied, a consumer was acknowledged, and the power was cut three seconds after the copy. The copies were started twenty seconds before the stores.
The cluster became ready as if nothing had happened, and the consumer was gone with its hold. On busy cores, disks about a second old went unnoticed in four rounds of nine even with the stores running.

**Cause.** A store shows the highest revision that it has heard, but old disks raise their revision as they run. The second check, of the store's timeline and mark, does not wear off like that.
But it allowed a mark 10 s beyond the one with which control had ended that timeline, for the sake of backups whose directories are not copied at one moment.

**Fix.** It allows nothing. A store takes a timeline's id and mark from one entry of one committed record, and that mark is final once the timeline has ended.
So without a setback no store has heard a higher one, however stale its notices are, and however far the control node lags. Timelines that are current or forgotten are judged as before, and no format changes.

**Not taken.** We could have stopped control for good on this evidence, as on a later revision. But a cluster that was restored on purpose would then be ended by any one store of its original,
even months later. `TestARestoredCopyDoesNotAdmitAStoreOfItsOriginal` forbids that. Nor do we record the revision at which a timeline ended: the write that ends it cannot know its own revision, and an estimate could accuse falsely.

**Tests.** `TestOldDisksOfControlThatHaveOutgrownTheLatestAdmitNoStore`, and a row of `TestAChainContinuesItsOwnPastAndNoOther`.
`TestAChainThatWasNeverSetBackContinuesAllThatAStoreRemembers` looks for a refusal without a setback.

**Cost.** In a backup of a running cluster, a store whose saved memory is later than control's copy is now always refused. Such a backup cannot be told from the fault.
Before, it came up if control had outgrown the difference, and otherwise stopped control for good. Copies of a stopped or frozen cluster are not affected.

**A second fix.** Such disks turned the stores away, but went on answering from their old records. The settled timestamp now tells the two cases apart that were "not taken" above, and `--abandon-timeline` lifts a wrong stop.
A store of another history stops control, whatever its revision, if it has heard at least as late a settled timestamp as control has, and no range has worked in control's current timeline. A copy that is in use is therefore not stopped.
Nor does a settled timestamp count that lies in control's future, since a history may have been given up for its wrong clocks. So old disks whose own clocks are that far behind still only turn the stores away.
The cost is that a stray store of a later history, which comes while a whole cluster is starting, now stops it with any revision, as it did with a higher one. The first test above now requires the stop.

**Still open, and why no fix is possible.** Until a store comes, old disks answer from their records. They are, byte for byte, what a stop or a power cut at the moment of the copy would have left, and after that control must serve: no store can join otherwise.
And a store hears of the mark at least every 0.8 s, and saves it every 2 s. If all stores stop sooner than that after the copy, their disks may be just what that power cut would have left too, so no check can ever tell.
Histories and timelines do not help, since every record of what followed was on the disks that are gone. Only an acknowledgement that waited for the stores' disks would leave a trace elsewhere, and none could then be made while the stores are down.
So disk snapshots lie [outside the fault model](../../internal/timeline/doc.go).

**Where control knows of the restore,** because its cluster has a parent, a feed under an unknown name needs `from` or `snapshot`. A lost acknowledgement then only repeats changes, and a lost consumer is told.
To refuse that always would cover disk snapshots too, but would break every first `tail --consumer`. `TestARestoredClusterStartsNoUnknownConsumerAtThePresent` covers it.
