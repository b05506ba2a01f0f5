# A restored ledger dated an order too early

An outside test of the ledger restored its database soon after a reload or a retirement. Periods that had been billed closed again with other bills, and `sink verify` passed them.

**Cause.** An order without a recorded time was dated at the restored checkpoint. [The first fix](new-rules-were-billed-at-the-wrong-time.md) raised that to the order's own time. That is not enough: the old processes go on closing periods between an order and their restart, and a backup knows nothing of those.

**Fix.** A ledger dates an order that alters bills with a timestamp from after its connection began. No copy can have closed a later period without the order. It tells the cluster within two seconds, and as before closes nothing until the cluster has the time.

The timestamp need not be taken under the lock of the edit, as we first planned. The highest checkpoint, which is read under that lock, covers this copy's own closes.

**Cost.** A run whose `--until` is in the past only takes the order.

**Test.** `TestALedgerThatIsRestoredBeforeItTakesAnOrderClosesItsPeriodsAsTheyWere`.
