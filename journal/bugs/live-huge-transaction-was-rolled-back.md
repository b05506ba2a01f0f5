# A transaction of 600 MiB was rolled back while it was still writing

**Symptom.** TiKV's client, committing 150 values of 4 MiB, met its own rollback after half a minute.

**Cause.** Its locks live 20 s at most. Its prewrites took longer than that, and its heartbeats share their connections,
so most likely they waited behind them. The store heard none, and took the client for dead.

**Fix.** A new lock is a sign of life for the transaction's other locks in that range. Two runs whose commit took 37 and
39 s then succeeded. It does not help if the primary's range is done long before the others.

**Test.** `TestATransactionThatStillTakesLocksIsNotAbandoned`.
