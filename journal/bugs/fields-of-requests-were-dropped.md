# Fields of requests were dropped in silence

**Found by** testers of reads and of the clients.

**Symptom.** A write whose assertion was false overwrote a value. `RCCheckTS` and the step of a sample had no effect. A read at timestamp 0, which Java gives when control is away, found nothing. `SplitRegions` succeeded and did nothing, and `DeleteRange` never returned.

**Cause.** Nothing read those fields, and the refusals were where the Go client does not look.

**Fix.** We went through every field of every request that stores and control serve. Those above are refused, and so are other versions of the API, commit timestamps with reads, transactions in files, pessimistic checks, pipelined transactions, local oracles, and spans or revisions of control's one etcd key.
`exclude_tombstone_stores` is honoured. The rest are hints, or ask for less than the store gives.

**Cost.** Programs that set those fields now get an error.

**Tests.** `TestBadInputIsRefusedWithAdviceAndNeverReachesARange` and `TestAScanThatDoesNotBeginInItsRangeIsRefusedAndNotClipped`.
