# TiKV's client waited minutes before a large transaction

**Symptom.** A transaction of a million keys had locked none after 100 s, with the stores idle. An earlier one had ended
in `TxnLockNotFound` after 280 s, which was put down to a busy machine.

**Cause.** Before it sends 100,000 keys and 32 MiB to one range, the client asks the store to split it. The store did not
implement that call. The client takes any gRPC error for a fault of the network, and tried again for its two minutes of
backoff.

**Fix.** The store answers that it has split nothing, and the client goes on.

**Test.** `TestATransactionThatMakesTheStockClientAskForSplitsArrivesWhole`.
