# A full store refused writes to ranges that it no longer led

**Symptom.** We found this by reading the code. A store whose disk is nearly full gives up its leaders. A client that still had the old route was told that the disk was full, and not who now led, so it kept the route.
A refused part of a sequenced commit also cast no vote, so the transaction's other keys stayed locked until the oracle gave up, after 500 ms or more.

**Cause.** The store refused values as they arrived, before its loop had seen them.

**Fix.** The scheduler refuses them once it knows that the store leads the range, as it does when the range's other stores are full.

**Not changed.** A part that exceeds its connection's budget casts no vote either, and should not. It gets `ServerIsBusy`, after which its client sends the same part again.
The parts that wait for it hold their keys, but not the watermark, since their stamp will lie above every fence that their stores have had.

**Tests.** `TestAFullStoreSendsWritersToTheNewLeader` and `TestAFullStoreVotesAgainstThePartsThatItRefuses`.
