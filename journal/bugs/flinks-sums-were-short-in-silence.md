# Flink's sums were short in silence

While a change was a dead letter, or a snapshot was unfinished, the guide's job gave a short total and no sign of it. The guide only said to leave `--dead-letter` off. After a widening, the job rounded.

The job now joins the sink's progress topics, which commit with the changes. Its totals are null unless every partition has the same file, with the job's type of amount, nothing to load and no letter.
One table's letter withholds the totals of all.

Refusing `--dead-letter` with `--debezium` would have let one bad value stop a sink for good. A record that makes Flink fail would fail it at every replay too.
The checkpoints' topic was tried first, but says nothing while a table is loaded again.

A sink that began without a snapshot still gave short totals. Its progress now lists such tables in `no_snapshot` until they are sent again, and the job looks at that too.

A job that has read the progress but not yet all invoices still shows a short total. Flink's SQL cannot tell how far a source has been read: it drops tombstones, and a second source on the topic has its own pace.

Tests, in a real Flink: `TestTheGuidesFlinkJobHasNoTotalWhileTheTopicLacksAnInvoice`, `TestTheGuidesFlinkJobHasNoTotalWithoutASnapshot` and, expected to fail, `TestTheGuidesFlinkJobHasNoTotalUntilItHasCaughtUp`.
