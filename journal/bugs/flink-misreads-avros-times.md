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

**Fix.** A time is `timestamp-millis`, and one with finer digits is a misfit. The error's advice is a `text` column from the same field, which keeps every digit and needs no new mechanism.
A topic that has microseconds is refused until its table moves to a new topic, or it is [kept on request](../kafka-one-writer.md).

**Text as the default was built first, and lost.** It was Debezium's `ZonedTimestamp`, as in our JSON, and is kept as [a patch](flink-misreads-avros-times.patch).

| | Milliseconds | Text |
|---|---|---|
| A job that declares `TIMESTAMP(3)` | Is right | Fails at the first record. It needs a `STRING` and a cast |
| Python's reader | Gives a `datetime` | Gives a `str` |
| Times with microseconds, as Python and PostgreSQL write them | Are refused, until the column is replaced | Are exact |
| A job that declares `BIGINT` and divides by 1000, as the earlier guide said | Gets 1970, with no error | Should fail, since a string is no `long` (not run) |
| Size of a time in 2027 | 6 bytes | 21 to 28 bytes |

Text never refuses a time, and is the better form on the third and fourth rows. Milliseconds won because users expect a `timestamp` column to be a time in their readers, and text is still there for whoever needs it.
For the fourth row, the sink refuses milliseconds under a topic's name whose subject has had the column in microseconds.

**Cost.** Users whose times have microseconds meet a refusal, and their `text` column is not checked or put into UTC. A job that is copied to a new topic with its division still in it is wrong, and only the changelog says so.

**Tests.** `TestFlinkReadsTheTimesOfAnAvroTopic` runs the guide's table, `TestAvroRefusesAFinerTimeUntilItsColumnIsText` follows the advice, and `TestTopicsThatAnEarlierReleaseBegan` has the earlier topics.
