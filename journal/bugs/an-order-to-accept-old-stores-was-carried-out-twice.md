# An order to accept old stores was carried out twice

**Found by** a tester of the fixes.

**Symptom.** Three control nodes are each given `--accept-old-stores` with the present, a second apart. The cluster recovers. When another node becomes the oracle within the hour, it carries the order out again, so it unsettles the new history and forgets the stores' counts.

**Cause.** Control recorded the time that the oracle had been given, and took any later one for a new order.

**Fix.** It records when the order was carried out, and ignores every time up to then. The procedure says to give all nodes the same time.

**Cost.** A node that is given a time after that moment still takes it for a new order. It talks to no store until it is the oracle, or the hour is over, and says why.

**Tests.** `TestAnOrderToAcceptOldStoresIsCarriedOutOnceThoughItsTimesDiffer`.
