# `up` suggested a write to another cluster

**Found by** a tester of the operator's tools, who also saw `status` give a lag of 57 years.

**Symptom.** With `RANGEFEED_CONTROL` exported, the `kv put` that `up` prints wrote to that cluster, and not to the one just started. And `status` showed the time since 1970 as the lag of a capture node that had no checkpoint.

**Cause.** `up` left `--control` out whenever its address was the default, and `status` took a missing checkpoint for timestamp 0.

**Fix.** `up` also names its address if that variable is set. `status` says "no checkpoint yet".

**Cost.** None.

**Tests.** `TestTheWriteThatUpSuggestsGoesToItsOwnCluster` and `TestStatusGivesNoLagForACaptureNodeWithoutACheckpoint`.
