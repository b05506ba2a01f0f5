# A restore from before a table had no way forward

**Found by** a tester of the OpenSearch sink.

**Symptom.** With the progress restored from before a table was added, every start was refused, and told to leave that table's index alone.

**Cause.** The sink gave the advice for a stranger's index.

**Fix.** The error and the guide say to delete that index.

**Cost.** None.

**Tests.** `TestOpenSearch/ProgressFromBeforeATableHasAWayForward`.
