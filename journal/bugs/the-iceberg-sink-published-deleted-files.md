# The Iceberg sink published deleted files

**Found by** a tester of the Iceberg sink.

**Symptom.** After a user's rollback and expiry, it made the table unreadable and exited with 0.

**Cause.** It looked for its files only after another program's snapshot.

**Fix.** It also does so after a rollback, and once in each connection.

**Test.** `TestFilesThatARollbackHasCostAreNotPublished`.
