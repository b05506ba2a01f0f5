# Periods that PostgreSQL had lost stayed open

**Symptom.** After a failover to an asynchronous standby, a running sink loaded the lost rows again but never closed their periods. It closed later ones, so no restart filled the hole.

**Cause.** The sink remembered the next period to audit, and that only moved forward.

**Fix.** The database says which period is next, and is asked after every new connection or error.

**Cost.** After each new connection or error the sink connects once more to ask, even if no period is due.

**Test.** `TestPeriodsAreClosedAgainAfterPostgresLosesItsLastCommits`.
