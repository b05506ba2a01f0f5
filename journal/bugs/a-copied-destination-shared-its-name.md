# A copy of a destination shared the original's name and hold

**Found by** a tester of the sinks.

**Symptom.** A database was copied for staging, and a sink was run into each. Both ran, with one line in `status`. When the original's sink was stopped, the other went on moving the hold, and the original later exited with 3.

**Cause.** `Progress.Destination` is copied with the rest, so control takes the two for one.

**Fix.** A sink reports when it started, once it owns its progress, and control turns away an owner that is older than the one on record. That one connects again. If the progress is no longer its own, it exits as any fenced copy does.
If it still is, there are two destinations. It then stores a new id, takes the name along, and sets its holds back. The other exits within a second or two, and is refused from then on, as any other destination is.
To stop the older one instead would have been simpler, but a sink for staging would then have stopped billing.

A copy whose sink runs only while the original's is stopped cannot be told from a restore into a new database, and at first it took the hold as a restore does.
To refuse it would have refused every such restore too. So it still takes the name, but a hold now records the place of its destination.
When a sink in another place first moves it, control keeps the lowest of that sink's holds as the consumer `NAME.at-PLACE`, in the same write. That goes once a sink in that place has its own hold there again.
It outlasts `consumer delete NAME`, which is the way forward for an original that is refused.

Each partition used to be judged alone, so a restart in the second before a sink had noticed the copy could leave each destination with some of the names. A partition now takes its name back only if no other's has gone to the other destination.
Two that asked within one commit of each other could still both hear that none had. So the report that takes a name now carries the other partitions' ids as its destination has them, and control compares those in the write that passes the name.
A partition that is turned away connects again and reads them anew, since its own sibling may just have taken a new id too. The report has the new field `siblings`.

**Cost.** Each acknowledgement follows a question to control. Once a copy has been found, the backups from before need `consumer delete NAME` when they are restored, which also forgets the record of discards.
After a restore, a move or a change of the address, the old place's hold keeps history and raises alerts until it is deleted. Each connection to PostgreSQL or Kafka asks one more question.

**Limits.** A copy with the same address and the same identifier of its server is the same place, and nothing could tell it from the original. A hold from an earlier build has no place until its sink has run on this one.
Of two sinks that start together, either may keep the name, the copy's too. The other is refused, and its history is held.

**Tests.** `TestSinksOfADestinationAndItsCopyDoNotBothRun`, `TestControlRemembersADestinationsLatestOwnerAndDiscard`, `TestCopyOfADestinationLeavesTheHoldOfAStoppedSink`, `TestPartitionsOfADestinationAndItsCopyDoNotShareTheNames`,
`TestPartitionsThatFindACopyAtOnceDoNotShareTheNames`, `TestPartitionsThatFindACopyTogetherBothKeepTheirNames` and `TestNamesOfASinksPartitionsPassToOneCopyOfItsDestination`.
