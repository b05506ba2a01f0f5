# `bench` overwrote a kept cluster

**Found by** a tester of the operator's tools.

**Symptom.** With `RANGEFEED_DATA` exported for `up`, or with `--data` naming that directory, `bench` started that cluster and wrote its made-up load there. The cluster's consumers were sent those changes.

**Cause.** The flag had a twin, and its directory did not have to be empty.

**Fix.** It has no twin, and a directory that is not empty is refused.

**Cost.** Each run that keeps its cluster needs a directory of its own.

**Tests.** `TestBenchLeavesAKeptClusterAlone`.
