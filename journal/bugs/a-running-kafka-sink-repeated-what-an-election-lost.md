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

A sink that is started after the loss cannot know of a commit that was never acknowledged, as one is for up to a second, nor of one within a snapshot, where the checkpoint stands still. Nor does it refuse a progress that is still at its start, since a rival copy acknowledges its own start before it learns that it has lost.
The reader's own check of the leader's epoch is all that is left there.

**Cost.** One more call to the cluster for each connection to Kafka, and a new field in the progress. Kafka that is restored whole from a backup now stops the sink, and so does an acknowledgement that somebody makes under its name. `rangefeed consumer delete` ends both.

**Tests.** `TestARunningKafkaSinkStopsIfItsTopicAndProgressAreSetBackTogether` cuts both logs of one broker, restarts the sink, and follows its advice.
`TestKafkaSinkStopsIfItsTopicAndProgressAreSetBackToItsStart` shows what is left, and is marked as expected to fail.
