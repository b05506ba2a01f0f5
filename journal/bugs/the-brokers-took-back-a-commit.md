# The Kafka sink repeated a commit that the brokers had taken back

**Found by** a tester of the fixes.

**Symptom.** Let a reader with `read_committed` have the sink's last commit. Kill the broker, and cut that transaction's markers and the coordinator's decision off its logs, as a power cut may, but none of its records.
The next sink exits with 0, and the reader gets the same records again. That happened to the rows of a resend whose sink had exited with 0, and to a change whose sink was killed before its acknowledgement.

**Cause.** The coordinator finds the transaction open, and aborts it. The progress topic then has [the length that was announced](a-running-kafka-sink-repeated-what-an-election-lost.md), which is the same for either outcome. Within a load no acknowledgement shows the loss either.

**Fix.** The sink now reports twice the length as it announces a commit, and one more once that has succeeded. A topic counts for that one more only if it ends with a committed progress. A running sink holds the topic to its own last commit in the same way.
The success goes with the next report, which is the next announcement, the report of an error, or the one at the exit.
At first the sink noted it only once it had also seen the markers. A tester of the clients cut it off in between, and it repeated a commit whose success it had heard. It now notes that with the coordinator's answer.

**What no sink can notice** is such a loss after it has died before that report, or has never heard of the success. So it now [refuses topics that can lose records](../kafka-durability.md). A second developer has checked that the loss cannot be noticed, as follows.

Take two runs. In both, the sink sends a whole transaction, announces it, and dies, the brokers restart, and the next sink starts after `--transaction-timeout`, by when the coordinator has aborted that transaction.
In the first run the sink died just before it asked for the commit, and nothing was lost. In the second it died just after, a reader had the records, and the brokers lost the decision and the markers.
Nothing that the sink does before its request can differ, and it does nothing after it. All that the request left on the brokers is gone. Both runs have the same elections, so the leaders' epochs are equal too.
A reader need not record what it has had. So the next sink finds the same in both, and must do the same. It has these choices:

| Choice | Why it fails |
|---|---|
| Send the changes again, as it does | The reader of the second run gets them twice |
| Leave them out | The reader of the first run never gets them |
| Commit the old records where they are, which would be right in both | No request undoes an abort |
| Refuse | The first run is a kill and a restart of a broker, which we promise to ride out. Every reader would have to start afresh after a share of all ordinary crashes, where no acknowledged write was lost |

Reporting the success sooner only shortens the time in which the sink must die. Within the timeout, the next sink could commit the open transaction under its predecessor's producer id and epoch, before it fences that one.
We have not built that. It leaves the case above as it is. And unless the brokers raise the epoch with each transaction, which those before Kafka 4.0 do not, the request cannot name the transaction that it means:
if the predecessor is alive and has gone on, it would commit half of that one's next. That would be a wrong answer after a plain takeover, in place of a repeat after the loss of acknowledged writes.

**Cost.** One more request to the brokers each time a running sink connects again.

**Tests.** `TestKafkaSinkStopsIfTheBrokerTakesBackItsLastCommit` and `TestKafkaSinkRemembersASuccessThoughItsCommitThenFails`.
