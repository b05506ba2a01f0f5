# An upgraded Avro sink accepted a lost registry

A tester of the fixes had d2c6d7c4 write two topics, and emptied the registry before the upgrade. The sink went on, and Confluent's client read 100.00 as 1.0000.

**Cause.** That release recorded no ids, so the sink checked nothing, and registered its schemas in another order.

**Fix.** A topic that may have such records must still have its subject. If d2c6d7c4 itself has registered the subject again after the loss, the sink cannot tell.

**Test.** `TestAnEarlierReleasesAvroTopicNeedsItsSubject`.
