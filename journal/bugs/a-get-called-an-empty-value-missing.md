# A get called an empty value missing

**Found by** a reviewer of the promises, as a documented exception that gives a wrong answer.

**Cause.** `Get` and `BatchGet` of TiKV's Go client drop an empty value, whatever the store replies. Java's `get` returns empty bytes for both.

**Fix.** Such a get fails, and names the calls that can read the key. At first only `kv.Open` did that. Now the stores do it too, for TiKV's Go and Java clients however they were opened. Our own clients send their owner's secret with each get, and are served.

**Cost.** A `kv.DB` of `d2c6d7c4` sends the very same `BatchGet` as TiKV's client, and reads the empty values from the replies. It is now refused too, and must be upgraded. For that reason we first left the stores alone, but a clear error is better than a wrong answer.
Capture nodes of that release use it, so the refusal waits for cluster version 3. Its Java and Python writers already send the secret.

**What we could not use.** That `kv.DB` fails at any reply that makes TiKV's client fail. Its writes would show who it is, but a program may only read.

**Tests.** `TestAGetThroughOpenNeverCallsAnEmptyValueMissing`, `TestAStockGetNeverCallsAnEmptyValueMissing` and `TestStockJavaNeverCallsAnEmptyValueMissing`.

**A tester of the fix** found that our own `BatchGet` left out empty values if the program had set `EnableAsyncBatchGet`, which passes by TiKV's interceptors. They are now collected where every reply passes. `TestAnAsynchronousBatchGetFindsEmptyValues` shows it.
