# A copy that had been replaced hid its successor's failure

**Found by** a tester of the sinks.

**Symptom.** A new copy took over from a Parquet sink with an interval of an hour, and failed. `status` said `running` again, although nothing could be stored.

**Cause.** A copy learns that it is fenced only as it commits, and control turns away only another process's `stopped`.

**Fix,** not yet made. Report `OwnerStarted` too, and have control turn away the reports of an owner that is older than the one on record.

**Tests.** `TestFencedCopyDoesNotHideItsSuccessorsFailure`, marked as expected to fail.
