# A replica hid documents from a new column

**Found by** a tester of the OpenSearch sink.

**Symptom.** With segment replication, up to three quarters of the latest documents never got a new column.

**Cause.** The search for the documents to fill in could go to a replica that had not copied them yet.

**Fix.** Every search goes to the primaries, and one that has timed out is an error.

**Cost.** Replicas take none of that work.

**Tests.** `TestOpenSearch/NewColumnIsFilledFromThePrimaries`.
