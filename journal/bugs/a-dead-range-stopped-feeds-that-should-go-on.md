# A range without a quorum stopped feeds that should go on

**Symptom.** While one range had no quorum:

1. Eight snapshots that waited for it stopped the same caller's snapshots and `before=true` feeds of healthy ranges.
2. A feed with `order=key` and no history delivered nothing, if it began just after capture's log did.
3. One with `order=key` and `before=true` stopped at the first change of that range which it had yet to send.

**Cause.** Sums kept one of the caller's eight slots for as long as they waited, and the turns of rows and lookups doubled without limit. The second feed counted the changes below its start
before its first checkpoint, and the log's gap sent that count to the stores. The third waited for its lookup.

**Fix.** A read gives up its slot whenever it waits for a range. A snapshot that has only waited for a second ends its turn, and rests. In key order the count runs beside the feed, and only checkpoints wait for it.
A change whose previous value cannot be had is postponed, with its key's later changes and the checkpoints, and is asked for again five times a second.

A feed that had postponed 1 MiB, or met a gap in the log, [still waited](key-order-stopped-at-a-gap-or-a-megabyte.md).

**Still open.** Our clients stop once they have more changes above the checkpoint than they may remember. `TestKeyOrderGoesOnHoweverManyChangesTheClientHasToRemember` is expected to fail.

We tried letting them go on with sums alone, as a node that merges shards does. That test then passes, but a reader with a limit of 100 that had handed out 884 changes ended with an error when its node stopped.
The next node sends those changes in another order, among others that the reader has not had. Any subset of them may have been handed out, so telling them apart takes memory for each key at least.
A client can thus wait, fail or repeat, and it waits. To do better, the feed would have to say how far each span of keys is complete. That is a new protocol, and would show ranges' bounds to consumers that may not see them.

**Cost.** A feed in key order with previous values may hold about 1 MiB more, and repeats its lookups for as long as the range is down. A read that has waited for a range must queue for a slot again.

**Tests.** `TestRequestsThatWaitForARangeDoNotStopTheSameCallersFeedsOfOtherKeys`, `TestKeyOrderWithPreviousValuesGoesOnWhileARangeHasNoQuorum`,
`TestPostponedChangesKeepTheirKeysOrderAndTheirPreviousValues`, `TestPostponedChangesComeInOrderBeforeTheirCheckpointOnceTheirRangeReturns` and `TestKeyOrderFromJustAfterTheLogBeginsGoesOnWhileARangeHasNoQuorum`.
