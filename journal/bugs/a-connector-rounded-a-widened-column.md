# A JDBC connector rounded a widened column

**Found by** a tester of the sinks, with a real Connect worker.

**Symptom.** After a column had gained digits after the point, Debezium's JDBC connector stored its values rounded, with no error.

**Cause.** The connector makes its table from the first schema that it reads, and never changes a column's type.

**Fix.** A sink that writes Connect's schemas refuses that edit once its topic may have records, before it takes over. `--reader-scale` says that the readers' tables have been widened. It names the digits, so one that is left on a command line allows no later edit.

| Option | Why not |
|---|---|
| A warning | It came as the rounded rows were being sent |
| Demand a new name, as with Avro | Only widening cures a dead letter, and one tables file serves all sinks |
| Declare a larger scale from the start | Existing tables have the small one, and a column of 38 digits has none to spare |
| Refuse only if a connector's group reads the topic | A group may have any name, and a connector that starts later meets the old schema first too |

The flag has since given way to [a new topic](../kafka-column-types.md).

**Test.** `TestATopicsColumnsKeepTheirTypes`. It runs no connector. [A topic that was loaded again](a-reloaded-topic-took-another-type.md) got past the first version.

**Cost.** Such an edit needs the flag even if no connector reads the topic. The sink cannot check the user's word, and a connector that is set up afterwards needs its table made by hand.
