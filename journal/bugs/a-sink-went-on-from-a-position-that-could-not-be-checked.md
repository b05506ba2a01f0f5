# A sink went on from a position that the cluster could not check

**Symptom.** The cluster refused a sink's position as too late to check. The sink claimed its destination and acknowledged all the same, and exited with 0 if it was at its `--until`.

**Cause.** That refusal is `resume_too_old`, which the sink's first check let pass, as it does for a destination that is below the horizon.

**Fix.** It lets the refusal pass only if its checkpoint is indeed below the horizon.

**Cost.** Such a sink now stops with that error, even if its destination is right and it has nothing left to read.

**Test.** `TestSinkTouchesNothingIfTheClusterCannotCheckItsPosition`.
