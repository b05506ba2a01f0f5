# An emptied topic went unnoticed

**Found by** a tester of the Kafka sink.

**Symptom.** After `DeleteRecords`, the last checkpoint vouched for 1 of 101 invoices.

**Cause.** The sink compared only the ends of partitions.

**Fix.** The progress has the first offsets of each topic whose settings delete nothing, and the sink stops if one has risen.

**Cost.** One more request every two seconds. A compacted topic, or one with a retention, is not checked.

**Tests.** `TestKafkaVouchesOnlyForWhatItsReadersGet/TopicThatWasEmptiedStopsTheSink`.
