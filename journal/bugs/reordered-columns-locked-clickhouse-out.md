# Reordered columns locked ClickHouse out

**Found by** a tester of the Iceberg sink.

**Symptom.** It said that one schema id was bound to two schemas.

**Cause.** A manifest had the tables file's order under the catalog's id.

**Fix.** It has the catalog's order.

**Test.** `TestSpark/ReadsAnEarlierStateRightlyOrNotAtAll`.
