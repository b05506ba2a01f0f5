# A position that could not be checked was served

**Symptom.** After a restore, a position that the cluster did not hold got 200 in five cases:

1. It was a snapshot's header, and the stores had taken over 200 ms to count.
2. The horizon had come within ten seconds below it, by `gc`, a short `--gc-ttl`, or because its capture node had been cut off from control.
3. It was resumed with other keys, and its own were too long to spell out or were forbidden to the caller.
4. It was the header of a feed that had been resumed with other keys.
5. Its timeline was not among the last 64, and its last seconds happened to match.

**Cause.** Where there was no evidence, or none that could be counted, we accepted, for fear of refusing after an ordinary restart.

**Fix.** Mostly the evidence is now there, and otherwise the position is refused.

1. Over HTTP, a `progress` line with the evidence precedes the first row.
2. The stores collect no further than the evidence of an unsettled position can reach, in the current timeline and in any past one that the horizon has not left. A recount may read below the horizon.
   A sum that matches is proof wherever it begins. A capture node hands out no checkpoint over two seconds beyond the mark that it has heard, which bounds what must be kept.
3. It gets 400, which says to read the old keys up to a later checkpoint first.
4. The header keeps the evidence that it was given.
5. Control keeps every timeline that reaches above the horizon, up to 1,024. A position in a forgotten one gets 410.

**What we rejected.** Refusing a `gc` that lands on evidence does not help if the timeline ends after it. Refusing every position whose evidence is below the horizon would
refuse good ones after each restart that follows a forced `gc`.

**Cost.** A forced `gc` frees the latest versions about 17 s later. A cluster that was never set back can refuse a position of its own in cases 3 and 5, though never as diverged.

**What we got wrong at first.** We took evidence to be at most ten seconds long. It is longer when one checkpoint covers a stall, and just after an outage. Under faults, with a short retention, a
stalled consumer was refused though nothing had been restored. Now a feed counts its last seconds again whenever its evidence reaches too far below what it has heard to be settled. Each timeline records the
least that any node with an unsettled position can have heard, and the stores go by that. These counts may read below the horizon too.

**Fewer refusals.** A position spells out keys of up to 2 KiB, where it was 64 bytes. A sink of a few tables was over that, and a new table or a dead letter's look-up got 400 after a power cut.
The cost is a longer `history` for such feeds, of up to 3,000 characters. Later, four more cases were narrowed:

- Longer prefixes are abridged to their first bytes, their length and their hash. Capture scans what the first bytes cover, and counts the keys that match.
- A start and an end are always spelled out, as far as they can matter to a key. They used to be hashed beyond 2 KiB, and a hash cannot say which keys lie between them. Such a feed's `history` can now have 11,200 characters.
- Where not all of the keys can be counted, those that the caller may read are. A sum that matches is still proof.
- A full chain forgets its shortest timeline, and never its oldest or its last 64. So a loop of restarts no longer costs the position of a consumer that stopped before it.

**Found in review.** A node that merges shards for a consumer passed the consumer's history on to them, under its own certificate. They counted whatever keys it named, and their refusal quoted the count and digest.
They now get evidence only about the feed's own keys. The node has checked the rest as the consumer, and does so again in each new timeline. `TestAMadeUpHistoryCannotHaveTheShardsCountForbiddenKeys` shows it.

**Permits.** A consumer whose certificate had lost some keys could not have them counted, or a made-up history would let it test guesses about them. To sign the history would not do, since a reader that merges shards writes its own.
So a node signs only that a consumer of that name could read those keys at that timestamp, and the permit travels in the history, through any merge. Up to that timestamp the keys are counted for that name, which learns nothing that it could not have read.
The position is judged as any other, so one that the cluster has lost gets `history_diverged`. The secret is in the oracle's record, and control tells it only to nodes with certificates.
The cost is about 23 characters in such a consumer's history, which earlier builds cannot read, and one signature for each of its checkpoints.
`TestAPositionIsCheckedThoughItsKeysAreNoLongerItsConsumersToRead` takes the place of a marked test that made its own history up, and so could not be told from a guess. The others are
`TestAPermitIsGoodOnlyForItsConsumerItsKeysAndItsPast`, `TestAllCaptureNodesSignAlikeThroughARestartOfTheWholeCluster` and `TestControlKeepsItsSecretWhileAnybodyMayAttend`.

**Permits for long prefixes.** These were not honoured, since a consumer could choose a prefix of its own whose first bytes, length and hash match a forbidden one. Prefixes are now abridged with 16 bytes of SHA-256, and their permits count.
Such a history can have 3,600 characters. One that an earlier build wrote is still checked, by a scan.

**What is left.** Each of these refusals would otherwise be a guess.

- Changes to prefixes that an earlier build has abridged, and that the caller may no longer read.
- A timeline that has been forgotten. A restored cluster must draw another id than the lost one did, so no bounded record can recognize every id.

We tried the short way out of each. Both made their marked tests pass, and both were undone.

- *Counting forbidden keys.* A consumer's made-up history then told it whether its guess of a secret value was right, in `TestAMadeUpHistoryCannotTestGuessesAboutForbiddenKeys`.
  A real position and a guess are the same bytes, so whatever accepts the one confirms the other. Only a signature over the keys and the time can tell them apart, which is what a permit is.
- *Judging a forgotten timeline by its evidence alone.* Of 2,048 positions from a copy that had parted a minute earlier, and held an invoice that this cluster did not, 1,088 were served. None is now.
  Evidence covers only the last seconds, and a position cannot say where its branch parted. Two branches begin with the same disks, and so with the same secrets, which leaves only their random ids to tell them apart.
  Recognizing those takes some bits for each, however they are stored.

`TestAPositionOfManyPrefixesIsCheckedThoughTheKeysHaveChanged`, `TestAPositionOfVeryLongPrefixesIsCheckedWithAnyOtherKeys`, `TestAPositionOfVeryLongBoundsIsCheckedWithAnyOtherKeys`, `TestBoundsOfAnyLengthNameExactlyTheirKeys` and `TestALoopOfRestartsForgetsOnlyItsOwnTimelines` show the fixes.
So do `TestAPositionOfVeryLongPrefixesIsAcceptedThoughTheyAreNoLongerItsConsumersToRead` and `TestPrefixesThatAnEarlierBuildHasAbridgedAreStillKnown`.
`TestAClusterThatWasNeverSetBackAcceptsAPositionFromTheMiddleOfALoopOfRestarts` is expected to fail.

**Tests.** `TestAClusterThatWasNeverSetBackAcceptsAPositionWhoseEvidenceWouldBeLong`, `TestTheEvidenceOfACheckpointThatCoversALongTimeIsShort`,
`TestASnapshotsHeaderVouchesForItsRowsThoughTheStoresWereSlowToCount`, `TestAPositionIsCheckedThoughTheHorizonIsForcedUpToIt`, `TestAFeedFromTheHorizonVouchesForTheChangesBelowIt`,
`TestAPositionIsNeverServedUncheckedBecauseTheKeysHaveChanged`, `TestAChainIsBoundedAndForgetsNoPositionThatItCouldServe` and `TestAPositionWhoseEvidenceWasCollectedIsNeitherServedNorCalledDiverged`.
