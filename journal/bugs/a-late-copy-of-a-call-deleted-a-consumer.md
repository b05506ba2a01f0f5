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

**Still open.** A client that gives up on one capture node and repeats an acknowledgement at another has made two requests, and the first may still take effect.
That node cannot tell how long the request was on its way, so the count would have to come from the client, in every API. We have not made that change.
A sink's report is not counted either, so a late one can show a deleted sink in `status`, and keep its name taken, until it is deleted again.
Reports are in another record than the counts, and no write covers both.

**Tests.** `TestLateCopiesOfCallsNeitherDeleteNorReviveNorAdvanceAConsumer`, `TestOneFamilysDeletionsMoveNoOthersCount` and `TestCountsOfDeletionsNeverFallAndAreBounded`.
`TestARequestThatWasRepeatedElsewhereHasNoLateEffect` is marked as expected to fail.
