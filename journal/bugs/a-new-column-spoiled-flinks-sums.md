# A new column spoiled Flink's sums

**Symptom.** The sum of a column that had been added to a Kafka sink was negative.

**Cause.** Each update's `before` had the column, but the record that Flink had added did not.

**Fix.** The table is sent again, as updates that add the column.

**Test.** `TestFlinkSumsANewColumnExactlyWithOrWithoutAKey`, and through kills `TestContractOfTypedLogs`.
