# A discard that was left out changed a closed bill

**Found by** a review of the manual's exceptions.

**Symptom.** After a restore of PostgreSQL, the sink billed a version that it had given up, if the operator missed its line in the log or took the flags off too soon.

**Cause.** `--discards-repeated` was the operator's word alone, and was stored at once.

**Fix.** The progress counts the versions that were given up, and control keeps that count with the time of the last. A restored sink must make up the difference with orders for versions that it has yet to pass. The progress keeps those until then, and refuses a start without them.

**What was rejected.** A digest would also catch a wrong order, but a snapshot's row has another timestamp after each restore, and a mistyped change is caught already. A list would put keys into control, without a bound.

**What was left.** Orders which control never counted [made up for one that was missing](another-order-hid-a-missing-discard.md), which took a digest after all.

**Cost.** One more field in the reports, from cluster version 3. Whoever means to let a version count must give `--discards-omitted`.

**Test.** `TestNoDiscardIsLeftOutUnnoticedAfterARestore`.

**Replaced.** [The cluster now keeps the discards themselves](../the-cluster-keeps-the-discards.md). `--discards-omitted` is gone, and the tests are in `integration/kept_discards_test.go`.
