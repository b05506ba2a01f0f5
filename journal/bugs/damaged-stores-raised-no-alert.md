# Damaged stores raised no alert

**Found by** a tester of disks and restores, as a lead.

**Symptom.** A damaged store keeps its data, and goes on serving, if some range would have no sound leader without it. If all three stores of a range are damaged, that lasts until an operator acts. Only `status` said so.

**Cause.** Such a store is up and its ranges have three replicas, so no rule matched, and no metric showed the damage.

**Fix.** Control exports `rangefeed_control_store_damaged`, and `RangefeedStoreDamaged` fires after ten minutes of it.

**Cost.** One series for each store.

**Tests.** `TestStoresThatAreDamagedOrIsolatedShowInTheMetrics`, and a case in `deploy/prometheus/alerts_test.yml`.
