# A range without a quorum stopped feeds that should go on

**Symptom.** While one range had no quorum:

1. Eight snapshots that waited for it stopped the same caller's snapshots and `before=true` feeds of healthy ranges.
2. A feed with `order=key` and no history delivered nothing, if it began just after capture's log did.
3. One with `order=key` and `before=true` stopped at the first change of that range which it had yet to send.

**Cause.** Sums kept one of the caller's eight slots for as long as they waited, and the turns of rows and lookups doubled without limit. The second feed counted the changes below its start
before its first checkpoint, and the log's gap sent that count to the stores. The third waited for its lookup.

**Fix.** A read gives up its slot whenever it waits for a range. A snapshot that has only waited for a second ends its turn, and rests. In key order the count runs beside the feed, and only checkpoints wait for it.
A change whose previous value cannot be had is postponed, with its key's later changes and the checkpoints, and is asked for again five times a second.

**Still open.** A feed that has postponed 1 MiB, which is some thousands of small changes of that range, waits for it. To go on it would have to drop them and read them again later, which we have not tried.
Our clients stop too, once they have more changes above the checkpoint than they may remember. They need those to drop repeats after a reconnect.
`TestKeyOrderGoesOnHoweverManyChangesLackTheirPreviousValues` and `TestKeyOrderGoesOnHoweverManyChangesTheClientHasToRemember` are expected to fail.

**Cost.** A feed in key order with previous values may hold about 1 MiB more, and repeats its lookups for as long as the range is down. A read that has waited for a range must queue for a slot again.

**Tests.** `TestRequestsThatWaitForARangeDoNotStopTheSameCallersFeedsOfOtherKeys`, `TestKeyOrderWithPreviousValuesGoesOnWhileARangeHasNoQuorum`,
`TestPostponedChangesKeepTheirKeysOrderAndTheirPreviousValues`, `TestPostponedChangesComeInOrderBeforeTheirCheckpointOnceTheirRangeReturns` and `TestKeyOrderFromJustAfterTheLogBeginsGoesOnWhileARangeHasNoQuorum`.
