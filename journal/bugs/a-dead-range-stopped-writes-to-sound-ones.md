# A range without a quorum stopped writes to sound ones

**Found by** a tester of the core.

**Symptom.** Run five stores, with two ranges that share only one of them, and kill the first range's other two. Have one `client/kv` try 250 transactions a second, each with a key in both ranges and a deadline of a second.
After 6,500 of them, it cannot commit even a single key in the sound range. Its commits time out, or fail with `the store has too many open transactions, and this writer has its share of them`. Twenty seconds of rest do not help.
Without certificates a new process can write again. With them it cannot, since a writer is a name on a host. After under 4,096 such transactions, the sound range still took writes.

**Cause.** Each failed transaction has its primary in the dead range, and leaves a secondary in the sound one. Its client rolls back the primary first, and so never gets to the secondary, and no push can learn its fate.
Those locks make the store crowded at 4,096, and `Crowd.Admit` then lets each writer open 64 more. The writer's next failures take all of those, and none ends until the range is back.

**Fix, not yet made.** Count against a writer's share only the transactions whose primaries answer pushes. Once a store is crowded, refuse instead a prewrite whose primary lies in a range that has answered no push for some seconds, which bounds the others.

**Tests.** `TestARangeWithoutAQuorumStopsNoWritesToOtherRanges` in `internal/lab/conformance` is expected to fail.
