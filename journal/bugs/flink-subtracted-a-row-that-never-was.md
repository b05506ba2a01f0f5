# Flink subtracted a row that was never there

**Symptom.** After a delete of a key that did not exist, `count(*)` over a Debezium topic with two rows was 1.

**Cause.** The sink sent an envelope with `"op":"d"` for it, and Flink takes each of those for the retraction of a row.

**Fix.** Such a delete is a tombstone alone. [The entry on Debezium](../debezium-readers.md) has the other faults that the real readers showed.

**Test.** `TestStandardReadersOfDebezium/Flink`.
