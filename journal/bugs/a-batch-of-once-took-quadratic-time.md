# A batch of `Once` took quadratic time

**Found by** a tester of the fixes.

**Symptom.** One transaction had 10,000 requests, each with `Once` and `Set`. The library of `d2c6d7c4` committed it in 15 s, and ours had not finished its calls after 100 s.

**Cause.** `Once` takes the earlier writes for the request's content, unless the transaction has locked a key. It sorted all of them before it looked for a lock.

**Fix.** It does not look at the writes once the transaction has another request.

**Cost.** None.

**Test.** `TestOnceDoesNotSortTheWritesOfEarlierRequests`.
