# A running Kafka sink repeated what an unclean election had lost

**Found by** a tester of the sinks, on three brokers.

**Symptom.** Put the table's topic and the progress topic on brokers 1 and 2, and allow unclean elections. Start the sink, and a reader with `read_committed`. Kill broker 1, and write a key, which the reader gets. Kill broker 2, and start broker 1.
The sink connects again and goes on, though the guide says that a topic which has lost records stops it. The reader gets the key a second time.

The changes are packed more tightly the second time, so new ones land at offsets that were read before. In one run a new change had offset 24, and the reader had been at 25. Kafka's own consumer noticed the new leader and went back.
A reader that resumes from a bare offset would miss that change.

**Cause.** The sink [compares each topic with its stored progress](a-topic-that-lost-records-went-unnoticed.md). A broker that was down lacks the same transactions in both, so they agree. The running sink knows that it has committed more, but `admit` does not look at that,
since going on from an older progress is right in PostgreSQL.

**Fix,** not yet made. The Kafka destination should remember the lengths of its last commit across connections, and check those too. A sink that starts afterwards cannot know from Kafka. It could compare the progress with its own acknowledgement in the cluster, which is never ahead of a sound progress.

**Tests.** `TestARunningKafkaSinkStopsIfItsTopicAndProgressAreSetBackTogether`, marked as expected to fail. It cuts both logs of one broker.
