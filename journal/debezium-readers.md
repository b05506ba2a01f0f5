# Debezium records that Debezium's readers take

## The problem

We had checked `--debezium` only with a reader of our own. Of the real ones, Flink threw on each checkpoint (`"op":"m"`),
Kafka Connect's `JsonConverter` threw on any record without a schema, and `ExtractNewRecordState` unwrapped nothing, since it knows
an envelope by its schema's name. The tests now run all three against a real broker, and Flink as a whole SQL job.

## Checkpoints

| Option | |
|---|---|
| An envelope with another `op` | What we had. Flink throws, unless told to ignore every malformed record |
| A record with no value, and the checkpoint in a header | Flink skips it, but to a connector a null value is a delete, of a key that we would have to invent |
| A header on the last change | A quiet partition would get no checkpoint |
| **A topic of their own, naming an offset in each partition** | Chosen. It commits with the changes. It costs one more wait for the broker in each commit, to learn the offsets |

Each table has its own such topic, so one grant by prefix covers both, and a sink whose table is still empty has left a mark that another sink can see.

## Decimals

Debezium's default is the unscaled bytes in base64, which Flink does not decode. Its `string` mode is exact, but a connector then makes a text
column. A JSON number under Connect's `Decimal` schema is taken by both. We feared that it would pass through a float; a test with 38 digits shows that it does not.

## A delete of nothing

The store reports deletes of absent keys, and a database never does. With an envelope for one, Flink's `count(*)` over two invoices was 1. Such a delete is now a tombstone alone,
with its timestamp in a header, so that the checkpoint's digest can still be checked.

## The schema in every record

400,000 changes of 250 bytes, three runs each in turn, at a load of 180 to 250 on 32 cores:

| Codec | Changes/s | Sink's CPU, µs a change | The topic on the broker's disk |
|---|---|---|---|
| None | 36,000, 65,000, 74,000 | 9.3 | 856 MiB |
| LZ4 | 55,000, 73,000, 72,000 | 12.6 | 154 MiB |

The stores' lookups of previous values set the rate either way, so LZ4 is the default for these records.

## Parsing on several goroutines did not pay

Typed columns halve the rate of plain records. We guessed that the one goroutine that parses and sends was the limit, and shared out the parsing of each batch (b66e310).
In turn, at a load of 90 to 170, one goroutine did 227,000, 196,000 and 209,000 changes a second, and several did 200,000, 210,000 and 214,000. A batch has only about 230
changes, so waking the others may cost what they save; we did not try an idle machine. We took it out. `--partition` shares the work among processes.
