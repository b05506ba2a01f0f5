# The remedy for large transactions on crowded cores was refused

**Symptom.** The guarantees said to lower `--max-txn-size` where stores share their cores. A store that was given a lower one exited, saying that it "can only be raised".

**Cause.** The least that the flags allowed was their default.

**Fix.** Both limits may be lowered to a quarter, which still has room for the largest value. The defaults are as they were, so the largest transactions still hold the checkpoint too long on crowded cores.

**Cost.** None.

**Test.** `TestAnOperatorMayLowerTheLimitsOnLocks`.
