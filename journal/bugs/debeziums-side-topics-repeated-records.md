# Debezium's side topics repeated records

**Symptom.** If the progress and the tables' topics were set back together, and the topics of checkpoints or transactions were not, the sink went on. Those then had `BEGIN` and `END` twice, and checkpoints whose offsets now belonged to other records.

**Cause.** Only the tables' topics were [compared with the progress](lost-progress-made-a-kafka-sink-repeat-changes.md).

**Fix.** The progress has the id and the end of each side topic too, and the sink refuses one that has a committed record of its own beyond that. Skipping what is there would have left the wrong offsets. The remedy is to delete that topic.

**Cost.** One more round trip for each commit. A change of a side topic's leader makes the sink connect again.

**Test.** `TestKafkaNoticesThatAllButItsSideTopicsWereSetBack`.
