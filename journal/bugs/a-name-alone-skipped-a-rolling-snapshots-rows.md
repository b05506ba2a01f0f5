# A name alone skipped a rolling snapshot's rows

**Found by** a review of the promises.

**Symptom.** A consumer that had acknowledged a partial checkpoint, and came back with only its name, got changes and never the missing rows.

**Cause.** A hold had a timestamp, and nothing to say that the checkpoint there was partial.

**Fix.** Before a named feed sends partial checkpoints, control records how far they go. A name alone is refused until it has acknowledged a later one. That costs one write to control for each turn of five seconds.
A flag that the end of the snapshot clears was considered. But a node finishes before its reader does, and a late call could set or clear it wrongly. A number that only rises has neither fault.

**Test.** `TestANameAloneDoesNotResumeARollingSnapshot`.

## The first fix was too narrow

A tester of the core repeated it under a name that had acknowledged before, and got 100 of 50,000 rows. We had inferred "has the rows" from the hold's timestamp, which an old name already has. A plain snapshot had no guard either.
Every snapshot now marks its name, and only a later acknowledgement of a whole checkpoint clears the mark. The test is `TestAnOldNameAloneResumesOnlyOnceItHasAcknowledgedItsNewSnapshot`.

The refusal also failed the fault runs, whose roaming consumers share one name. The checker now accepts it for a connection by name alone, if a snapshot had been asked for under that name.
That is weaker than before, since a mark that never cleared would pass the fault runs. Only the conformance tests would catch that.

A tester of this fix found that Python's `feed.ack()` acknowledged `from` amid a rolling snapshot, which cleared the mark. It now waits for a checkpoint.

## An acknowledgement from before the snapshot

The same tester showed that a repeat of the name's last acknowledgement cleared the mark too. An old name's snapshot starts at that very timestamp, so the repeat and the true acknowledgement were the same request.
We had thought that this could not be helped. An earlier reader's acknowledgement that arrives late has the same effect, at any timestamp up to the request for the snapshot.

**Fix.** An old name's mark is now the time of the request, which no earlier feed can have passed. A whole checkpoint at or below it has the mark in its history, and its acknowledgement clears just that mark, and not a later snapshot's.
That also cures the opposite fault, in which a second snapshot ended below the first one's mark and left the name refused.
The history carries the proof so that the Python and Java readers, which send it anyway, need no change. To have the node note that it has sent the last row would not do, since a small table fits in the socket's buffers.

**Cost.** A bare acknowledgement of such an early checkpoint no longer lets the name resume. The next checkpoint of the present does.

The refusal now names the mark, so the checker is strict again: no confirmed acknowledgement may lie above the mark, and a snapshot must have been open late enough to have set it.

A tester of this fix began a snapshot on a demoted cluster, and resumed by name on the promoted one, which had never heard of the mark. A cluster that has passed its names on now refuses them a new snapshot.
