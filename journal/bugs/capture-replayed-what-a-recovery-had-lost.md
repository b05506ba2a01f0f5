# Capture replayed what a recovery had lost

**Found by** a tester of recoveries.

**Symptom.** After `recover ranges`, two capture nodes gave different changes, and one feed built rows that no store had.

**Cause.** A node kept its log up to what had been settled, but a loss of ranges has no lower bound.

**Fix.** A node sets aside a log that was begun before such a loss. To delete it would spare the disk, but it may be the last copy of confirmed commits. The cost is that readers of that time are served from the stores, and that an operator must delete the old log.

**Test.** `TestAfterARecoveryFeedsAndPositionsHaveOnlyWhatTheStoresHave`.
