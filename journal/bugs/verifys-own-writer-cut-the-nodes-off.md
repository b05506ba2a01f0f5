# `verify`'s own writer cut the nodes off from each other

**Symptom.** `make test` could fail on two cores. In the siege the checkpoint was 18 to 36 s old, and control lost its quorum again and again with no fault in force.

**Cause.** The proxies that carry all traffic between the nodes run in the same process as the clients. `pile-up` began a goroutine for each of up to 14,000 requests. When one was late, TiKV's client
forgot the range, and each goroutine asked every control node for it: one dump had 2,700 such calls open. The proxies waited their turn among those goroutines, so the nodes were cut off for seconds, which made more requests late.

**Fix.** `pile-up` sends the same requests, all at once, on one stream and with no goroutine each. They reach the store sooner than before, and each must now be answered.
On two cores beside other tests the checkpoint is then at most about 2 s old by the wall clock.

**Left.** The proxies still share the clients' process, so a run with far more nodes than cores can cut itself off.

**Cost.** None to a cluster, since only `verify`'s writer changed.

**Test.** `TestPromisesHoldUnderOverlappingFaultsOnTwoCores`.
