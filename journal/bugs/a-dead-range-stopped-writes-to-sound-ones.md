# A range without a quorum stopped writes to sound ones

**Found by** a tester of the core.

**Symptom.** Run five stores, with two ranges that share only one of them, and kill the first range's other two. Have one `client/kv` try 250 transactions a second, each with a key in both ranges and a deadline of a second.
After 6,500 of them, it cannot commit even a single key in the sound range. Its commits time out, or fail with `the store has too many open transactions, and this writer has its share of them`. Twenty seconds of rest do not help.
Without certificates a new process can write again. With them it cannot, since a writer is a name on a host. After under 4,096 such transactions, the sound range still took writes.

**Cause.** Each failed transaction has its primary in the dead range, and leaves a secondary in the sound one. Its client rolls back the primary first, and so never gets to the secondary, and no push can learn its fate.
Those locks make the store crowded at 4,096, and `Crowd.Admit` then lets each writer open 64 more. The writer's next failures take all of those, and none ends until the range is back.

**Fix.** The pusher notes the ranges that it has had to locate for three seconds without an answer to any push. Up to 1,024 of a writer's transactions whose primaries lie in those do not count against its share.
A crowded store refuses new ones with such a primary, so that they do not pile up. A range that control cannot locate is not noted, so its transactions count as before.

**What remains.** The store refuses the writer no more, but the writer's own process can still be slow. With two threads on a machine with a load of 250 to 430, it committed 17, 14 and 8 of 20 transactions within their two seconds.
The others timed out at all stages, even in asking for a timestamp, while other processes committed at once. It still had 8,900 goroutines and was busy, probably with the rollbacks that it retries in the dead range.

**Cost.** A writer that has used up its share is refused for those three seconds. In a crowded store, a transaction whose primary's range has no quorum gets a `retryable` error, and does not wait for the range.

**Tests.** `TestARangeWithoutAQuorumStopsNoWritesToOtherRanges` in `internal/lab/conformance`, and `TestARangeIsSilentOnlyWhileItsPushesKeepFailing`.
