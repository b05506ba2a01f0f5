# A writer's search for its locks outlived its primary

**Found by** a tester of the writers, by reading.

**Symptom.** After a new timeline, our writers [look for each batch of their locks](a-transaction-committed-across-a-restore.md) before they commit. If that took over ten seconds, as for many batches from far away,
the primary's time to live passed meanwhile, and the transaction could be aborted. The abort was clean, and could be retried.

**Cause.** `rangefeed.writer` and `Transaction.java` sent heartbeats between their prewrites, and none between these questions.

**Fix.** They send them there too. `client/kv` leaves heartbeats to TiKV's client, which sends them throughout the commit of a large transaction. A small one has its three seconds, which
the restart that began the timeline may use up anyway, as [the guarantees](../../docs/guarantees.md) say of any fault.

**Cost.** One request a second during the search.

**Test.** `python/tests/test_writer.py`, with scripted stores, which `TestPythonPackageIsTypedAndPassesItsOwnTests` runs. No test makes the search that long in Java.
