# A topic's columns keep their types

**The problem.** Flink and JDBC connectors convert each value to the type that their own table was made with. A real connector [stored 12.51 for 12.505](bugs/a-connector-rounded-a-widened-column.md) after a widening.
Two rounds of guards followed, `--reader-scale` and then `--reader-type`, by which the user said that the readers had been altered. Testers got past each, [in six ways](bugs/a-reloaded-topic-took-another-type.md), and a dropped column [stayed stale in Avro](bugs/avro-leaves-a-dropped-column-stale.md).

**The wrong guess** was that the sink's progress is the place to remember this. The progress goes by the sink's name, its partition and the table's name, and a reload resets it. A reader's table goes by the topic's name alone.

**The choice.** The columns are recorded in `TOPIC.owner`, which has the topic's name and outlasts it. The record is appended just before the first commit that has a column, and read back, so the first of two racing partitions wins.
Any other type is refused under that name. The way forward is a new topic, for which readers make new tables, so nothing rests on the user's word. For that a table may now change its `topic`, once the old one has been deleted.
The same record gives the types of the columns that have left, which stay in the schemas as nulls, in JSON and in Avro. JSON has the null in the row itself too, since a reader without schemas sets only the fields that it finds. Both flags went, and so did three records in the progress.

| Option | Why not |
|---|---|
| Keep the flags, and key the record by topic | The sink cannot check the user's word, and a connector that starts later meets the old schema first |
| Allow more digits before the point | A connector's table fails at them, and Flink makes null of a decimal that exceeds the declared precision (by its source; not run) |
| Refuse a dropped column too | With the record, the null costs a few lines, and users keep `--drop` |
| Record the columns as the sink connects | A first load that stops at a misfit could then never be corrected |
| Record them inside the transaction | A paused sibling would hide them, and the search for hanging transactions would have a further topic |
| Let a table move while its old topic exists | Readers of the old one would go stale in silence, and an old tables file would move the table back |

**What it costs.** A widening takes a reload and new tables for the readers, even if no reader would have rounded. Each connection reads the owners' topics twice, and the first commit with a new column waits for one more write.
A commit that is aborted after its record has fixed the types all the same. The feed's own format has decimals as strings and no schema, and is not held to any of this.

**Earlier builds** recorded nothing, so the first start takes their progress for the record. What they had already widened or dropped cannot be mended from here, and the changelog says what to check.

**Tests.** `TestATopicsColumnsKeepTheirTypes`, `TestTopicsThatAnEarlierReleaseBegan`, and `TestModel`, whose operator now moves a table when the error says so. They run Flink and Confluent's client, but no connector.
