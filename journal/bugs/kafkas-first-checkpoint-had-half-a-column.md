# Kafka's first checkpoint vouched for half a column

**Found by** a tester of the Kafka sink.

**Symptom.** A column was changed amid the first snapshot. At the table's first checkpoint it was null in three quarters of the rows.

**Cause.** The checkpoint came at the end of the first load, and the column with a second.

**Fix.** It comes once no load of the table is left. The progress records that it is owed.

**Cost.** None.

**Tests.** `TestKafkaVouchesOnlyForWhatItsReadersGet/FirstCheckpointWaitsForAColumnThatWasAddedMeanwhile`.
