# An Avro sink passed over a lost earlier schema

**Found by** a tester of the clients and connectors.

**Symptom.** The first version of a subject was deleted. The sink went on, although no new reader could get past the topic's first record.

**Cause.** The sink excused any schema but the last, since its records might have expired. It did so even in a topic that keeps every record.

**Fix.** In such a topic, which is the default, it excuses none.

**Test.** `TestAnAvroTopicsRecordsAllStayReadable`.

**Cost.** If such a topic's old records have been removed by hand, the sink still needs their schemas.
