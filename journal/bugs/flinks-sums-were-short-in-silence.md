# Flink's sums were short in silence

While a change was a dead letter, or a snapshot was unfinished, the guide's job gave a short total and no sign of it. The guide only said to leave `--dead-letter` off. After a widening, the job rounded.

The job now joins the sink's progress topics, which commit with the changes. Its totals are null unless every partition has the same file, with the job's type of amount, nothing to load and no letter.
The cost is that there are no totals meanwhile, and that one table's letter withholds the totals of all.

Refusing `--dead-letter` with `--debezium` would have let one bad value stop a sink for good. A record that makes Flink fail would fail it at every replay too.
The checkpoints' topic was tried first, but says nothing while a table is loaded again.

A sink that began without a snapshot, and a job that had not caught up, still gave short totals. [A sum of the rows' hashes](a-flink-job-that-lagged-showed-a-short-total.md) ended both.

Tests, in a real Flink: `TestTheGuidesFlinkJobHasNoTotalWhileTheTopicLacksAnInvoice` and `TestTheGuidesFlinkJobHasNoTotalWithoutASnapshot`.
