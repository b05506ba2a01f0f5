# A reserved key stayed a dead letter after its delete

**Found by** a tester of the sinks, by reading.

**Symptom.** A Kafka sink with several partitions refused a key that began with `rangefeed:checkpoint:`, and then its delete too. So the letter stayed for good, and no checkpoint vouched for the topic again.

**Cause.** The refusal looked only at the key.

**Fix.** Such a delete is neither sent nor made a letter, since the topic has never had the key. The next checkpoint counts it in `refused`.

**Cost.** None.

**Tests.** `TestKafkasCheckpointsSayWhatTheTopicLacks`.
