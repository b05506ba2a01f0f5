# A destination that was restored had no hold

**Found by** a tester of the sinks.

**Symptom.** A sink resumed from a restored database, and stopped at a misfit. `consumer list` showed 72 hours of hold, but at a later checkpoint than the destination's. Once the retention had passed, the sink exited with 3.

**Cause.** `horizon.Ack` ignores a timestamp below the consumer's, and the sink never looks at where its hold is.

**Fix,** not yet made. As it claims its progress, the owner should move its hold back to its checkpoint, and likewise `NAME.periods`.

**Tests.** `TestHoldGoesBackWithARestoredDestination`, marked as expected to fail.
