# Flink misreads the times of an Avro topic

**Found by** a tester of the clients and connectors.

**Symptom.** Flink 2.3's `debezium-avro-confluent` refuses `TIMESTAMP(6)` and `TIMESTAMP_LTZ`. As a `TIMESTAMP(3)`, it reads a time of 2027 as one of the year 58970, with no error.

**Cause.** The column is Avro's `timestamp-micros`, and that format takes the number for milliseconds.
Its classes show that nothing in our schema can change that. It makes a reader's schema from the job's `CREATE TABLE`, Avro matches the two by the underlying `long` alone, and `AvroToRowDataConverters` passes any `Long` to `fromEpochMillis`.

**Why it stayed open for a round.** The records are valid, and no number is right for every reader. Flink reads a `long` rightly only if it counts milliseconds, and a column that keeps microseconds cannot be that.

| Option | Why not |
|---|---|
| `timestamp-millis` | Every other reader would get times without their last three digits, which is a wrong answer too |
| That, and a refusal of finer times | It would stop the sink at ordinary data, such as any time from PostgreSQL or Python |
| Milliseconds under the column's name, and the rest in a second field | A reader of the column alone still gets a rounded time |
| A string, or a record around the number, at which such a job should fail | It breaks every program that reads the type which `d2c6d7c4` documents, including Flink jobs that declare `BIGINT` |
| Any of these in new topics only | A topic that is loaded again is a new one, so the same programs would break later, at a recovery |

None can mend the topics of `d2c6d7c4` either. They keep their records for ever, and a reader with a newer schema of milliseconds would misread those just as Flink does.

**Fix.** We took the string after all, since a job that fails is better than one that is wrong by 57,000 years. It is Debezium's own form for a time with a zone, and the one that our JSON already has.
Flink reads it as a `STRING`, and the guide's table casts that to a `TIMESTAMP(6)`. A job that declares the column as a `TIMESTAMP` fails at the first record.
A topic that has microseconds is refused until it is loaded again, or [kept on request](../kafka-one-writer.md).

**Cost.** A time takes up to 28 bytes in place of 8, and Python's reader gives a `str` where it gave a `datetime`.

**Tests.** `TestFlinkReadsTheTimesOfAnAvroTopic` runs the guide's table, and `TestTopicsThatAnEarlierReleaseBegan` has the earlier topics.
