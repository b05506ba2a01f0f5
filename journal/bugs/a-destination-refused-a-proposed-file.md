# A destination refused a proposed and checked tables file

**Found by** trying public reports about other feeds, estuary/connectors#884 and MaterializeInc/materialize#4464.

**Symptom.** `tables propose` wrote a column `xmin`, which PostgreSQL has in every table, and a table `account_owner`, which Kafka takes for the sink's own topic `account.owner`.
`tables check` passed both, and the sinks' errors did not name the fault. It also proposed tables such as `a` and `invoice_changes`, which the PostgreSQL sink itself refuses, and more columns than a row of history can hold.

**Cause.** `propose` knew only the rules of the file, and none of a destination's.

**Fix.** Each destination has one function with its rules for names. The sink calls it before it connects, `check` prints its objections, and `propose` tries names until all take them.
We did not add those rules to the file's own, since a file with `xmin` works in Kafka, and must go on working. `propose` also writes at most 150 columns for a table.

**Tests.** `TestEveryDestinationLoadsAProposalForAwkwardNames` and `TestEachDestinationRefusesOnlyTheNamesThatItCannotTake`.
