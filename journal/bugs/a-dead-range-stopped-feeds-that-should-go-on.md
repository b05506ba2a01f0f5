# A range without a quorum stopped feeds that should go on

**Symptom.** While one range had no quorum:

1. Eight snapshots that waited for it stopped the same caller's snapshots and `before=true` feeds of healthy ranges.
2. A feed with `order=key` and no history delivered nothing, if it began just after capture's log did.

**Cause.** Sums kept one of the caller's eight slots for as long as they waited, and the turns of rows and lookups doubled without limit. The second feed counted the changes below its start
before its first checkpoint, and the log's gap sent that count to the stores.

**Fix.** A read gives up its slot whenever it waits for a range. A snapshot that has only waited for a second ends its turn, and rests. In key order the count runs beside the feed, and only checkpoints wait for it.

**Tests.** `TestRequestsThatWaitForARangeDoNotStopTheSameCallersFeedsOfOtherKeys` and `TestKeyOrderFromJustAfterTheLogBeginsGoesOnWhileARangeHasNoQuorum`.
