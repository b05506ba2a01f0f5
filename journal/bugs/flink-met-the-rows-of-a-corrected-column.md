# Flink met the rows of a column that had been corrected

**Found by** a tester of the Kafka sink.

**Symptom.** After a column was corrected amid the first snapshot, the guide's job showed wrong totals, or failed at the topic's first record for good.

**Cause.** The rows of the abandoned definition stay in the topic, with the same hashes as their replacements.

**Fix.** With Debezium's envelope, the sink refuses the correction once any partition has committed rows of the table.

**Cost.** Such a correction takes a new name, or the deletion of the topic and its checkpoints, and `--resend`. So does a topic in which an earlier build made one.

**Tests.** `TestKafkaVouchesOnlyForWhatItsReadersGet/ColumnThatEnvelopesHaveIsCorrectedOnlyInANewTopic`.
