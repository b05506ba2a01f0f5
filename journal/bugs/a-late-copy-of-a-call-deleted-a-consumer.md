# A late copy of a call deleted a consumer

**Symptom.** We delayed what was sent to one control node by 0.9 s, deleted a consumer, and acknowledged it again at an earlier timestamp, which is the way to rewind one.
Both calls succeeded, and a second later the consumer was gone. A feed by that name would then have begun at the present. A late acknowledgement could likewise
bring a deleted consumer back, or move a rewound one forward again. Forty pauses of a control node never showed it, since the node then reads a call and its cancellation together.

**Cause.** A capture node asks every control node once the first is slow, and takes the first answer. The other copies are cancelled, but a cancellation can be as late as its call.
Acknowledgements alone may come in any order, because a hold only rises. A deletion makes the order matter.

**Fix.** The horizon's record counts deletions, and a call that changes a hold has no effect unless it names the present count. Otherwise it is told the count, and the caller asks again.
Nobody does that for a copy of a call that has returned. There are 1,024 counts, chosen by the part of the name before its dot, so the record stays small, and a
consumer that deletes its own names without end delays hardly anybody else.

**Cost.** The record and both calls have new fields. Once a name has been deleted, each acknowledgement or deletion that shares its count takes a second call to control, though no second write.
Deletions that share a count take turns.

**What it does not cover.** A client that gives up on one capture node and repeats its request at another has made two requests, and the first may still take effect.
A sink's report is not counted either, so a late one can show a deleted sink in `status` until it is deleted again.

**Test.** `TestLateCopiesOfCallsNeitherDeleteNorReviveNorAdvanceAConsumer`.
