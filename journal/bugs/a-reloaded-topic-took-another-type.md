# A topic that was loaded again took another type unasked

**Found by** a tester of the sinks, who tried to break [the refusal of more digits](a-connector-rounded-a-widened-column.md).

**Symptom.** After its topic had been deleted, `--resend` took `decimal(13,3)` for a `decimal(12,2)` with no flag. A JDBC connector's table outlasts the topic, and would round.

**Cause.** The sink worked out whether it had sent a column from the state of the table's load, which a reload resets. The same mistake had four more forms:

- The type was widened at a later start, before the new topic had a record.
- The column left the file meanwhile, and came back wider.
- A type was corrected, as from `bigint` to `double`, for which the sink's own error advises a new topic.
- The topic was in Avro, whose rule against another scale holds only within one topic.

**First fix.** As it finds a topic gone, a partition records in its progress that the table may have had records, and it keeps the types of the columns that later leave such a table. Any type that the earlier one does not keep is then refused, until `--reader-scale` or `--reader-type` names it.

| Option | Why not |
|---|---|
| Only stop comparing the topics' ids | It was tried, and failed: the partition's own progress has been reset by then |
| Store every column's earlier type | That nearly doubles a record which limits the number of columns |
| Demand a new name for another type | `d2c6d7c4` documents the correction, and most topics have no such connector |
| Refuse only the pairs of types that PostgreSQL converts in silence | Other databases convert other pairs |

**Tests.** `TestATopicsColumnsKeepTheirTypes`, the correction in `TestKafkaVouchesOnlyForWhatItsReadersGet`, and the first story of `TestAnAvroTopicsRecordsAllStayReadable`. They run no connector.

**That was not enough.** The record went by the table's name, and a connector's table by the topic's. So a tester dropped a table, gave its topic to one with another name, and had a real connector store 12.51 for 12.505.
[A record by topic](../kafka-column-types.md) has replaced it, and both flags.
