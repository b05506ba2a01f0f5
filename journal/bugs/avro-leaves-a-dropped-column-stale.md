# Avro leaves a dropped column stale in a connector's table

**Found by** a tester, by reading. It is open.

**Symptom.** After `--drop TABLE.COLUMN`, an Avro topic's records have a schema without the column. Debezium's JDBC connector sets only the fields of the schema, [as was seen with JSON](edits-of-columns-in-kafka.md), so its table would keep the old values. No connector has been run on Avro.

**Cause.** Only JSON's schemas keep a dropped column, as a null.

**Fix to try.** The same in Avro. It has not been built, and the type cannot simply come from the partition's progress as it does for JSON. One partition may have stored a type that another widened before the first record.
Its schema would then be refused for good, since a dropped column can no longer be edited. So the type must come from the schemas that the topic's records have.

**Test.** `TestKafkasColumnsAreWidenedBeforeTheirFirstRecordAndDroppedOnce` excuses this one failure.
