# A get called an empty value missing

**Found by** a reviewer of the promises, as a documented exception that gives a wrong answer.

**Cause.** `Get` and `BatchGet` of TiKV's Go client drop an empty value, whatever the store replies. Java's `get` returns empty bytes for both.

**Fix.** With `kv.Open` such a get fails, and names the calls that can read the key.

**What remains.** Only the stores could refuse a client that was opened without `kv.Open`. But a released `kv.DB`, and so a released capture node, sends the very same requests, and reads the empty values from the replies. A refusal would break those correct programs, so it was not made.

**Tests.** `TestAGetThroughOpenNeverCallsAnEmptyValueMissing`, and `TestAStockGetNeverCallsAnEmptyValueMissing`, which is expected to fail.
