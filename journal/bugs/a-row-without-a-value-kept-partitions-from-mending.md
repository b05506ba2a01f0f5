# A row without a value kept a sink's partitions from mending it

**Found by** a tester of the fixes, on real processes.

**Symptom.** After a trusted session had set a row's value to null, every partition of a PostgreSQL sink without books connected again and again, with "cannot scan NULL". `--resend` did not help.

**Cause.** The row's share in the new sum of the values was null, and a partition reads each share.

**Fix.** Its share is zero. The sink then stops with its usual advice, and `--resend` mends the row.

**Cost.** None.

**Tests.** `TestTallies`.
