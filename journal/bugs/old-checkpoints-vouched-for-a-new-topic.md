# Old checkpoints vouched for a new topic

**Found by** a tester of the Kafka sink.

**Symptom.** After a deleted topic was loaded again, a reader had a total of 70 at a checkpoint where the store had 10. A topic that was put back from a backup kept a deleted invoice.

**Cause.** The sink looked whether a topic was empty only for a table that was new by name, and at its checkpoints only if the sink was new.

**Fix.** A topic whose id no partition has must be empty, and so must its checkpoints.

**Cost.** Loading a topic anew takes the deletion of `TOPIC.checkpoints` too.

**Tests.** `TestKafkaVouchesOnlyForWhatItsReadersGet/TopicIsLoadedAnewOnlyIfItAndItsCheckpointsAreEmpty`.
