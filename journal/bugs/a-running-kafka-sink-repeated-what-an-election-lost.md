# A running Kafka sink repeated what an unclean election had lost

**Found by** a tester of the sinks, on three brokers.

**Symptom.** Put the table's topic and the progress topic on brokers 1 and 2, and allow unclean elections. Start the sink, and a reader with `read_committed`. Kill broker 1, and write a key, which the reader gets. Kill broker 2, and start broker 1.
The sink connects again and goes on, though the guide says that a topic which has lost records stops it. The reader gets the key a second time.

The changes are packed more tightly the second time, so new ones land at offsets that were read before. In one run a new change had offset 24, and the reader had been at 25. Kafka's own consumer noticed the new leader and went back.
A reader that resumes from a bare offset would miss that change.

**Cause.** The sink [compares each topic with its stored progress](a-topic-that-lost-records-went-unnoticed.md). A broker that was down lacks the same transactions in both, so they agree. The running sink knows that it has committed more, but `admit` does not look at that,
since going on from an older progress is right in PostgreSQL.

**Fix.** The Kafka destination remembers the lengths of its last commit across connections, and checks those too. That alone would last only until a supervisor restarted the sink.
So before each connection the sink also reads its own acknowledgement from the cluster, which is never ahead of a sound progress, and refuses a progress that is behind it.
The topics are still right for a reader that starts afresh, so the way forward is to stop the readers and delete the consumer. Topics that are all loaded anew need no such step.

That left three losses which no acknowledgement shows: of a commit that had not been acknowledged yet, of one within a load, where the checkpoint stands still, and of all since the start, which a rival copy may acknowledge too.
Now the sink tells the cluster of **every commit before it ends the transaction**, so no reader has seen a commit of which the cluster has not heard. What it tells is the length that the progress topic will have.
That does not depend on the outcome, since an aborted record keeps its offset and gets a marker too. So a sink that dies between the two steps is not taken for one that has lost records, as it would be with a count of commits or a checkpoint.
A new copy that finds the topic shorter than that is refused, with the same way forward. It looks on two connections, because another copy may commit just after it has read the length.
The check of acknowledgements stays, for what an earlier build has committed.

A broker that loses the end of a transaction together with the coordinator's decision, and none of its records, makes an abort of it. That has [a file of its own](the-brokers-took-back-a-commit.md).

**Cost.** Two more calls to the cluster at a start, and one durable write in control for each commit, during which the Kafka transaction stays open. Writes that wait together are one. On a crowded machine, a change reached a reader 9 to 17 ms later at the median than through the sink without this, which ran beside it and took 28 to 125 ms. A Kafka sink now commits only while control answers, within a snapshot too.
The progress and the sinks' reports each have a new field. Kafka that is restored whole from a backup stops the sink, and so does an acknowledgement that somebody makes under its name. `rangefeed consumer delete` ends both.

**Tests.** `TestARunningKafkaSinkStopsIfItsTopicAndProgressAreSetBackTogether` cuts both logs of one broker, restarts the sink, and follows its advice.
`TestKafkaSinkStopsIfItsTopicAndProgressAreSetBackToItsStart` and `TestKafkaSinkStopsAtALossThatNoAcknowledgementShows` have the three later cases, and a commit that is announced and never made.
