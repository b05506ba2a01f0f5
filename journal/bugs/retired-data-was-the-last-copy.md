# Retired data was deleted while it was the last copy

**Symptom.** Three of six stores came back from copies 5 s old. Each moved its data to `retired/` and rejoined as a new
store. Within 1.25 s all three directories were gone, although 51 ranges had no leader and some had no other copy.

**Cause.** A store deleted `retired/` as soon as it had been given any replica. That shows only that one range is alive.

**Fix.** It asks control, and deletes only when every key lies in a known range with three voters on stores that are up, and
is resolved past a timestamp taken after the retirement. A control node that has just restarted knows no range, and so says no.
We did not narrow the question to the ranges that the old disk held, because a damaged disk cannot list them.

We then went through everything else that deletes or overwrites replicated data, and found five more cases.

| What happened | Now |
|---|---|
| A second retirement deleted the first | Each has its own directory, named after its cluster. Only that cluster can release it |
| Starting an old copy ended the store's id for good, so that the latest disk, put back a minute later, was retired too | If control refused the old copy, it never ran, and the id is only displaced |
| A replica that had missed its removal destroyed itself on control's word, even with all of the range's members lost | It waits until control sees a quorum of the range |
| Without its manifest marker, Pebble started an empty database on top of the old tables | That counts as damage, and the directory is retired untouched |
| A control node deleted etcd's data before it had copied the others', or before founding a new cluster | It retires the data, and deletes it once it has caught up with the same cluster |

These were sound already. A snapshot replaces a replica atomically, and only with a later state. A leader dismisses a replica only
after a quorum has the removal. Garbage collection stays below the published horizon. Capture's disk is a cache.

**Tests.** `TestRetiredDataIsKeptUntilEveryRangeHasAllOfItsReplicas` and `TestAReplicaThatMissedItsRemovalStaysWhileItsRangeHasNoQuorum`
in `internal/store`, `TestADirectoryThatHasLostItsMarkersIsReportedAsDamagedAndLeftAlone` in `internal/store/engine`,
`TestDataThatANodeGivesUpIsKept` in `internal/control`, and
`TestTheLatestDiskMayReturnAfterAnOldOneWasRefused` in `internal/control/roster`.
