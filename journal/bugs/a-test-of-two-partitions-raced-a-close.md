# A test of two partitions raced a close

**Symptom.** `TestResendOfOnePartitionHidesNoOldRowFromAnother` failed on busy cores. The partition that should have exited with code 0 said that the tables did not add up.

**Cause.** The test's periods lasted a second. If a whole one had passed during its first steps, that partition closed it, and rightly found the other's old row.

**Fix.** The test has periods of an hour, so none is whole before it ends. Its steps and what it asserts are unchanged.

The tests' reader of OpenSearch also left each scroll open for a minute. OpenSearch allows 500, so a test that polled for 25 s would have failed. It now closes them.

**Cost.** None to the system, since only tests changed.
