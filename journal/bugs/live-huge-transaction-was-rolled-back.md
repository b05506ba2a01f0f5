# A transaction of 600 MiB was rolled back while it was still writing

**Symptom.** TiKV's client, committing 150 values of 4 MiB, met its own rollback after half a minute.

**Cause.** Its locks live 20 s at most. Its prewrites took longer than that, and its heartbeats share their connections,
so most likely they waited behind them. The store heard none, and took the client for dead.

**Fix.** A new lock is a sign of life for the transaction's other locks in that range. Two runs whose commit took 37 and
39 s then succeeded. That did not help if the primary's range was done long before the others. So each push now
says how lately its sender saw a new lock, as a length of time, and the primary counts its silence from there.

**Cost.** A push has a new field. A dead client's primary lives for up to 3 s after its last lock anywhere. Another client that meets
a lock still goes by the time to live alone, and so does the feed while the primary is not yet locked.

**Tests.** `TestATransactionThatStillTakesLocksIsNotAbandoned` and `replica/slow_writer_test.go`.
