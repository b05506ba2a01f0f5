# A standby that was not finalized dropped the sinks' orders

**Found by** an outside test of the procedures.

**How it showed.** After a switchover that reported no loss, a paused sink wrote again and a retired table took rows. After a forced promotion, a restored ledger closed its periods with other bills.

**Cause.** Control keeps the sinks' records only from cluster version 4, and the promotion left them out in silence at a lower one. The manual did not ask for a standby to be finalized.

**Fix.** A survey, a standby's note and a demotion each give their cluster's version. `demote` and `promote` refuse a lower standby before they change anything, and `rangefeed standby` warns of it.
A forced promotion is refused only below version 4, since version 4 carries later fields along unread. `--force --offline` still goes ahead, because finalizing needs every control node, and a disaster must have a way out.
`status` does not show the obstacle, since its only field for one says that the standby has stopped.

**Test.** `TestAStandbyTakesOverOnlyOnceItsUpgradeIsFinalized`.
