# Avro for Kafka, and the cost of an envelope

## The problem

In Debezium's JSON a row of 210 bytes is a record of 3,247, most of which is its schema. Teams that have a schema registry expect Avro.

## Choices

| For | Chosen | Rejected |
|---|---|---|
| The record | Debezium's envelope, which Kafka's usual readers know | A flat row, which has no previous value |
| The key | The store's own bytes | Avro. A key would contain its schema's id, and so move to another partition if the registry were replaced |
| Deletes | An envelope alone | A tombstone too. Compaction would keep it in place of the envelope, and a raw key has no second spelling as JSON has |
| The encoder | A hundred lines that append to the record | A library, which takes a map or a struct for each row. The registry's client is franz-go's |
| A decimal's scale | It may not change | Leaving it to the registry, which need not compare logical types |

## Speed

`BenchmarkEnvelopes` in `integration/sinks` sends a real broker updates of 210 bytes with five typed columns, four to a transaction. It counts the CPU of encoding, compressing and sending.
It leaves out reading the feed and hashing rows, so a whole sink is somewhat slower. The builds alternated on three busy cores.

| Thousands of changes a second for each core | First build | With the steps below |
|---|---|---|
| JSON with schemas, and lz4 | 49, 65, 52 | 62, 73, 69 |
| Avro | 94, 94, 87 | 162, 119, 162 |

| Step | µs for each change, from profiles |
|---|---|
| Find the fields of JSON that is known to be valid without a decoder | 2.5 to 1.1 |
| Write transactions' boundaries without `fmt` | 1.1 to 0.2 |
| Take the checksum of only the last record of a batch | 0.7 to under 0.1 |
| Build no error while trying a time as a number | 0.4 to 0 |
| Encode in place | Not measured alone |

JSON has missed our aim of 80,000. Compression takes a quarter of its time, and reading the columns of both values nearly a third. Snappy gave 74,000 to 79,000 beside lz4's 71,000 to 72,000, which is too little to change the default for.

**Test.** `TestConfluentsClientReadsAvroAcrossAnEditAndATakeover`.
