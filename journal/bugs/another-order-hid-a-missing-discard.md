# Another order hid a missing discard

**Found by** a tester of [the count of discards](a-discard-that-was-left-out-changed-a-bill.md).

**Symptom.** A restored ledger was given one order too few, and one for a new discard. It went on, and billed the version that it had given up. After `consumer delete` it asked for no order at all.

**Cause.** Control knew only how many versions were given up, without those of `d2c6d7c4`, and forgot that with the name.

**Fix.** Control also keeps the exclusive or of the versions' hashes. A restored sink sends its own, and each order's hash. It may go on only if some of the orders make up the difference, which is a system of linear equations over bits.
A sink reads an earlier release's discards from its table. A deleted name leaves its discards behind, and a switchover carries those.

**What was rejected.** A list of versions has no bound. Demanding equal digests would refuse sound orders, since a snapshot's row is logged with another timestamp after each restore, and a sink can die before it reports its last discard.
Refusing every ledger whose name was deleted would stop those that never discarded anything.

**Cost.** Each report has about 50 more bytes, from cluster version 3. With over 192 orders for one partition, a needless one is refused. A backup from before a discard is refused after `consumer delete` too.

**What nothing can check.** A discard that the cluster has lost in a disaster of its own, or never heard of, has no record but the log. The sink [stops and asks](a-restored-cluster-refused-an-untouched-ledger.md), and then takes the operator's word. With `--discards-omitted` it can only count.

**Tests.** `TestAnotherOrderDoesNotMakeUpForADiscardThatIsLeftOut`, `TestTheDiscardsOfAnEarlierReleaseAreNotLeftOutEither`, `TestOrdersPassOnlyIfTheyHaveEveryLostDiscard` and `TestNoNumberOfDeletionsLetsABackupFromBeforeADiscardPass`.

**Replaced.** [The cluster now keeps the discards themselves](../the-cluster-keeps-the-discards.md). `--discards-omitted` is gone, and the tests are in `integration/kept_discards_test.go`.
