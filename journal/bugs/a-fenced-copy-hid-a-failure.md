# A copy that had been replaced hid its successor's failure

**Found by** a tester of the sinks.

**Symptom.** A new copy took over from a Parquet sink with an interval of an hour, and failed. `status` said `running` again, although nothing could be stored.

**Cause.** A copy learns that it is fenced only as it commits, and control turns away only another process's `stopped`.

**Fix.** Control turns away the reports of an owner that is older than the one on record. That one then looks at its destination at once, and exits. See [the copied destination](a-copied-destination-shared-its-name.md).

**Cost.** None beyond that fix's.

**Tests.** `TestFencedCopyDoesNotHideItsSuccessorsFailure`.
