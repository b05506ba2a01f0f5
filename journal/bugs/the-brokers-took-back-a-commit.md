# The Kafka sink repeated a commit that the brokers had taken back

**Found by** a tester of the fixes. It is mended in part.

**Symptom.** Let a reader with `read_committed` have the sink's last commit. Kill the broker, and cut that transaction's markers and the coordinator's decision off its logs, as a power cut may, but none of its records.
The next sink exits with 0, and the reader gets the same records again. That happened to the rows of a resend whose sink had exited with 0, and to a change whose sink was killed before its acknowledgement.

**Cause.** The coordinator finds the transaction open, and aborts it. The progress topic then has [the length that was announced](a-running-kafka-sink-repeated-what-an-election-lost.md), which is the same for either outcome. Within a load no acknowledgement shows the loss either.

**Fix.** The sink now reports twice the length as it announces a commit, and one more once that has succeeded. A topic counts for that one more only if it ends with a committed progress. A running sink holds the topic to its own last commit in the same way.
The success goes with the next report, which is the next announcement, the report of an error, or the one at the exit.

**Still open** is a sink that dies before that report, or never hears of the success. The brokers and the cluster are then exactly as after a sink that died just before it ended the transaction, so no check can tell the two apart.
To refuse both would stop a sound sink after an ordinary kill. To finish the transaction instead of aborting it fails once it has timed out.

**Cost.** One more request to the brokers each time a running sink connects again.

**Tests.** `TestKafkaSinkStopsIfTheBrokerTakesBackItsLastCommit`. `TestKafkaSinkStopsIfTheBrokerTakesBackACommitThatItNeverHeardOf` is marked as expected to fail.
