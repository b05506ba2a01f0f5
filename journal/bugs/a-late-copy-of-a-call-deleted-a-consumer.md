# A late copy of a call deleted a consumer

**Symptom.** We delayed what was sent to one control node by 0.9 s, deleted a consumer, and acknowledged it again at an earlier timestamp, which is the way to rewind one.
Both calls succeeded, and a second later the consumer was gone. A feed by that name would then have begun at the present. A late acknowledgement could likewise
bring a deleted consumer back, or move a rewound one forward again. Forty pauses of a control node never showed it, since the node then reads a call and its cancellation together.

**Cause.** A capture node asks every control node once the first is slow, and takes the first answer. The other copies are cancelled, but a cancellation can be as late as its call.
Acknowledgements alone may come in any order, because a hold only rises. A deletion makes the order matter.

**Fix.** The horizon's record counts deletions, and a call that changes a hold has no effect unless it names the present count. Otherwise it is told the count, and the caller asks again.
Nobody does that for a copy of a call that has returned. Names share a count if they have the same part before their dot, which is what one certificate may use.

At first a hash chose among 1,024 counts, so one pair of certificates in 1,024 shared one. With 64 callers that made and deleted names without end, an acknowledgement
that shared their count took up to 0.8 s, and with 256 over 2 s, while others took 0.04. Now the first 1,024 families to have a deletion get a count of their own.
Only later ones share, so the record stays small, and no consumer can bring that about.

**Cost.** The record and both calls have new fields. Once a name has been deleted, each acknowledgement or deletion that shares its count takes a second call to control, though no second write.
Deletions that share a count take turns.

**The clients had the same fault.** They repeated a deletion at another capture node and reported success, while the first copy could still remove the consumer that was made next.
Now the Go and Python clients ask for the time, to find a node that serves, and send the deletion once. If that fails, they say that the outcome is unknown.
It costs one more call, and a deletion fails if its node or control does so just then. The tests are `TestADeletionThatMayStillArriveIsNotCalledASuccess` and Python's `test_deletion.py`.
The same rule would not do for acknowledgements and reports, since every consumer and sink would then fail with its capture node.

**So the count now comes from the client.** A client that gives up on one capture node and repeats a request at another has made two, and the first could still take effect:
an acknowledgement, the start of a feed with a new name, a sink's report, or a deletion of unknown outcome that the user had repeated. The node cannot tell how long a request was on its way.
Each of the four now has an optional field for the count. If it is wrong, the node refuses with the right one, and only a client that still waits asks again. The clients begin
every call with 0 and remember nothing, so they carry no count across a restore or to another cluster.

- A counted deletion of a name that does not exist still raises the count. Otherwise its first copy could remove the consumer that was made after "no such consumer".
- A deletion that is refused for its count may have succeeded through another copy between capture and control. So only a name that exists is refused that way, and the clients take a later "no such consumer" for success.
- The clients still do not repeat a deletion, because "no such consumer" would then not say whether there had been one. It is now safe for the user to.
- Reports are in another record than the counts, and no write covers both. A report is compared with the count after its own record has been read, and every deletion changes that record after it has raised the count.
  So a report that misses a deletion either fails to be written, and is compared again, or is removed by it. A report keeps its count, so the second half of a slow deletion leaves a later report alone.

**What that costs.** Once a name has been deleted, each of these requests of its family takes a second round trip from the client, and no longer only from the capture node. Reports did not take one before.
A counted deletion writes both records, even if there was nothing to delete. It also makes the family's other requests ask again: while 1, 4 and 16 callers deleted missing names
of one family without a pause, its slowest acknowledgement took 0.03, 0.3 and 1.3 s. Whoever can do that may also delete the consumer itself.

Two gaps were closed later: [a merged feed](a-merged-feed-brought-its-consumer-back.md) and [a deletion that found nothing](a-deletion-found-nothing-and-left-a-consumer.md).

**Requests without the field.** Nothing tells their late copies from new requests, so we first thought that nothing could be done. But both can be refused, if the refusal tells a sender that still waits how to go on.
Control now remembers hashes of the last 4,096 deleted names, and a request without a count gets 409 for one of those. The count alone would not do, since a family shares it, and one deletion would break its siblings' plain acknowledgements.
The name stays on the list when it is made again, or a late acknowledgement could advance the new consumer. The cost is that a script which reuses a deleted name through `curl` must send the count from then on. `TestALateRequestThatNamesNoCountRevivesNoConsumer` covers it.
A first, plain deletion then got that 409 if its own hedged copy came first and control did not say in time that the name had gone. That is now a 503, as `TestADeletionIsNotRefusedBecauseItsOwnCopyCameFirst` checks.

**Across a restore.** A restore sets the counts back with the consumers. A request that stayed on its way through it found its count again after the next deletion, and brought the consumer back.
Now a deletion in any timeline but the first raises the count to at least 65,536 times the second in which that timeline began, which is past every count that was lost unless the clocks were set back too.
Counts are then large numbers, though below 2^53. `TestARequestThatIsDelayedThroughARestoreRevivesNoConsumer` shows it.

**Tests.** `TestLateCopiesOfCallsNeitherDeleteNorReviveNorAdvanceAConsumer`, `TestOneFamilysDeletionsMoveNoOthersCount` and `TestCountsOfDeletionsNeverFallAndAreBounded`.
For the clients: `TestARequestThatWasRepeatedElsewhereHasNoLateEffect`, `TestADeletionOfUnknownOutcomeHasNoEffectOnceItHasBeenRepeated`, `TestNoCopyOfAClientsRequestUndoesADeletionOrWhatFollowed`,
`TestARequestOverHTTPMayNameTheCountOfDeletions`, `TestADeletionLeavesAReportThatCameAfterIt` and Python's `test_counts.py`.
`TestNoReportOutlivesADeletionThatItRaces` races reports with a deletion on three control nodes. If a deletion need not change the reports' record, a report outlived 49 of 654 deletions, and otherwise none of 530.
