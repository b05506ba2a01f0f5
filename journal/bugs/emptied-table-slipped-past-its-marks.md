# An emptied table slipped past its marks

**Symptom.** A table of PostgreSQL's could still be emptied with no error: if its last row had been cancelled, by a plain `DELETE` under a running sink, or under a sink that had been started with `--resend`. In the first case a closed period's state was empty.

**Cause.** The only row that the progress named was the last one written. The sink looked for it only when the table's file had changed, and `--resend` excused its absence for as long as the connection lasted.

**Fix.** The progress also names one old row, and takes another in the transaction that deletes it. The last row alone would not do, since a long `DELETE` spares what is written meanwhile. Every transaction locks and looks for both. `--resend` excuses them only until its load is in the progress.

**Cost.** One more round trip for each table and commit, and two for an empty table. A transaction of the user's that locks one of those rows for update holds the sink up.

**Test.** In `TestAlteredTables`: `EmptiedTableIsNoticedThoughItsLastRowWasCancelled`, `DeleteUnderARunningSinkStopsIt` and `SinkThatWasStartedWithResendStillNoticesAnEmptiedTable`.
