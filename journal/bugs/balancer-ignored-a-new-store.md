# The balancer left a new store empty

**Symptom.** With racks of 1, 1 and 5 stores, a sixth store in the large rack never got a replica.

**Cause.** Only stores above the mean shed replicas. The two stores that are alone in their racks must hold every
range, and pulled the mean above all the others.

**Fix.** Any store that is a margin above the least loaded one may shed.

**Test.** `TestBalanceEndsHoweverUnevenTheRacks`.
