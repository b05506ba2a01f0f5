# A topic of transactions lost records unnoticed

**Found by** a tester of the sinks, by reading.

**Symptom.** If only the topic of transactions or of checkpoints was set back, the Kafka sink went on. Some transactions then had no `BEGIN` or `END`, and new records took offsets that readers had passed.

**Cause.** The progress has the lengths of those topics too, but the sink compared only those of the tables.

**Fix.** It compares all. A topic's end does not fall when its records expire, so that is still allowed.

**Cost.** The sink stops until such a topic has been deleted. No table has to be sent again.

**Tests.** `TestKafkaNoticesThatAllButItsSideTopicsWereSetBack`.
