# A destination that was restored had no hold

**Found by** a tester of the sinks.

**Symptom.** A sink resumed from a restored database, and stopped at a misfit. `consumer list` showed 72 hours of hold, but at a later checkpoint than the destination's. Once the retention had passed, the sink exited with 3.

**Cause.** `horizon.Ack` ignores a timestamp below the consumer's, and the sink never looks at where its hold is.

**Fix.** Once it owns the progress, a sink has control set its hold back to its checkpoint, and `NAME.periods` to where the stored audits end. It does so again if a connection finds an earlier checkpoint than the last.
That is a request of its own, so a lower acknowledgement still changes nothing. Control passes over a timestamp that is below the horizon or older than `--max-hold`, since a hold there would keep nothing.

**Cost.** One more call at each start. Between the restore and that start, only the retention keeps the history.

**Tests.** `TestHoldGoesBackWithARestoredDestination` and `TestHoldIsSetBackOnlyToWhereItStillHolds`.
