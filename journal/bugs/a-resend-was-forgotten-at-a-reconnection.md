# A resend was forgotten at a reconnection

**Symptom.** A PostgreSQL table without `--history` was emptied during a load, and the sink was started with `--resend`. It lost its connection before the load's first commit, and then refused the table and asked for `--resend`.

**Cause.** The sink takes the emptied table's [tally](a-mirror-missed-that-its-table-was-set-back.md) for the right one because of the order, and stores it with the load that the order adds. Here the load was already in the progress, so nothing was stored, and the next connection was not told of the order.

**Fix.** A sink that is started with `--resend` always commits before it takes the order for done.

**Cost.** One more commit at such a start.

**Test.** `TestResendIntoATableEmptiedInALoadSurvivesAReconnection`.
