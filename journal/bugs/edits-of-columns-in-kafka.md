# Edits of columns misled or stopped Kafka's readers

**Found by** a tester of the sinks, with a real Connect worker.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| Debezium's JDBC connector kept a dropped column's stale values | Its upsert sets only the fields of the schema | The column stays in the schema, as null | Longer records. A column that `d2c6d7c4` dropped has no recorded type, and stays out |
| That connector died of a lone tombstone, or of a column named `to` | The guide's settings | They now filter tombstones and quote names | None |
| A new Avro column could not be widened to fit its first value | Its schema was registered at the start | It waits for its first record, as a new table's does | None |
| A partition needed `--drop` again until all had had it | Only this start's flags excused a sibling's column | What the partition has dropped does too | None |

**Test.** `TestKafkasColumnsAreWidenedBeforeTheirFirstRecordAndDroppedOnce`. The guide's settings were run by hand.

The connector also [rounded a widened decimal](a-connector-rounded-a-widened-column.md).
