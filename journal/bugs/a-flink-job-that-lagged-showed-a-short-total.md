# A Flink job that lagged showed a short total

Flink reads each topic at its own pace. A job that had read the progress and half of the snapshot gave half of the total, as one that was vouched for.

Offsets cannot say how far it has read: a delete takes its row's offset away, and a shuffle reorders the rest. So the job compares contents. Each envelope has a hash of its row in a header.
The sink keeps the sum of the hashes of each table's rows, from the snapshot and the previous values, and stores it with its progress. The job sums its own rows' hashes in the same row as its
totals, which are null unless the two sums are equal. That depends on neither order nor compaction. A table without a snapshot has no sum.

It costs two hashes and about 40 bytes for each change. Under steady writes the totals are null after each commit until both topics have been read, and the job rewrites all totals for each change.
A topic from an earlier release needs one `--resend`. The totals are still running ones: those of the last commits that the job has read.

An unbounded job with a parallelism of 3 was run once under 50 s of transfers and deletes among 3,000 invoices. Each carrier's total appeared 148 times and was always exact, among some 11,000 null ones.

Tests, in a real Flink: `TestTheGuidesFlinkJobHasNoTotalUntilItHasCaughtUp` and `TestTheGuidesFlinkJobHasItsTotalAfterALetterAndAResend`.
