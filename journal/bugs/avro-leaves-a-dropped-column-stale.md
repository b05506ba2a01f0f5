# Avro leaves a dropped column stale in a connector's table

**Found by** a tester, by reading.

**Symptom.** After `--drop TABLE.COLUMN`, an Avro topic's records have a schema without the column. Debezium's JDBC connector sets only the fields of the schema, [as was seen with JSON](edits-of-columns-in-kafka.md), so its table would keep the old values. No connector has been run on Avro.

**Cause.** Only JSON's schemas kept a dropped column, as a null.

**Fix.** The same in Avro. The type could not come from the partition's progress, since one partition may have stored a type that another widened before the first record.
It comes from [the topic's record of its columns](../kafka-column-types.md).

**Test.** `TestKafkasColumnsAreWidenedBeforeTheirFirstRecordAndDroppedOnce`.
