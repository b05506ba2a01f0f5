# A node spun while two control nodes were down

**Symptom.** None was reported. We found it by [comparing the two hedged clients of the oracle](../writing-each-thing-once.md), which has the figures.

**Cause.** Each failure offered the request for a timestamp to every control node that did not have it, and so to the one that had failed just before.

**Fix.** Only the first failure hedges at once. A node that has failed is asked again at the next hedge, within 40 ms.

**Test.** `TestControlNodesThatAreDownAreAskedForATimestampOnceInEachHedgeDelay` in `internal/uplink`.
