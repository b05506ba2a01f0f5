# Lost changes stayed in a position's evidence

**Found by** a tester of recoveries.

**Symptom.** Billing accepted the loss of a recovery, the stores restarted a moment later, and billing got `history_diverged`.

**Cause.** The feed carried the old position's evidence, with the lost changes in it, on to positions after the loss. The restart had the stores count it again.

**Fix.** A position from before a loss of ranges is resumed without its evidence, so the feed counts that afresh.

**Test.** `TestAfterARecoveryFeedsAndPositionsHaveOnlyWhatTheStoresHave`.
