# One consumer's acknowledgements stopped the cluster

**Symptom.** A consumer with 512 long names acknowledged them in a loop. After 68 s there was no oracle, and so no commit and no checkpoint.

**Cause.** Each acknowledgement rewrites the record of all holds, here 110 KB. etcd dropped old values only every five minutes, and at 2 GiB
it refuses all writes, the oracle's mark among them.

**Fix.** etcd's leader compacts every 2 s, and a node writes one record at 4 MiB/s at the most. Changes that wait share the next write, so a small
record is no slower than before. etcd's log keeps 250 entries and not 1,000, since each may be a whole record.

**Test.** `TestRewritingALargeRecordIsPacedAndLeavesNoHistory` in `internal/control/quorum`.
