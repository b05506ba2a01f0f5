# A serializable default ended a sink at a standby

**Found by** an outside test of failovers.

**How it showed.** The database had `default_transaction_isolation = serializable`. In a failover its address led to the standby for a few seconds, and the sink exited.

**Cause.** The first query ran at the default level, which a standby refuses with a code that counts as final.

**Fix.** Each session sets its own default first.

**Test.** `TestASinkWaitsForAStandbyWhoseDefaultIsSerializable`.
