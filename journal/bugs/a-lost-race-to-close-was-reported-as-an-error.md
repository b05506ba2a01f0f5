# A lost race to close a period was reported as an error

**Found by** a tester of the sinks.

**Symptom.** Two PostgreSQL partitions closed a period at once. One logged SQLSTATE 40001, and `status` kept that as its last error. No answer was wrong.

**Cause.** A close runs at repeatable read, and both delete the period's audit.

**Fix.** The loser looks again at once, and finds the period closed.

**Cost.** None.

**Tests.** `TestCloseThatLosesARaceIsNoError`.
